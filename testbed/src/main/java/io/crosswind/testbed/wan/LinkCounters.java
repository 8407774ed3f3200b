package io.crosswind.testbed.wan;

/** Totals of one directed link since the network started. Bytes include IP and TCP headers. */
public record LinkCounters(
    Link link, long deliveredBytes, long deliveredPackets, long droppedPackets) {}
