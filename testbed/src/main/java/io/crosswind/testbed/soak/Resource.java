package io.crosswind.testbed.soak;

/** A resource whose use, summed over all nodes, must reach a plateau. */
enum Resource {
  HEAP_AFTER_GC_MB(6),
  JVM_RESIDENT_MB(100),
  POSTGRES_RESIDENT_MB(60),
  DISK_MB(30),
  CATALOG_MB(3),
  SOURCE_CONNECTIONS(10),
  FILE_DESCRIPTORS(60),
  THREADS(30);

  /** An increase of at most this much is noise, even where it is a large fraction of the value. */
  final double noiseLevel;

  Resource(double noiseLevel) {
    this.noiseLevel = noiseLevel;
  }
}
