package io.crosswind.server.cluster;

/** A view that a user has created. */
public record SavedView(String name, String owner, String sql) {}
