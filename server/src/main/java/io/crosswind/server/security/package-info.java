/**
 * Who may connect and what they may read: the users file, SCRAM-SHA-256, LDAP, OIDC, grants and the
 * audit log.
 *
 * <p>Invariants: no password is written to disk or logged. A user's grants are looked up again for
 * every query, so a change of the users file also applies to open sessions.
 *
 * <p>Thread safety: all classes but {@link io.crosswind.server.security.ScramExchange} are
 * thread-safe.
 *
 * <p>Dependencies: {@code cluster.membership}, {@code concurrent}, {@code config}, {@code
 * exchange}, {@code query} and the planner.
 */
package io.crosswind.server.security;
