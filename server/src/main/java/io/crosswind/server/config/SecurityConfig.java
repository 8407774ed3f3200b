package io.crosswind.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Authentication and encryption. Both paths are null under {@code mode: insecure}. Otherwise both
 * are set, unless every node listens on loopback only.
 *
 * @param certificateDirectory holds ca.crt, and NODE.crt and NODE.key (PEM, PKCS #8) of this node;
 *     null for no TLS
 * @param usersFile holds the users and their grants; null for no authentication
 */
public record SecurityConfig(
    boolean isInsecure, @Nullable Path certificateDirectory, @Nullable Path usersFile) {}
