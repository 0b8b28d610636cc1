package dev.convoy.cluster.raft;

import java.util.List;

/** The formats of the file {@code GROUP.successors}. */
sealed interface StoredSuccessors permits ReplicaStatus.Successors, StoredSuccessors.Voters {
  LogPosition position();

  List<Integer> memberIds();

  /** The name under which release 0.1.0 stored the record. */
  record Voters(LogPosition position, List<Integer> memberIds) implements StoredSuccessors {}
}
