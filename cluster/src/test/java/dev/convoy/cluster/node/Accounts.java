package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A table {@code (id bigint PRIMARY KEY, balance bigint)} and statements on it. */
record Accounts(TestCluster cluster, TableDescriptor table) {
  static TableDescriptor describeTable(String name, TableDistribution distribution) {
    List<ColumnDescriptor> columns =
        List.of(
            new ColumnDescriptor("id", SqlType.BIGINT, false, null),
            new ColumnDescriptor("balance", SqlType.BIGINT, false, null));
    return new TableDescriptor(
        0,
        "public",
        name,
        columns,
        distribution,
        distribution == TableDistribution.SHARDED ? 0 : -1,
        List.of(0),
        List.of());
  }

  static Accounts create(TestCluster cluster, String name, TableDistribution distribution) {
    try (Transaction transaction =
        cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      TableDescriptor table = transaction.createTable(describeTable(name, distribution));
      transaction.commit();
      return new Accounts(cluster, table);
    }
  }

  static Accounts create(TestCluster cluster, String name) {
    return create(cluster, name, TableDistribution.SHARDED);
  }

  Transaction begin(int nodeId) {
    return cluster.getNode(nodeId).beginTransaction(IsolationLevel.READ_COMMITTED);
  }

  /** Inserts the ids in {@code [firstId, endId)}. */
  void insert(Transaction transaction, long firstId, long endId, LongUnaryOperator balanceOfId) {
    BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
    LongStream.range(firstId, endId)
        .forEach(id -> rows.appendValues(List.of(id, balanceOfId.applyAsLong(id))));
    transaction.insertRows(table, rows.toBatch());
  }

  /** Commits the ids in {@code [firstId, endId)} with a balance of 0, and returns the version. */
  long commitInsert(int nodeId, long firstId, long endId) {
    try (Transaction transaction = begin(nodeId)) {
      transaction.acquireSnapshot().close();
      insert(transaction, firstId, endId, _ -> 0);
      return transaction.commit().orElseThrow();
    }
  }

  /** Commits ids until {@code nodeId} has dropped the start of its logs; returns the next id. */
  long insertUntilLogsAreTruncated(int nodeId, long firstId) {
    long id = firstId;
    for (; !cluster.listFiles(nodeId, "replicas/.*/log/0+1\\.log").isEmpty(); id += 10) {
      commitInsert(nodeId, id, id + 10);
    }
    return id;
  }

  /** Deletes a row in a new statement, and returns its balance. */
  long delete(Transaction transaction, long id) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      List<Object> row =
          cluster.scanTable(snapshot, table, List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1)).stream()
              .filter(values -> values.get(1).equals(id))
              .findFirst()
              .orElseThrow();
      BatchBuilder keys = new BatchBuilder(Collections.nCopies(3, SqlType.BIGINT));
      // The key of a replicated table is not its shard key.
      keys.appendValues(List.of(row.get(0), id, id));
      transaction.deleteRows(table, keys.toBatch());
      return (Long) row.get(2);
    }
  }

  /** Locks {@code ids} in a new statement, which stays open, and returns the balances by id. */
  Map<Long, Long> lock(Transaction transaction, long... ids) {
    KeyedRead read =
        new KeyedRead(
            table,
            List.of(0, 1),
            new Batch(ids.length, FlatVector.of(SqlType.BIGINT, Longs.asList(ids))));
    Map<Long, Long> balances = new HashMap<>();
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      for (Batch rows :
          transaction.lockRows(snapshot, List.of(read), null).rowsByRead().getFirst()) {
        for (int row = 0; row < rows.getRowCount(); row++) {
          balances.put(
              (Long) rows.getVector(0).getValue(row), (Long) rows.getVector(1).getValue(row));
        }
      }
    }
    return balances;
  }

  /** As {@link #lock}, and returns the address of the row. */
  Batch lockAddress(Transaction transaction, long id) {
    KeyedRead read =
        new KeyedRead(
            table,
            List.of(0, TableDescriptor.ROW_ID_ORDINAL),
            new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(id))));
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      Batch row =
          transaction.lockRows(snapshot, List.of(read), null).rowsByRead().getFirst().getFirst();
      return row.selectColumns(new int[] {1, 0});
    }
  }

  void addToBalance(Transaction transaction, long id, long amount) {
    long balance = delete(transaction, id);
    insert(transaction, id, id + 1, _ -> balance + amount);
  }

  /** Returns the balances by id; a duplicate id fails. */
  Map<Long, Long> read(Snapshot snapshot) {
    return cluster.scanTable(snapshot, table, List.of(0, 1)).stream()
        .collect(Collectors.toMap(row -> (Long) row.get(0), row -> (Long) row.get(1)));
  }

  Map<Long, Long> read(Transaction transaction) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      return read(snapshot);
    }
  }

  Map<Long, Long> read(int nodeId) {
    try (Snapshot snapshot = cluster.getNode(nodeId).acquireSnapshot()) {
      return read(snapshot);
    }
  }

  static void assertFailsWith(SqlState expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.getState()).as(e.getMessage()).isEqualTo(expected));
  }
}
