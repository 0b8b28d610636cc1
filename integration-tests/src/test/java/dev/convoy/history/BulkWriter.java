package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.io.IOException;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/**
 * A client of {@link BulkWriteHistoryTest}. Each of its writes adds 1 to the amounts of known rows,
 * so the acknowledged commits determine the whole table.
 */
final class BulkWriter {
  static final int GROUP_COUNT = 2;
  static final int GROUP_SIZE = 900;
  private static final int COPIED_ROW_COUNT = 30_000;
  private static final String FIND_WAITERS =
      "SELECT 1 FROM pg_stat_activity WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))";

  private final SqlClient client;
  private final SqlClient holder;
  private final int ownGroup;
  private final Random random;
  private final AtomicIntegerArray expectedAmounts;

  /** The ids that the open transaction has incremented, with repetitions. */
  private final List<Integer> pendingIds = new ArrayList<>();

  enum Kind {
    UPDATE,
    UPSERT,
    MERGE,
    BATCH
  }

  /**
   * @param holder a second session, which makes the writes of {@code client} run again
   * @param ownGroup the rows of most writes, and the random seed
   * @param expectedAmounts by id, shared by all writers
   */
  BulkWriter(SqlClient client, SqlClient holder, int ownGroup, AtomicIntegerArray expectedAmounts) {
    this.holder = holder;
    this.ownGroup = ownGroup;
    this.client = client;
    this.expectedAmounts = expectedAmounts;
    random = new Random(ownGroup);
  }

  /** Runs a write of {@code kind} among rolled-back ones. Returns false after a 40001. */
  boolean runTransaction(Kind kind) throws Exception {
    pendingIds.clear();
    int group = random.nextInt(4) == 0 ? random.nextInt(GROUP_COUNT) : ownGroup;
    try {
      client.execute("BEGIN");
      if (random.nextBoolean()) {
        runRolledBackWrite(group);
      }
      runWriteAfterConflict(kind, group);
      if (random.nextBoolean()) {
        runRolledBackWrite(group);
      }
      client.execute("COMMIT");
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("40001");
      client.execute("ROLLBACK");
      return false;
    }
    pendingIds.forEach(expectedAmounts::incrementAndGet);
    return true;
  }

  private void runWriteAfterConflict(Kind kind, int group) throws Exception {
    int id = group * GROUP_SIZE + random.nextInt(GROUP_SIZE);
    try {
      holder.execute("BEGIN; UPDATE loads SET amount = amount + 1 WHERE id = " + id);
    } catch (SQLException failure) {
      holder.execute("ROLLBACK");
      throw failure;
    }
    AtomicBoolean isWriting = new AtomicBoolean(true);
    FutureTask<Integer> commit =
        new FutureTask<>(
            () -> {
              while (isWriting.get() && holder.queryRows(FIND_WAITERS).isEmpty()) {
                Thread.sleep(20);
              }
              holder.execute("COMMIT");
              return expectedAmounts.incrementAndGet(id);
            });
    Thread.startVirtualThread(commit);
    try {
      runWrite(kind, group);
    } finally {
      isWriting.set(false);
      commit.get();
    }
  }

  private void runRolledBackWrite(int group) throws SQLException, IOException {
    int pendingCount = pendingIds.size();
    client.execute("SAVEPOINT s");
    if (random.nextInt(3) == 0) {
      runWrite(Kind.UPDATE, group);
    } else {
      runFailingCopy();
    }
    client.execute("ROLLBACK TO s");
    pendingIds.subList(pendingCount, pendingIds.size()).clear();
  }

  private void runFailingCopy() throws SQLException, IOException {
    long firstId = random.nextLong(1L << 20, 1L << 50);
    String lines =
        IntStream.range(0, COPIED_ROW_COUNT)
            .mapToObj(row -> (firstId + row) + "\t0\t" + row % 7 + "\t2026-01-01\t0\tcopied\n")
            .collect(Collectors.joining("", "", "invalid\n"));
    try {
      client
          .connection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY loads FROM STDIN", new StringReader(lines));
    } catch (SQLException failure) {
      if (failure.getSQLState().startsWith("22")) {
        return;
      }
      throw failure;
    }
    throw new AssertionError("COPY accepted an invalid line");
  }

  private void runWrite(Kind kind, int group) throws SQLException {
    List<Integer> ids =
        IntStream.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE).boxed().toList();
    long rowCount =
        switch (kind) {
          case UPDATE ->
              client.execute(
                  "UPDATE loads SET amount = amount + 1, lane = (lane + 1) % 7 WHERE owner = "
                      + group);
          case UPSERT ->
              client.execute(
                  "INSERT INTO loads (id) SELECT generate_series(%d, %d) ON CONFLICT (id) DO UPDATE SET amount = loads.amount + 1"
                      .formatted(ids.getFirst(), ids.getLast()));
          case MERGE ->
              client.execute(
                  "MERGE INTO loads USING (SELECT id FROM loads WHERE owner = %d) s ON loads.id = s.id WHEN MATCHED THEN UPDATE SET amount = amount + 1"
                      .formatted(group));
          case BATCH -> {
            ids = random.ints(200, ids.getFirst(), ids.getLast()).sorted().boxed().toList();
            yield runBatch(ids);
          }
        };
    assertThat(rowCount).as("row count of " + kind).isEqualTo(ids.size());
    pendingIds.addAll(ids);
  }

  private long runBatch(List<Integer> ids) throws SQLException {
    try (PreparedStatement statement =
        client.connection().prepareStatement("UPDATE loads SET amount = amount + 1 WHERE id = ?")) {
      for (int id : ids) {
        statement.setLong(1, id);
        statement.addBatch();
      }
      return IntStream.of(statement.executeBatch()).sum();
    }
  }
}
