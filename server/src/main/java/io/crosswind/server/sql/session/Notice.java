package io.crosswind.server.sql.session;

/** A message to the client that is not an error. */
public record Notice(String severity, String sqlState, String message) {}
