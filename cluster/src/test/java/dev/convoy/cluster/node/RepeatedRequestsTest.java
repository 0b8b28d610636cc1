package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.reflect.Reflection;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Delivers every request to a leader twice, the second time late and to a random replica. Each
 * replica ends the pages of a scan at other rows.
 */
final class RepeatedRequestsTest {
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 120_000;
  private static final int MAX_DELAY_MILLIS = 300;

  /** Small enough that a copy takes several pages on every replica. */
  private static final int PAGE_BYTES_STEP = 20_000;

  private final Random random = new Random(1);
  private final LongAdder pageCount = new LongAdder();

  @Test
  void keepsAnIndexEqualToItsTable(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, NODE_COUNT, 2, NODE_COUNT)) {
      cluster.stop(1, 2, 3);
      cluster.decorateTransports(this::repeatRequests);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      IntStream.rangeClosed(1, NODE_COUNT)
          .forEach(
              id -> cluster.getNode(id).getScans().setPageBytes(1 + (id - 1) * PAGE_BYTES_STEP));
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction transaction = accounts.begin(1)) {
        accounts.insert(transaction, 0, ROW_COUNT, id -> id % 1000);
        transaction.commit();
      }
      IndexDescriptor index;
      // A transaction that is older than the index copies its own rows when it commits.
      try (Transaction older = accounts.begin(2)) {
        accounts.insert(older, ROW_COUNT, 2 * ROW_COUNT, id -> id % 777);
        older.flush();
        index = createIndex(accounts);
        IntStream.range(1, 30).forEach(id -> accounts.commitInsert(1 + id % 3, -id, 1 - id));
        TestCluster.waitUntil("the index is ready", () -> cluster.getNode(1).awaitIndex(index));
        older.commit();
      }

      try (Snapshot snapshot = cluster.getNode(3).acquireSnapshot()) {
        Multiset<List<Object>> tableRows =
            HashMultiset.create(cluster.scanTable(snapshot, accounts.table(), List.of(0, 1)));
        Multiset<List<Object>> indexRows =
            HashMultiset.create(cluster.scanTable(snapshot, index.storage(), List.of(1, 0)));
        assertThat(tableRows.size()).isEqualTo(2 * ROW_COUNT + 29);
        assertThat(Multisets.difference(tableRows, indexRows).size()).as("missing rows").isZero();
        assertThat(Multisets.difference(indexRows, tableRows).size()).as("surplus rows").isZero();
      }
      assertThat(pageCount.sum()).isGreaterThan(10);
    }
  }

  private Transport repeatRequests(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("call")
              && arguments[1] instanceof Endpoint<?, ?> endpoint
              && endpoint.name().matches("(index\\.(read|lookUp)|shard\\..*|metadata\\..*)")) {
            return callTwice(
                transport, (int) arguments[0], endpoint, arguments[2], (Duration) arguments[3]);
          }
          return method.invoke(transport, arguments);
        });
  }

  private <Q, R> CompletableFuture<R> callTwice(
      Transport transport, int nodeId, Endpoint<Q, R> endpoint, Object message, Duration timeout) {
    Q request = endpoint.requestType().cast(message);
    int otherId = 1 + random.nextInt(NODE_COUNT);
    if (endpoint.name().startsWith("index.")) {
      // Any replica serves a scan, so the reply of any may be the one that arrives.
      pageCount.increment();
      return Futures.collectSuccesses(
              List.of(1, 2, 3), id -> transport.call(id, endpoint, request, timeout))
          .thenApply(replies -> List.copyOf(replies.values()))
          .thenCompose(
              replies ->
                  replies.isEmpty()
                      ? transport.call(nodeId, endpoint, request, timeout)
                      : CompletableFuture.completedFuture(replies.get(otherId % replies.size())));
    }
    int delayMillis = random.nextInt(MAX_DELAY_MILLIS);
    CompletableFuture<R> reply = transport.call(nodeId, endpoint, request, timeout);
    var _ =
        Futures.delay(delayMillis)
            .thenCompose(_ -> transport.call(otherId, endpoint, request, timeout));
    return reply;
  }

  private static IndexDescriptor createIndex(Accounts accounts) {
    TableDescriptor table = accounts.table();
    TableDescriptor storage =
        new TableDescriptor(
            0,
            IndexDescriptor.STORAGE_SCHEMA,
            "by_balance",
            table.columns().reversed(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(0));
    try (Transaction transaction = accounts.begin(1)) {
      IndexDescriptor index =
          transaction.createIndex(
              table,
              new IndexDescriptor(
                  table.tableId(), storage, List.of(1, 0), 1, null, List.of(), false));
      transaction.commit();
      return index;
    }
  }
}
