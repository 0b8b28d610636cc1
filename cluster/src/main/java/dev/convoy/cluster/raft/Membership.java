package dev.convoy.cluster.raft;

import java.util.List;

/** What the node knows about groups apart from their logs. It may be stale. */
public interface Membership {
  /** Returns the members of {@code groupId}, the preferred leader first; empty if unknown. */
  List<Integer> listMemberIds(int groupId);

  /** Returns whether {@code nodeId} will never take part in a group again. */
  boolean isRetired(int nodeId);
}
