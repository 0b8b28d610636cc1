package dev.convoy.transport;

import dev.convoy.types.Tag;

/** Kinds of traffic that must not queue behind each other. */
@Tag("TrafficClass")
public enum TrafficClass {
  /** Votes, heartbeats, commits and snapshot reads; served by an event loop of its own. */
  CONTROL,
  /** Query fragments and exchanges. */
  INTERACTIVE,
  /** Large log entries and files. */
  BULK
}
