package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** The JRaft settings of one replica. They also carry our transport to the RPC client. */
final class GroupOptions extends NodeOptions {

  static {
    // JRaft reads these once, and by default sizes each of its pools by the core count.
    Map.of(
            // The buffer of a file chunk grows in such steps.
            "jraft.byte_buf.size",
            RaftProtocol.FileChunk.MAX_BYTES,
            "jraft.available_processors",
            2,
            // Any other value leaves unbounded the buffers that other threads return to a pool.
            "jraft.recyclers.maxCapacityPerThread",
            0,
            "jraft.append.entries.threads.send",
            1,
            "jraft.internal.closure.threadpool.size.max",
            1024)
        .forEach((name, value) -> System.getProperties().putIfAbsent(name, value.toString()));
  }

  private final RaftHost host;
  private final AtomicBoolean hasFailedAppend = new AtomicBoolean();
  private final int groupId;
  private volatile BooleanSupplier followerCheck = () -> false;

  GroupOptions(RaftHost host, int groupId) {
    this.host = host;
    this.groupId = groupId;
    int electionTimeoutMillis = Math.toIntExact(host.getElectionTimeout().toMillis());
    setElectionTimeoutMs(electionTimeoutMillis);
    // A timeout makes JRaft send all entries in flight again, which a slow follower cannot afford.
    setRpcDefaultTimeout(Math.toIntExact(TimeUnit.SECONDS.toMillis(30)));
    setCatchupMargin(32);
    setFilterBeforeCopyRemote(true);
    setSnapshotIntervalSecs(0);
    setDisableCli(true);
    setRpcInstallSnapshotTimeout(Math.toIntExact(TimeUnit.HOURS.toMillis(1)));
    // Our service factory ignores these, but JRaft requires them.
    setLogUri("log");
    setRaftMetaUri("vote");
    setSnapshotUri("snapshot");

    RaftOptions raft = getRaftOptions();
    raft.setSyncMeta(true);
    raft.setMaxElectionDelayMs(electionTimeoutMillis);
    raft.setElectionHeartbeatFactor(4);

    raft.setMaxAppendBufferSize(4 << 20);
    // This limit would also refuse a new leader's first entry. See JRaftNode.hasLogCapacity.
    raft.setMaxLogsInMemoryBytes(-1);
    raft.setMaxReplicatorInflightMsgs(4);
    raft.setDisruptorBufferSize(1024);
    // Entry checksums stay off: LogFile checks a CRC-32C on every read, at a fraction of the cost.
  }

  /** Records that a peer has not accepted an append, so its replicator may go back in the log. */
  void recordFailedAppend() {
    hasFailedAppend.set(true);
  }

  /** Returns whether an append has failed since the last call. */
  boolean pollFailedAppend() {
    return hasFailedAppend.getAndSet(false);
  }

  void setFollowerCheck(BooleanSupplier followerCheck) {
    this.followerCheck = followerCheck;
  }

  /** Returns whether the replica is a follower. Takes no lock. */
  boolean isFollower() {
    return followerCheck.getAsBoolean();
  }

  RaftHost getHost() {
    return host;
  }

  int getGroupId() {
    return groupId;
  }

  /** Returns the group's name in JRaft and in log messages. */
  String getGroupName() {
    return RaftHost.getGroupName(groupId);
  }
}
