package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's term and vote. A corrupt or unreadable file reads as term 0: the recovery gate
 * restores it.
 */
final class VoteFile implements RaftMetaStorage {
  private static final Logger LOG = LoggerFactory.getLogger(VoteFile.class);

  private final Path file;
  private volatile long term;
  private volatile int votedNodeId;
  private volatile long savedTerm;
  private volatile SyncListener syncListener = SyncListener.NONE;

  /** The term of the last save that failed. */
  private volatile long failedTerm;

  private volatile boolean hasFailedSave;

  private volatile OptionalLong saveStartNanos = OptionalLong.empty();

  VoteFile(Path file) {
    this.file = file;
    Optional<ByteBuffer> content = DurableFiles.tryReadFile(file).map(ByteBuffer::wrap);
    if (content.isPresent()) {
      term = content.get().getLong();
      votedNodeId = content.get().getInt();
      savedTerm = term;
    }
  }

  void setSyncListener(SyncListener listener) {
    syncListener = listener;
  }

  /** Raises the term to {@code termFloor}, and uses up that term's vote on {@code localNodeId}. */
  synchronized void forbidVotesThrough(long termFloor, int localNodeId) throws IOException {
    if (termFloor > term || (termFloor > 0 && termFloor == term && votedNodeId == 0)) {
      save(termFloor, localNodeId);
    } else if (hasFailedSave) {
      save(term, votedNodeId);
    }
  }

  /** Returns whether a save is in progress, during which JRaft holds the lock of its node. */
  boolean isSaving() {
    return saveStartNanos.isPresent();
  }

  /** Returns whether the save in progress has taken longer than {@code timeout}. */
  boolean isSaveOverdue(Duration timeout) {
    OptionalLong startNanos = saveStartNanos;
    return startNanos.isPresent() && System.nanoTime() - startNanos.getAsLong() > timeout.toNanos();
  }

  /** Returns whether the save of a term has failed, and the file still has an earlier one. */
  boolean hasUnsavedTerm() {
    return failedTerm > savedTerm;
  }

  /** Returns whether the last save of the term or the vote has failed. */
  boolean hasFailedSave() {
    return hasFailedSave;
  }

  private void save(long newTerm, int newVotedNodeId) throws IOException {
    // Peers in their recovery gate must learn of the term even if the write fails.
    term = newTerm;
    votedNodeId = newVotedNodeId;
    try {
      DurableFiles.writeFile(
          file,
          ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
              .putLong(newTerm)
              .putInt(newVotedNodeId)
              .array());
      syncListener.recordVote(newTerm, newVotedNodeId);
    } catch (IOException e) {
      failedTerm = newTerm;
      hasFailedSave = true;
      throw e;
    }
    savedTerm = newTerm;
    hasFailedSave = false;
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId peerId) {
    boolean isRetry = newTerm == term && hasFailedSave;
    saveStartNanos = OptionalLong.of(System.nanoTime());
    try {
      save(newTerm, PeerIds.toNodeId(peerId));
      return true;
    } catch (IOException e) {
      if (!isRetry) {
        LOG.error("Cannot write {}: {}", file, e.toString());
      }
      return false;
    } finally {
      saveStartNanos = OptionalLong.empty();
    }
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId peerId) {
    return setTermAndVotedFor(term, peerId);
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedNodeId == 0 ? PeerId.emptyPeer() : PeerIds.toPeerId(votedNodeId);
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
