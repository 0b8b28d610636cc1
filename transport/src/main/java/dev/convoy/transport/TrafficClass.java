package dev.convoy.transport;

/** Kinds of traffic that must not queue behind each other. */
public enum TrafficClass {
  /** Votes, heartbeats, commits and snapshot reads; served by an event loop of its own. */
  CONTROL,
  /** Query fragments and exchanges. */
  INTERACTIVE,
  /** Large log entries and files. */
  BULK
}
