/**
 * Runs real PostgreSQL sources, their replicas, a reference database and Crosswind nodes on one
 * machine. {@link io.crosswind.testbed.fleet.Fleet} is the entry point.
 *
 * <p>Invariants: nodes are driven only through {@code bin/crosswind}, the configuration file and
 * their ports. Fleets on one machine share no port, address, cgroup or directory.
 *
 * <p>Thread safety: all public classes except the builder are thread-safe.
 *
 * <p>Dependencies: {@code wan} and {@code process}.
 */
package io.crosswind.testbed.fleet;
