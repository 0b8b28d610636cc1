package dev.convoy.transport;

import java.util.concurrent.atomic.LongAdder;

/** Counts traffic: that of one query on one node, or all of a node's. */
public record TrafficCounters(LongAdder roundTrips, LongAdder frames, LongAdder bytes) {
  public TrafficCounters() {
    this(new LongAdder(), new LongAdder(), new LongAdder());
  }
}
