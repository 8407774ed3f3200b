package io.crosswind.planner.dataflow;

/** Whether large scans are divided into page ranges; {@code ALWAYS} divides any scan. */
public enum ChunkingPolicy {
  IF_LARGE,
  NEVER,
  ALWAYS
}
