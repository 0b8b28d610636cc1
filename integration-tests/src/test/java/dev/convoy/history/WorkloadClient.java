package dev.convoy.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.io.StringReader;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** One client of one node, which records each of its operations. */
final class WorkloadClient implements AutoCloseable {
  static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(20);
  private static final List<String> STRATEGIES =
      List.of("auto", "unnest", "magic_set", "batched_apply");
  private static final int INVARIANT_COUNT = 3;

  /** The errors of a write that a change of an index or a column would cause. */
  private static final Pattern SCHEMA_CONFLICT =
      Pattern.compile("concurrent (CREATE|DROP|change of)|lacks rows of its table");

  /** The history keeps every read, and most append orders equal those of the previous read. */
  private static final Interner<List<Integer>> APPEND_ORDERS = Interners.newWeakInterner();

  private record Counters(long snapshotVersion, long commitVersion) {}

  private final ConnectionOptions cluster;
  private final Suite suite;
  private final int nodeId;
  private final History history;
  private final SplittableRandom random;
  private @Nullable Connection connection;

  /** Whether the running write has sent the statement that commits it. */
  private boolean isCommitSent;

  WorkloadClient(
      ConnectionOptions cluster,
      Suite suite,
      int nodeId,
      History history,
      SplittableRandom random) {
    this.suite = suite;
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.history = history;
    this.random = random;
  }

  /** Returns whether the client has a connection, which it opens if necessary. */
  boolean ensureConnected() {
    long startTime = System.nanoTime();
    try {
      if (connection == null) {
        openConnection();
        executeStatement("SET statement_timeout = " + STATEMENT_TIMEOUT.toMillis());
        if (nodeId % 2 == 0) {
          // These queries route their messages as in a large cluster.
          executeStatement("SET convoy.forwarding_node_count = 2");
        }
      }
      return true;
    } catch (SQLException failure) {
      recordFailure(startTime, "connect", failure);
      return false;
    }
  }

  private void openConnection() throws SQLException {
    Duration socketTimeout = STATEMENT_TIMEOUT.plusSeconds(10);
    if (suite == Suite.BASIC) {
      connection = cluster.openConnection(nodeId - 1, socketTimeout);
    } else {
      connection = cluster.openExtendedConnection(nodeId - 1);
      connection.setNetworkTimeout(Runnable::run, Math.toIntExact(socketTimeout.toMillis()));
      connection.unwrap(PGConnection.class).setPrepareThreshold(1);
    }
  }

  private void executeStatement(String sql) throws SQLException {
    try (Statement statement = requireNonNull(connection).createStatement()) {
      statement.execute(sql);
    }
  }

  private History.Span createSpan(long startTime) {
    return new History.Span(nodeId, startTime, System.nanoTime());
  }

  /** Records {@code failure} and closes the connection, which also ends an open transaction. */
  private void recordFailure(long startTime, String operation, SQLException failure) {
    history.failures.add(
        new History.Failure(
            createSpan(startTime),
            operation,
            String.valueOf(failure.getSQLState()),
            String.valueOf(failure.getMessage())));
    close();
  }

  void reportViolation(Promise promise, long startTime, String evidence) {
    history.violations.add(
        new Violation(promise, evidence + " " + history.formatSpan(createSpan(startTime))));
  }

  void executeWrite(int writeId) {
    WriteKind kind = WriteKind.fromWriteId(writeId);
    long startTime = System.nanoTime();
    try {
      sendWrite(writeId, kind, startTime);
    } catch (SQLException failure) {
      boolean isUnknown = isCommitSent && leavesOutcomeUnknown(failure);
      history.writes.add(
          new History.Write(
              writeId,
              createSpan(startTime),
              isUnknown ? History.Outcome.UNKNOWN : History.Outcome.FAILED,
              History.UNKNOWN_VERSION));
      recordFailure(startTime, kind + " " + writeId, failure);
      if (kind != WriteKind.INSERT_BESIDE_REWRITE
          && SCHEMA_CONFLICT.matcher(String.valueOf(failure.getMessage())).find()) {
        reportViolation(Promise.INDEX_BUILD, startTime, kind + " got " + failure.getMessage());
      }
      return;
    }
    History.Span span = createSpan(startTime);
    history.writes.add(
        isCommitSent
            ? new History.Write(
                writeId, span, History.Outcome.COMMITTED, readCounters(true).commitVersion())
            : new History.Write(writeId, span, History.Outcome.FAILED, History.UNKNOWN_VERSION));
  }

  /** Returns true for a lost connection and for 08007. After any other error nothing is stored. */
  private static boolean leavesOutcomeUnknown(SQLException failure) {
    SQLException cause =
        failure instanceof BatchUpdateException ? failure.getNextException() : failure;
    boolean isFromServer =
        cause instanceof PSQLException error && error.getServerErrorMessage() != null;
    return String.valueOf(failure.getSQLState()).matches(isFromServer ? "08007" : "08.*");
  }

  private void sendWrite(int writeId, WriteKind kind, long startTime) throws SQLException {
    isCommitSent = true;
    ExtendedWrite write = new ExtendedWrite(requireNonNull(connection), writeId);
    switch (kind) {
      case INSERT -> executeStatement(WorkloadSql.createInsert(writeId));
      case COPY ->
          copyText(
              requireNonNull(connection),
              "COPY history_entries (row_key, write_id, account_id, amount) FROM STDIN",
              WorkloadSql.createCopyData(writeId));
      case REPLICATED_INSERT ->
          executeStatement("INSERT INTO history_markers VALUES (" + writeId + ")");
      case CREATE_TABLE ->
          executeStatement(
              "CREATE TABLE history_created_" + writeId + " AS SELECT generate_series(1, 8)");
      case UPDATE ->
          executeStatement(
              "UPDATE history_counters SET update_count = update_count + 1 WHERE write_id = "
                  + writeId);
      case DELETE -> executeStatement("DELETE FROM history_tokens WHERE write_id = " + writeId);
      case APPEND -> executeStatement(WorkloadSql.createAppend(writeId, random));
      case TRANSFER, SAVEPOINT_TRANSFER, ROLLED_BACK_TRANSFER ->
          sendTransfer(writeId, kind, startTime);
      case PREPARED_RETURNING -> checkReportedCount(writeId, write.insertReturning(), startTime);
      case BATCH -> checkReportedCount(writeId, write.insertBatch(), startTime);
      case UNIQUE_UPSERT ->
          checkReportedCount(
              writeId,
              new ConstrainedWrite(write.connection(), writeId, random).upsertCodes(),
              startTime);
      case UNIQUE_CLAIM -> {
        isCommitSent = false;
        checkReportedCount(
            writeId,
            new ConstrainedWrite(write.connection(), writeId, random).claimSlot(),
            startTime);
        isCommitSent = true;
        executeStatement("COMMIT");
      }
      case PIPELINE -> checkReportedCount(writeId, write.sendPipeline(), startTime);
      case UPSERT -> checkReportedCount(writeId, write.upsertRegisters(random), startTime);
      case SAVEPOINT_COPY,
          INSERT_BESIDE_REWRITE,
          INSERT_BESIDE_MIGRATION,
          TABLE_MIGRATION,
          COLUMN_MIGRATION,
          CLIENT_MIGRATION -> {
        isCommitSent = false;
        checkReportedCount(
            writeId,
            switch (kind) {
              case SAVEPOINT_COPY -> write.copyAroundSavepoint();
              case INSERT_BESIDE_REWRITE -> write.insertBesideRewrite();
              default -> new LockedWrite(write.connection(), writeId).migrateAndInsert();
            },
            startTime);
        isCommitSent = true;
        executeStatement("COMMIT");
      }
      case UPSERT_BATCH,
          UPSERT_VALUES,
          UPDATE_BATCH,
          UPDATE_STATEMENTS,
          UPDATE_FROM,
          STAGED_MERGE,
          REPEATED_KEY_BATCH,
          KEY_CHANGE_BATCH,
          MERGE,
          REINSERT_BATCH -> {
        isCommitSent = false;
        KeyedWrite keyed = KeyedWrite.drawWrite(write.connection(), writeId, random);
        checkReportedCount(writeId, keyed.rowKeys().size(), keyed.changeRows(), startTime);
        isCommitSent = true;
        executeStatement("COMMIT");
      }
    }
  }

  private void checkReportedCount(int writeId, long reportedCount, long startTime) {
    checkReportedCount(
        writeId, WriteKind.fromWriteId(writeId).getTraceCount(), reportedCount, startTime);
  }

  private void checkReportedCount(
      int writeId, int expectedCount, long reportedCount, long startTime) {
    if (reportedCount != expectedCount) {
      reportViolation(
          Promise.TRANSACTION_ISOLATION,
          startTime,
          "%s %d expected its %d rows, got %d"
              .formatted(WriteKind.fromWriteId(writeId), writeId, expectedCount, reportedCount));
    }
  }

  static void copyText(Connection connection, String sql, String text) throws SQLException {
    try {
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(text));
    } catch (IOException failure) {
      throw new SQLException(failure.toString(), "08006", failure);
    }
  }

  private void sendTransfer(int writeId, WriteKind kind, long startTime) throws SQLException {
    isCommitSent = false;
    List<String> statements =
        new ArrayList<>(
            List.of(random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ"));
    if (kind == WriteKind.SAVEPOINT_TRANSFER) {
      statements.add("SAVEPOINT attempt");
      statements.addAll(WorkloadSql.createTransfer(writeId, random).subList(0, 2));
      statements.add("ROLLBACK TO attempt");
    }
    statements.addAll(WorkloadSql.createTransfer(writeId, random));
    for (String sql : statements) {
      executeStatement(sql);
    }
    String ownView =
        Sql.queryText(
            requireNonNull(connection),
            "SELECT count(*), (SELECT sum(balance) FROM history_accounts) FROM history_entries WHERE write_id = "
                + writeId);
    if (!ownView.equals("2|0;")) {
      reportViolation(
          Promise.TRANSACTION_ISOLATION,
          startTime,
          kind + " " + writeId + " expected its 2 entries and a sum of 0, got " + ownView);
    }
    isCommitSent = kind != WriteKind.ROLLED_BACK_TRANSFER;
    executeStatement(isCommitSent ? "COMMIT" : "ROLLBACK");
  }

  /** Returns the versions of the previous statement, or unknown ones if the node fails first. */
  private Counters readCounters(boolean isCommit) {
    long startTime = System.nanoTime();
    try (Statement statement = requireNonNull(connection).createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT snapshot_version, commit_version, round_trip_count, round_trip_bound * attempt_count FROM convoy.last_query")) {
      row.next();
      if (row.getLong(isCommit ? 2 : 1) == History.UNKNOWN_VERSION) {
        reportViolation(
            Promise.VERSION_VISIBILITY,
            startTime,
            "convoy.last_query has no version after a " + (isCommit ? "commit" : "read"));
      }
      if (!isCommit && row.getLong(3) > row.getLong(4)) {
        reportViolation(
            Promise.BOUNDED_ROUND_TRIPS,
            startTime,
            row.getLong(3) + " round trips exceed the bound of " + row.getLong(4));
      }
      return new Counters(row.getLong(1), row.getLong(2));
    } catch (SQLException failure) {
      recordFailure(startTime, "read of convoy.last_query", failure);
      return new Counters(History.UNKNOWN_VERSION, History.UNKNOWN_VERSION);
    }
  }

  /**
   * Reads the traces of the writes from {@code firstId} through {@code lastId}, and returns whether
   * that succeeded.
   */
  boolean executeRead(int firstId, int lastId) {
    long startTime = System.nanoTime();
    try {
      executeStatement(
          "SET convoy.subquery_strategy = " + STRATEGIES.get(random.nextInt(STRATEGIES.size())));
      boolean isRepeated = random.nextInt(10) == 0;
      if (isRepeated) {
        executeStatement("BEGIN ISOLATION LEVEL REPEATABLE READ");
      }
      History.Read read = readTraces(firstId, lastId, startTime);
      history.reads.add(read);
      if (isRepeated && connection != null) {
        History.Read repeated = readTraces(firstId, lastId, startTime);
        if (!repeated.traceCounts().equals(read.traceCounts())) {
          reportViolation(
              Promise.TRANSACTION_ISOLATION,
              startTime,
              "two reads of one transaction differ, at versions "
                  + read.snapshotVersion()
                  + " and "
                  + repeated.snapshotVersion());
        }
        if (connection != null) {
          executeStatement("COMMIT");
        }
      }
      return true;
    } catch (SQLException failure) {
      recordFailure(startTime, "read", failure);
      return false;
    }
  }

  /**
   * Reads the materialized view, which must hold one snapshot that is not older than {@code
   * refreshStartTime}, the start of its last confirmed refresh.
   */
  void readView(int lastId, long refreshStartTime) {
    long startTime = System.nanoTime();
    String query = "SELECT * FROM history_traces WHERE write_id <= " + lastId;
    try {
      history.reads.add(
          queryTraces(
              query,
              suite.getFirstWriteId(),
              lastId,
              refreshStartTime,
              () -> History.UNKNOWN_VERSION));
    } catch (SQLException failure) {
      recordFailure(startTime, "read of the materialized view", failure);
    }
  }

  private History.Read readTraces(int firstId, int lastId, long startTime) throws SQLException {
    boolean streamsRows = lastId - firstId + 1 < 1000 && random.nextInt(4) == 0;
    String query =
        switch (suite) {
          case BASIC -> WorkloadSql.createRead(firstId, lastId, streamsRows);
          case EXTENDED -> ExtendedSql.createRead(firstId, lastId);
          case CONSTRAINED -> ConstrainedWrite.createRead(firstId, lastId);
          case KEYED -> KeyedSql.createRead(firstId, lastId);
        };
    return queryTraces(
        query, firstId, lastId, startTime, () -> readCounters(false).snapshotVersion());
  }

  private History.Read queryTraces(
      String query, int firstId, int lastId, long startTime, LongSupplier snapshotVersion)
      throws SQLException {
    int[] traceCounts = new int[lastId - firstId + 1];
    List<List<Integer>> appendOrders = new ArrayList<>();
    int invariantCount = 0;
    try (Statement statement = requireNonNull(connection).createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        switch (rows.getInt(1)) {
          case WorkloadSql.APPEND_ROW ->
              appendOrders.add(
                  APPEND_ORDERS.intern(
                      Ints.asList(
                          Pattern.compile(" ")
                              .splitAsStream(rows.getString(3))
                              .filter(id -> !id.isEmpty())
                              .mapToInt(Integer::parseInt)
                              .toArray())));
          case WorkloadSql.INVARIANT_ROW -> {
            invariantCount++;
            if (!"0".equals(rows.getString(2))) {
              reportViolation(
                  Promise.CORRECT_ANSWER,
                  startTime,
                  rows.getString(3) + " is " + rows.getString(2));
            }
          }
          default -> traceCounts[rows.getInt(1) - firstId] += rows.getInt(2);
        }
      }
    }
    History.Span span = createSpan(startTime);
    if (suite != Suite.EXTENDED && invariantCount != INVARIANT_COUNT) {
      reportViolation(
          Promise.CORRECT_ANSWER,
          startTime,
          "a read returned " + invariantCount + " of its " + INVARIANT_COUNT + " aggregate rows");
    }
    appendOrders.stream()
        .flatMap(List::stream)
        .filter(id -> id >= firstId && id <= lastId)
        .forEach(id -> traceCounts[id - firstId]++);
    return new History.Read(
        span,
        snapshotVersion.getAsLong(),
        firstId,
        Arrays.stream(traceCounts).boxed().toList(),
        appendOrders);
  }

  /** Returns whether all {@code statements} succeeded. */
  boolean executeAll(String operation, List<String> statements) {
    return queryAll(operation, statements).isPresent();
  }

  /** Returns the results of the queries among {@code statements}, or nothing after an error. */
  Optional<List<String>> queryAll(String operation, List<String> statements) {
    long startTime = System.nanoTime();
    try {
      List<String> results = new ArrayList<>();
      for (String sql : statements) {
        if (sql.startsWith("SELECT") || sql.startsWith("EXPLAIN")) {
          results.add(Sql.queryText(requireNonNull(connection), sql));
        } else if (sql.startsWith("CREATE INDEX")) {
          createIndex(sql);
        } else {
          executeStatement(sql);
        }
      }
      return Optional.of(results);
    } catch (SQLException failure) {
      recordFailure(startTime, operation, failure);
      return Optional.empty();
    }
  }

  /** Throws the warning of a statement that succeeded before its index was ready. */
  private void createIndex(String sql) throws SQLException {
    try (Statement statement = requireNonNull(connection).createStatement()) {
      statement.execute(sql);
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        if (String.valueOf(warning.getMessage()).contains("continues in the background")) {
          throw warning;
        }
      }
    }
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The connection is already broken.
    } finally {
      connection = null;
    }
  }
}
