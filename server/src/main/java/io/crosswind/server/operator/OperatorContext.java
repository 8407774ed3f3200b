package io.crosswind.server.operator;

import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;

/** The resources of one run of an operator. */
record OperatorContext(
    SpoolFactory spoolFactory, ByteBudget memoryBudget, CancellationToken cancellation) {}
