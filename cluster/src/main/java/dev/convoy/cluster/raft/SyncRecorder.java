package dev.convoy.cluster.raft;

import com.google.common.primitives.Longs;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/** Compares the disk of the metadata replica with its {@link SyncRecord}, and updates that. */
final class SyncRecorder implements SyncListener {
  private static final String TOKEN_FILE = "sync-token";

  private final SyncRecordFile file;
  private final ReplicaDisk disk;
  private final DiskOrigin origin;
  private final Path tokenFile;
  private volatile long diskToken;

  SyncRecorder(SyncRecordFile file, Path directory, ReplicaDisk disk, DiskOrigin origin) {
    this.file = file;
    this.disk = disk;
    this.origin = origin;
    tokenFile = directory.resolve(TOKEN_FILE);
    diskToken = readToken(directory);
  }

  private static long readToken(Path directory) {
    return DurableFiles.tryReadFile(directory.resolve(TOKEN_FILE))
        .map(Longs::fromByteArray)
        .orElse(0L);
  }

  /**
   * Replaces a missing or corrupt {@link SyncMarker} of the closed replica in {@code directory} by
   * the record's position. A damaged log would otherwise pass for a restored backup. The replica
   * must have no peers: a repair could append their entries to a backup that has diverged.
   */
  static void restoreMarker(SyncRecordFile file, Path directory) throws IOException {
    SyncRecord saved = file.findRecord().orElse(null);
    if (saved != null && saved.diskToken() == readToken(directory)) {
      SyncMarker.createIfUnreadable(
          directory.resolve(ReplicaDisk.LOG_DIRECTORY), saved.lastPosition());
    }
  }

  /** Valid until JRaft starts. */
  DiskState classifyDisk() {
    return file.findRecord()
        .map(saved -> saved.classifyDisk(describeDisk(), this::hasEntry, origin))
        .orElse(DiskState.fromOrigin(origin));
  }

  private SyncRecord describeDisk() {
    VoteFile votes = disk.getVotes();
    return new SyncRecord(
        diskToken, votes.getTerm(), PeerIds.toNodeId(votes.getVotedFor()), disk.getLastPosition());
  }

  /** A snapshot is committed, so it has an earlier entry or that entry can never commit. */
  private boolean hasEntry(LogPosition position) {
    long snapshotIndex = disk.getSnapshotIndex();
    if (position.index() <= snapshotIndex) {
      return true;
    }
    // A log that is truncated to its snapshot reports the term 0.
    return position.term() != 0
        && (disk.getTerm(position.index()) == position.term()
            || disk.getTerm(snapshotIndex) > position.term());
  }

  /** Makes the record follow the disk, which must be intact or have passed the recovery gate. */
  void startRecording() throws IOException {
    if (classifyDisk() != DiskState.INTACT) {
      diskToken = new SecureRandom().nextLong(1, Long.MAX_VALUE);
      DurableFiles.writeFile(tokenFile, Longs.toByteArray(diskToken));
      // The gate has let the group continue without such a commit.
      file.discardCommitAfter(disk.getLastPosition());
    }
    // A poll can raise the term meanwhile.
    synchronized (disk.getVotes()) {
      file.writeRecord(describeDisk());
      disk.setSyncListener(this);
    }
  }

  @Override
  public synchronized void recordLogEnd(LogPosition end) throws IOException {
    SyncRecord last = file.findRecord().orElseThrow();
    file.writeRecord(new SyncRecord(diskToken, last.term(), last.votedNodeId(), end));
  }

  @Override
  public synchronized void recordVote(long term, int votedNodeId) throws IOException {
    SyncRecord last = file.findRecord().orElseThrow();
    file.writeRecord(new SyncRecord(diskToken, term, votedNodeId, last.lastPosition()));
  }
}
