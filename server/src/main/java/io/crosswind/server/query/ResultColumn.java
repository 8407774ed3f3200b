package io.crosswind.server.query;

import io.crosswind.planner.schema.ValueType;

/** A result column as the private PostgreSQL describes it. */
public record ResultColumn(
    String name, ValueType type, int typeOid, short typeLength, int typeModifier) {}
