package io.crosswind.server.security;

/** One entry of the users file. */
public record Account(User user, ScramVerifier verifier) {}
