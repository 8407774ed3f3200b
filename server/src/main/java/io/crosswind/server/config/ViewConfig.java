package io.crosswind.server.config;

/** A view in schema public, which may read tables and the views listed before it. */
public record ViewConfig(String name, String sql) {}
