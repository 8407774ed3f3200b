package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.engine.Engine;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.SourceServer;

/**
 * Cumulative counters of a deployment, or the difference between two readings.
 *
 * @param wanBytes IP bytes delivered between regions, including control traffic
 * @param sourceCpuSeconds CPU time of all sources, including the disturbances' background queries
 */
record ResourceUsage(
    double elapsedSeconds, double wanBytes, double sourceCpuSeconds, double engineCpuSeconds) {
  static final ResourceUsage ZERO = new ResourceUsage(0, 0, 0, 0);

  static ResourceUsage readCounters(Fleet fleet, Engine engine) {
    double sourceCpuSeconds =
        fleet.listSourceServers().parallelStream().mapToDouble(SourceServer::readCpuSeconds).sum();
    double engineCpuSeconds = engine.readCpuSeconds();
    return new ResourceUsage(
        System.nanoTime() / 1e9,
        (double) fleet.getNetwork().readWanBytes(),
        sourceCpuSeconds,
        engineCpuSeconds);
  }

  ResourceUsage add(ResourceUsage other) {
    return new ResourceUsage(
        elapsedSeconds + other.elapsedSeconds,
        wanBytes + other.wanBytes,
        sourceCpuSeconds + other.sourceCpuSeconds,
        engineCpuSeconds + other.engineCpuSeconds);
  }

  ResourceUsage subtract(ResourceUsage other) {
    return add(other.multiply(-1));
  }

  ResourceUsage multiply(double factor) {
    return new ResourceUsage(
        elapsedSeconds * factor,
        wanBytes * factor,
        sourceCpuSeconds * factor,
        engineCpuSeconds * factor);
  }
}
