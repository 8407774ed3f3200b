/**
 * Simulates a wide-area network at the packet level, with network namespaces and TUN devices.
 *
 * <p>Invariants: packets of one directed link are delivered in order. All traffic from one region
 * to another shares that link's bandwidth. The host's network configuration is never changed.
 *
 * <p>Thread safety: {@link io.crosswind.testbed.wan.Network} implementations are thread-safe.
 *
 * <p>Dependencies: {@code process}.
 */
package io.crosswind.testbed.wan;
