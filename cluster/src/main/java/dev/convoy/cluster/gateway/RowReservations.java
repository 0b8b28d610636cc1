package dev.convoy.cluster.gateway;

import dev.convoy.cluster.RowReservation;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.HeapShare;
import dev.convoy.types.SqlException;
import dev.convoy.types.Tag;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link RowReservation}s of this node. A catalog entry names the node that has reservations in
 * a table, and a writer that sees it asks that node about its rows.
 */
final class RowReservations {
  private static final Logger LOG = LoggerFactory.getLogger(RowReservations.class);
  private static final Endpoint<Check, CheckReply> CHECK =
      new Endpoint<>(
          "gateway.checkReservations", TrafficClass.CONTROL, Check.class, CheckReply.class);

  /** A reservation takes at most 17 MB, and with 5 million rows it covers 4% of the others. */
  private static final int HASH_BITS = 27;

  /** The memory of all reservations of this node. */
  private static final long MAX_BYTES = Math.max(17 << 20, HeapShare.UNRESERVED.getBytes() / 8);

  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_WAIT = Duration.ofMinutes(10);

  private final Transport transport;
  private final Gateway gateway;

  /** The published reservations, and the transactions of their statements. */
  private final Map<Reservation, TransactionId> published = new ConcurrentHashMap<>();

  private final AtomicLong availableBytes = new AtomicLong(MAX_BYTES);

  @Tag("Check")
  record Check(long tableId, int @Nullable [] keyHashes) {}

  @Tag("CheckReply")
  record CheckReply(List<TransactionId> holders) {}

  RowReservations(Transport transport, Gateway gateway) {
    this.transport = transport;
    this.gateway = gateway;
    transport.registerHandler(
        CHECK,
        (_, check) ->
            CompletableFuture.supplyAsync(() -> serveCheck(check), Thread::startVirtualThread));
  }

  RowReservation createReservation(long tableId) {
    return new Reservation(tableId);
  }

  /**
   * Waits while one of {@code shardKeys} is reserved, until {@code writer} fails or the wait closes
   * a deadlock, for which it returns false. Null stands for all keys.
   */
  boolean awaitRelease(
      CatalogContents schema, long tableId, @Nullable Vector shardKeys, Participants writer) {
    Integer nodeId = schema.getMap(CatalogMap.ROW_RESERVATIONS).get(tableId);
    if (nodeId != null) {
      Check check = new Check(tableId, shardKeys == null ? null : hashKeys(shardKeys));
      long startNanos = System.nanoTime();
      try {
        for (List<TransactionId> holders = listHolders(nodeId, check);
            !holders.isEmpty();
            holders = listHolders(nodeId, check)) {
          if (!mayWait(holders, check, writer)) {
            return false;
          }
          if (writer.getLockWaits().hasWaitExpired(startNanos, MAX_WAIT)) {
            break;
          }
          writer.await(Futures.delay(CHECK_INTERVAL.toMillis()));
        }
      } finally {
        writer.getLockWaits().finishWait(check, startNanos);
      }
    }
    return true;
  }

  private boolean mayWait(List<TransactionId> holders, Check check, Participants writer) {
    writer.getLockWaits().setWait(check, new LockStatus.Wait(null, holders));
    return holders.stream()
        .noneMatch(
            holder ->
                gateway
                    .getDeadlockBreaker()
                    .reportReservationWait(writer.getTransaction(), holder));
  }

  private List<TransactionId> listHolders(int nodeId, Check check) {
    return transport.isReachable(nodeId)
        ? Futures.await(
            transport
                .call(nodeId, CHECK, check, CHECK_TIMEOUT)
                .thenApply(CheckReply::holders)
                .exceptionally(_ -> List.of()))
        : List.of();
  }

  private CheckReply serveCheck(Check check) {
    // The entry may be left from before a restart.
    removeUnusedEntry(check.tableId());
    return new CheckReply(
        published.entrySet().stream()
            .filter(entry -> entry.getKey().containsAny(check))
            .map(Map.Entry::getValue)
            .toList());
  }

  private void removeUnusedEntry(long tableId) {
    if (published.keySet().stream().noneMatch(reservation -> reservation.tableId == tableId)) {
      try {
        gateway.changeSchema(
            new SchemaChange.Put(CatalogMap.ROW_RESERVATIONS.createEntry(tableId, null)));
      } catch (SqlException failure) {
        LOG.info(
            "The next writer of table {} will remove its reservation: {}",
            tableId,
            failure.getMessage());
      }
    }
  }

  private static int[] hashKeys(Vector shardKeys) {
    long[] hashes = new long[shardKeys.getRowCount()];
    VectorHasher.hashVector(shardKeys, hashes);
    return Arrays.stream(hashes)
        .mapToInt(hash -> (int) (hash >>> (Long.SIZE - HASH_BITS)))
        .toArray();
  }

  private final class Reservation implements RowReservation {
    private final long tableId;
    private final ReservedKeys keys = new ReservedKeys(availableBytes);

    Reservation(long tableId) {
      this.tableId = tableId;
    }

    @Override
    public void addRows(Vector shardKeys) {
      keys.addHashes(hashKeys(shardKeys));
    }

    boolean containsAny(Check check) {
      int[] hashes = check.keyHashes();
      return check.tableId() == tableId && (hashes == null || keys.containsAny(hashes));
    }

    @Override
    public void publish(Transaction holder) {
      published.put(this, ((GatewayTransaction) holder).ignoreReservations(tableId));
      gateway.changeSchema(
          new SchemaChange.Put(
              CatalogMap.ROW_RESERVATIONS.createEntry(tableId, transport.getLocalNodeId())));
      // Lets the small statements commit that started before the reservation.
      Futures.await(Futures.delay(CHECK_INTERVAL.toMillis()));
    }

    @Override
    public void close() {
      boolean isPublished = published.remove(this) != null;
      keys.close();
      if (isPublished) {
        removeUnusedEntry(tableId);
      }
    }
  }
}
