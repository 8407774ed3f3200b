package io.crosswind.server.execution.coordinator;

import io.crosswind.server.concurrent.CancellationToken;
import java.util.List;

/** The streams that form the current plan's result. {@code cancellation} fires when they do not. */
record ResultView(List<Integer> streamIds, CancellationToken cancellation) {}
