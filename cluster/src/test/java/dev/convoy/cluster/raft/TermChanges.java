package dev.convoy.cluster.raft;

/** Lets the tests of other packages depose a leader. */
public final class TermChanges {
  private TermChanges() {}

  public static void raiseTerm(RunningReplica<?> replica) {
    JRaftReplica<?> implementation = (JRaftReplica<?>) replica;
    implementation.raiseTerm(implementation.getTerm() + 1);
  }
}
