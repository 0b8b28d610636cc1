package dev.convoy.cluster.shard;

import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TableInventory;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.transport.Endpoint;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to the leaders of shards. */
public final class ShardClient {
  /** Larger entries travel on the bulk connections. */
  public static final int MAX_CONTROL_BYTES = 64 << 10;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(60);

  /** How long a reachable leader may take before a request is sent again. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(5);
  private static final long WINDOW_BYTES = 16 << 20;

  /** Limits the large entries that this node is sending. */
  private final ByteWindow nodeWindow = new ByteWindow(WINDOW_BYTES);

  /** Limit the large entries that are being sent or that search for a leader, by shard id. */
  private final Map<Integer, ByteWindow> shardWindows = new ConcurrentHashMap<>();

  /** The admissions that large entries wait for, by ticket id. */
  private final Map<Long, Admission> waitingAdmissions = new ConcurrentHashMap<>();

  private final LeaderClient leaders;

  private record Admission(int groupId, CompletableFuture<Void> future) {}

  /**
   * How an entry is sent.
   *
   * @param locks what the entry's prepares lock in tables
   * @param cancellation once it is done, a large entry is no longer queued or repeated
   */
  public record Options(List<LockSet> locks, CompletableFuture<?> cancellation) {}

  public ShardClient(LeaderClient leaders) {
    this.leaders = leaders;
    leaders.relayEndpoints(
        ShardProtocol.APPEND,
        RowLockProtocol.CALL,
        RowLockProtocol.BULK_CALL,
        ShardProtocol.RESERVE,
        ShardProtocol.BULK_APPEND,
        ShardProtocol.MEASURE,
        ShardProtocol.LIST_TABLES,
        ShardProtocol.SUMMARIZE);
  }

  /** Logs {@code entry} on a majority. It may be logged more than once, also after a failure. */
  public CompletableFuture<ShardReply.Applied> append(int groupId, ShardEntry entry) {
    return append(groupId, entry, new Options(List.of(), new CompletableFuture<>()));
  }

  public CompletableFuture<ShardReply.Applied> append(
      int groupId, ShardEntry entry, Options options) {
    boolean hasInserts =
        entry.commands().stream().anyMatch(command -> countPayloadBytes(command) > 0);
    byte[] bytes = RecordCodec.encodeSharing(entry);
    CompletableFuture<ShardReply> appended =
        bytes.length > MAX_CONTROL_BYTES
            ? appendLarge(groupId, hasInserts, bytes.length, () -> bytes, options)
            : leaders.callQueued(
                groupId,
                TIMEOUT,
                attempt ->
                    attempt.send(
                        ShardProtocol.APPEND,
                        new ShardProtocol.Append(groupId, 0, hasInserts, bytes, options.locks()),
                        REPLY_TIMEOUT));
    return appended.thenApply(reply -> requireApplied(groupId, reply));
  }

  /**
   * Logs a chunk of the greatest size. It is created only once it may be sent, so that the many
   * chunks that wait take no memory.
   */
  public CompletableFuture<ShardReply.Applied> appendChunk(
      int groupId, Supplier<ShardCommand> chunk, CompletableFuture<?> cancellation) {
    Supplier<byte[]> entry =
        () -> RecordCodec.encode(new ShardEntry(Resolution.NONE, List.of(), List.of(chunk.get())));
    return appendLarge(
            groupId,
            true,
            ShardCommand.MAX_CHUNK_BYTES,
            entry,
            new Options(List.of(), cancellation))
        .thenApply(reply -> requireApplied(groupId, reply));
  }

  /** With {@code isLarge}, the request and its reply travel on the bulk connections. */
  public CompletableFuture<RowLockProtocol.Reply> callRowLocks(
      int groupId, RowLockProtocol.Request request, boolean isLarge, BooleanSupplier isAbandoned) {
    RowLockProtocol.Part part = new RowLockProtocol.Part(groupId, RecordCodec.encode(request));
    Endpoint<RowLockProtocol.Part, RowLockProtocol.Part> endpoint =
        isLarge || part.body().length > MAX_CONTROL_BYTES
            ? RowLockProtocol.BULK_CALL
            : RowLockProtocol.CALL;
    return leaders
        .callQueued(
            groupId,
            TIMEOUT,
            attempt ->
                isAbandoned.getAsBoolean()
                    ? CompletableFuture.<RowLockProtocol.Part>failedFuture(
                        createCancellationFailure())
                    : attempt.send(endpoint, part, REPLY_TIMEOUT))
        .thenApply(reply -> RecordCodec.decode(reply.body(), RowLockProtocol.Reply.class));
  }

  private static ShardReply.Applied requireApplied(int groupId, ShardReply reply) {
    return switch (reply) {
      case ShardReply.Applied applied -> applied;
      case ShardReply.Incomplete _ -> throw ShardState.createLossFailure(groupId);
    };
  }

  /** Waits for room on this node and then on the leader, so that overload cannot cause resends. */
  private CompletableFuture<ShardReply> appendLarge(
      int groupId, boolean hasInserts, int byteCount, Supplier<byte[]> entry, Options options) {
    CompletableFuture<?> cancellation = options.cancellation();
    long ticketId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    ByteWindow shardWindow =
        shardWindows.computeIfAbsent(groupId, _ -> new ByteWindow(WINDOW_BYTES));
    CompletableFuture<Void> admission = shardWindow.request(ticketId, byteCount);
    waitingAdmissions.put(ticketId, new Admission(groupId, admission));

    return failOnCancellation(admission, cancellation)
        .whenComplete((_, _) -> waitingAdmissions.remove(ticketId))
        .thenCompose(
            _ ->
                sendLarge(
                    new ShardProtocol.Reserve(groupId, ticketId, byteCount),
                    () ->
                        new ShardProtocol.Append(
                            groupId, ticketId, hasInserts, entry.get(), options.locks()),
                    cancellation))
        .whenComplete((_, _) -> shardWindow.release(ticketId));
  }

  private static CompletableFuture<Void> failOnCancellation(
      CompletableFuture<Void> admission, CompletableFuture<?> cancellation) {
    if (!admission.isDone()) {
      var _ =
          cancellation.whenComplete(
              (_, _) -> {
                if (!admission.isDone()) {
                  admission.completeExceptionally(createCancellationFailure());
                }
              });
    }
    return admission;
  }

  /**
   * Holds the node's window only during an attempt, so that a shard without a leader blocks no
   * other.
   */
  private CompletableFuture<ShardReply> sendLarge(
      ShardProtocol.Reserve reservation,
      Supplier<ShardProtocol.Append> request,
      CompletableFuture<?> cancellation) {
    Function<LeaderClient.Attempt, CompletableFuture<ShardReply>> requests =
        attempt ->
            failOnCancellation(
                    nodeWindow.request(reservation.ticketId(), reservation.byteCount()),
                    cancellation)
                .thenCompose(
                    _ ->
                        cancellation.isDone()
                            ? CompletableFuture.failedFuture(createCancellationFailure())
                            : attempt.send(ShardProtocol.RESERVE, reservation, QUEUE_TIMEOUT))
                .thenCompose(
                    _ -> attempt.send(ShardProtocol.BULK_APPEND, request.get(), QUEUE_TIMEOUT))
                .whenComplete((_, _) -> nodeWindow.release(reservation.ticketId()));

    return leaders
        .callQueued(reservation.groupId(), BULK_TIMEOUT, requests)
        .whenComplete((_, failure) -> rejectWaitingIfUnavailable(reservation.groupId(), failure));
  }

  /** Each waiting entry of a shard without a leader would hold the window for another timeout. */
  private void rejectWaitingIfUnavailable(int groupId, @Nullable Throwable failure) {
    if (failure != null && SqlException.from(failure).getState() == SqlState.CANNOT_CONNECT_NOW) {
      waitingAdmissions.forEach(
          (_, admission) -> {
            if (admission.groupId() == groupId) {
              admission.future().completeExceptionally(failure);
            }
          });
    }
  }

  private static SqlException createCancellationFailure() {
    return new SqlException(SqlState.QUERY_CANCELED, "the write was abandoned by its transaction");
  }

  /** Returns the statistics of the resolved rows of {@code table} on one shard. */
  public CompletableFuture<TableSummary> summarizeTable(
      int groupId, TableDescriptor table, SummaryScope scope) {
    return leaders.callQueued(
        groupId,
        TIMEOUT,
        attempt ->
            attempt.send(
                ShardProtocol.SUMMARIZE,
                new ShardProtocol.Summarize(groupId, table, scope),
                QUEUE_TIMEOUT));
  }

  public CompletableFuture<ShardSize> measureShard(int groupId) {
    return leaders.callQueued(
        groupId,
        TIMEOUT,
        attempt ->
            attempt.send(ShardProtocol.MEASURE, new ShardProtocol.Measure(groupId), REPLY_TIMEOUT));
  }

  /**
   * Returns the shard's tables. Fails with 57P03 unless it applies the loss at {@code lossVersion}
   * in time.
   */
  public CompletableFuture<List<TableInventory>> listTablesAfterLoss(
      int groupId, long lossVersion) {
    ShardProtocol.ListTables request = new ShardProtocol.ListTables(groupId, lossVersion);
    return leaders
        .callQueued(
            groupId,
            TIMEOUT,
            attempt -> attempt.send(ShardProtocol.LIST_TABLES, request, REPLY_TIMEOUT))
        .thenApply(ShardProtocol.TableList::tables);
  }

  /** Returns the size of the encoded rows that {@code command} inserts. */
  public static int countPayloadBytes(ShardCommand command) {
    if (command instanceof ShardCommand.PayloadChunk chunk) {
      return chunk.bytes().length;
    }
    return command instanceof ShardCommand.Prepare prepare ? prepare.payload().length : 0;
  }
}
