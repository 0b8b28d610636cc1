package dev.convoy.cluster.shard;

import com.google.common.primitives.Ints;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Interned;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads a few rows by primary key: from a local replica if that is current, and else from the
 * shard's leader.
 */
public final class KeyLookupService {
  private static final Endpoint<Request, Reply> LOOK_UP =
      new Endpoint<>("shard.lookUpKeys", TrafficClass.CONTROL, Request.class, Reply.class);
  private static final int MAX_REPLY_BYTES = 256 << 10;
  private static final Duration LOCAL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(500);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderClient leaders;
  private final ShardService shards;

  @Tag("KeyLookupRequest")
  record Request(
      GroupReadToken token, @Interned TableDescriptor table, int[] ordinals, byte[] keys) {}

  @Tag("KeyLookupReply")
  record Reply(List<byte[]> batches) {}

  /** {@code keys} has the columns of the primary key. */
  public record Lookup(
      GroupReadToken token, TableDescriptor table, List<Integer> ordinals, Batch keys) {}

  public KeyLookupService(Transport transport, LeaderClient leaders, ShardService shards) {
    this.leaders = leaders;
    this.shards = shards;
    leaders.relayEndpoints(LOOK_UP);
    transport.registerHandler(
        LOOK_UP,
        (_, request) ->
            CompletableFuture.supplyAsync(() -> serveRequest(request), Thread::startVirtualThread));
  }

  /**
   * Does not block. The result opens a source of at least the requested rows. It fails if they are
   * large, or if the shard has no leader.
   */
  public CompletableFuture<Supplier<BatchSource>> startLookup(Lookup lookup) {
    GroupReadToken token = lookup.token();
    if (!shards.hasReplica(token.groupId())) {
      return requestRows(lookup);
    }
    return CompletableFuture.completedFuture(token)
        .thenCompose(_ -> shards.openShardAsync(token.groupId(), token.token()))
        .<Supplier<BatchSource>>thenApply(
            reader -> () -> scanKeys(reader, lookup, Cancellation::checkCancellation))
        .orTimeout(LOCAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(_ -> requestRows(lookup));
  }

  private CompletableFuture<Supplier<BatchSource>> requestRows(Lookup lookup) {
    Request request =
        new Request(
            lookup.token(),
            lookup.table(),
            Ints.toArray(lookup.ordinals()),
            RowCodec.encodeBatch(lookup.keys()));
    if (request.keys().length > ShardClient.MAX_CONTROL_BYTES) {
      return CompletableFuture.failedFuture(
          createLimitFailure(ShardClient.MAX_CONTROL_BYTES + " bytes of keys"));
    }
    return leaders
        .callQueued(
            lookup.token().groupId(),
            LEADER_TIMEOUT,
            attempt -> attempt.send(LOOK_UP, request, REPLY_TIMEOUT))
        .thenApply(
            reply ->
                () ->
                    BatchSource.of(
                        reply.batches().stream()
                            .map(
                                bytes ->
                                    RowCodec.decodeBatch(bytes, lookup.table(), lookup.ordinals()))
                            .toList()));
  }

  private Reply serveRequest(Request request) {
    TableDescriptor table = request.table();
    Lookup lookup =
        new Lookup(
            request.token(),
            table,
            Ints.asList(request.ordinals()),
            RowCodec.decodeBatch(request.keys(), table, table.primaryKey()));
    long startNanos = System.nanoTime();
    Runnable timeoutCheck =
        () -> {
          if (System.nanoTime() - startNanos > REPLY_TIMEOUT.toNanos() / 2) {
            throw createLimitFailure(REPLY_TIMEOUT.toMillis() / 2 + " ms");
          }
        };
    List<byte[]> batches = new ArrayList<>();
    try (BatchSource rows =
        scanKeys(
            shards.openShard(request.token().groupId(), request.token().token()),
            lookup,
            timeoutCheck)) {
      long byteCount = 0;
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        byteCount += BatchSizes.measureRows(batch, 0, batch.getRowCount());
        if (byteCount > MAX_REPLY_BYTES) {
          throw createLimitFailure(MAX_REPLY_BYTES + " bytes of rows");
        }
        batches.add(RowCodec.encodeBatch(batch.copy()));
      }
    }
    return new Reply(batches);
  }

  private static SqlException createLimitFailure(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "a lookup by primary key exceeds " + limit);
  }

  private static BatchSource scanKeys(
      TableReader reader, Lookup lookup, Runnable cancellationCheck) {
    return reader.scan(
        ScanRequest.createKeyLookup(lookup.table(), lookup.ordinals(), lookup.keys()),
        new YieldingTask(cancellationCheck));
  }
}
