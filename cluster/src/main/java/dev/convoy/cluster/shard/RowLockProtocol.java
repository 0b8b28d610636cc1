package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Interned;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of row locks. A gateway sends each {@link Request} to a shard's leader, and a leader
 * sends each {@link Notice} to the gateway of a transaction. Any of them may be lost, repeated or
 * late.
 */
public final class RowLockProtocol {
  public static final Endpoint<Part, Part> CALL =
      new Endpoint<>("shard.rowLocks", TrafficClass.CONTROL, Part.class, Part.class);
  public static final Endpoint<Part, Part> BULK_CALL =
      new Endpoint<>("shard.bulkRowLocks", TrafficClass.BULK, Part.class, Part.class);
  public static final Endpoint<Notice, Void> NOTICE =
      Endpoint.createOneWay("gateway.rowLockNotice", TrafficClass.CONTROL, Notice.class);
  static final Endpoint<Handover, Done> HAND_OVER =
      new Endpoint<>("shard.handOverRowLocks", TrafficClass.BULK, Handover.class, Done.class);

  /** The request number of a lock that a pending prepare holds. A gateway's numbers start at 1. */
  public static final int PREPARE_NUMBER = 0;

  /** The most blockers in one {@link Blockers}. */
  public static final int MAX_BLOCKER_COUNT = 16;

  private RowLockProtocol() {}

  /** An encoded {@link Request} or {@link Reply}, which a node can forward without reading it. */
  @Tag("RowLockPart")
  public record Part(int groupId, byte[] body) {}

  /** What a gateway asks of a leader. */
  @Tag("RowLockRequest")
  public sealed interface Request {}

  /**
   * Queues for {@code keys}. The reply is a {@link Grant}, however long that takes.
   *
   * @param number counts the transaction's requests
   * @param attempt a higher one withdraws the grant of the same request, and queues it again
   * @param rank the lowest is served first
   * @param keys ascending and distinct; see {@link dev.convoy.cluster.lock.RowKeys}
   * @param blocker a {@link CommandResult.Blocked} or {@link CommandResult.Locked} for whose
   *     release the grant also waits
   * @param token the snapshot and the own prepares that the rows include; null without reads
   */
  @Tag("AcquireRowLocks")
  public record Acquire(
      TransactionId transaction,
      int number,
      int attempt,
      int statementNumber,
      long rank,
      long[] keys,
      @Nullable CommandResult blocker,
      @Nullable ReadToken token,
      List<Read> reads,
      long maxReplyBytes)
      implements Request {
    /** Returns what a leader keeps of a granted request. */
    Acquire withHeldKeys(long[] heldKeys) {
      return new Acquire(
          transaction, number, attempt, statementNumber, rank, heldKeys, null, null, reads, 0);
    }
  }

  /**
   * The rows of one table that a grant reads. {@code primaryKeys} is an encoded batch. If it is
   * null, the grant reads nothing, and only waits for the pending deletes of its keys.
   */
  @Tag("LockedRead")
  public record Read(
      @Interned TableDescriptor table, int[] ordinals, byte @Nullable [] primaryKeys) {}

  @Tag("ListRowBlockers")
  public record ListBlockers(TransactionId transaction, int number) implements Request {}

  @Tag("ReleaseRowLocks")
  public record Release(TransactionId transaction, List<Retained> requests) implements Request {}

  /** The ascending {@code keys} that a request still holds. Without any, it has ended. */
  @Tag("RetainedRowLocks")
  public record Retained(int number, long[] keys) {}

  /**
   * Releases all locks of a transaction that has ended.
   *
   * @param commitVersion 0 unless it is known to have committed writes on the shard
   * @param position covers those writes
   */
  @Tag("EndRowLocks")
  public record End(TransactionId transaction, long commitVersion, LogPosition position)
      implements Request {}

  /** A leader's answer to a {@link Request}. */
  @Tag("RowLockReply")
  public sealed interface Reply {}

  /**
   * The request has all its keys.
   *
   * @param position the rows include every commit whose prepares precede it
   * @param hasChanged whether the request has waited, or a row is newer than its snapshot
   * @param rows an encoded batch for each read with keys; null if they exceed the requested size
   */
  @Tag("RowLockGrant")
  public record Grant(LogPosition position, boolean hasChanged, @Nullable List<byte[]> rows)
      implements Reply {}

  /** {@code blockers} are in the order of their ranks. */
  @Tag("RowBlockers")
  public record Blockers(List<Blocker> blockers) implements Reply {}

  /** The request {@code number} of {@code holder} has {@code key}, and perhaps other keys. */
  @Tag("RowBlocker")
  public record Blocker(TransactionId holder, int number, int statementNumber, long key) {
    public boolean hasRequestOf(Blocker other) {
      return holder.equals(other.holder) && number == other.number;
    }
  }

  /** Also the reply to an {@link Acquire} that was released, or replaced by a later attempt. */
  @Tag("RowLocksDone")
  public record Done() implements Reply {}

  /** What a leader tells a gateway about one of its requests. */
  @Tag("RowLockNotice")
  public sealed interface Notice {}

  /** The request has to wait. */
  @Tag("RowLockQueued")
  public record Queued(int groupId, TransactionId transaction, int number, int attempt)
      implements Notice {}

  /** Others wait for a granted request. The leader repeats this while they do. */
  @Tag("RowLockContention")
  public record Contention(
      int groupId, TransactionId transaction, int number, int attempt, long waiterRank)
      implements Notice {}

  /** The granted requests of the leader in {@code term}, for its successor. */
  @Tag("RowLockHandover")
  record Handover(int groupId, long term, List<Acquire> requests) {}
}
