package dev.convoy.history;

import java.util.Set;

/** What the documentation promises about concurrency and faults. */
enum Promise {
  CORRECT_ANSWER(
      "A correlated query gives the single-node answer on its snapshot: balances equal their entries and sum to zero."),
  ATOMICITY(
      "A write is visible on all its shards or on none, and a read returns no partial result."),
  EXACTLY_ONCE("Internal retries neither apply a write twice nor count a row twice."),
  VERSION_VISIBILITY("A write is visible if and only if commit_version <= snapshot_version."),
  ACKNOWLEDGED_IS_VISIBLE(
      "A write acknowledged before a query was sent is visible, on every node and after every fault."),
  FUTURE_IS_INVISIBLE("A write sent after a query's reply is not visible."),
  MONOTONIC_VERSIONS(
      "Snapshots never go back, and a later write commits above every version already seen."),
  FAILED_IS_INVISIBLE(
      "A write that was rolled back or reported as failed never appears; an unknown outcome is reported as unknown."),
  NO_LOST_UPDATE("Conflicting updates all take effect, in the order of their commit versions."),
  TRANSACTION_ISOLATION(
      "A transaction sees its own writes, and one snapshot under REPEATABLE READ."),
  BOUNDED_ROUND_TRIPS("round_trip_count <= round_trip_bound for each attempt."),
  EXPLICIT_ERRORS("A fault never surfaces as an internal error."),
  AVAILABILITY(
      "While every group has a majority, the clients of the other nodes get no error except 40001."),
  NO_TIMEOUT("As AVAILABILITY, for the clients' statement_timeout (57014)."),
  WRITES_RESUME("After one node is killed, writes resume within 3 s."),
  RESTART_WITHOUT_PEER(
      "With one node dead, reads and writes resume within 30 s of another's restart, unless it crashed, its machine rebooted, and both are among three metadata members."),
  RECOVERY(
      "After a fault ends every node recovers by itself, also from an old, empty or corrupt disk, and no row stays locked."),
  ONE_PROCESS("Of two processes with one node id, one is fenced."),
  FIRST_PROCESS_STAYS("A second process does not replace one that answers a ping within 2 s."),
  INDEX_BUILD("An index build ends with a ready index, whichever nodes fail, and fails no write."),
  RELEASE(
      "Finished, failed and orphaned statements release their memory, files, snapshots and prepares.");

  /** An overloaded machine breaks these without a bug. */
  static final Set<Promise> LOAD_DEPENDENT = Set.of(NO_TIMEOUT, FIRST_PROCESS_STAYS);

  private final String description;

  Promise(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
