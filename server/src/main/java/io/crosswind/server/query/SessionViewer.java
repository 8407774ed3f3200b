package io.crosswind.server.query;

/** The user who lists or signals SQL sessions. */
public record SessionViewer(String userName, String ownerKey, boolean isAdmin) {}
