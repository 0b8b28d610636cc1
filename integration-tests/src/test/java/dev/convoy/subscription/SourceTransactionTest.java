package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open transactions on a source of version 18, whose pg_publication_tables locks each table. */
class SourceTransactionTest {
  private static TestCluster cluster;

  private ReferenceServer server;
  private SqlClient source;
  private SqlClient convoy;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(1, 2, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startSource() throws IOException, SQLException {
    server = SourceServer.start(18);
    source = new SqlClient(server.connect());
    convoy = new SqlClient(cluster.connect(1));
    source.execute("CREATE TABLE unpublished (id int)");
  }

  @AfterEach
  void stopSource() throws SQLException {
    if (server != null) {
      convoy.execute("DROP SUBSCRIPTION IF EXISTS feed");
      convoy.execute("DROP TABLE IF EXISTS notes, barrier, large_1, large_2, large_3, large_4");
      convoy.close();
      source.close();
      server.close();
    }
  }

  @Test
  void repeatsCopyIfColumnIsDroppedAfterSnapshot() throws Exception {
    source.execute(
        "CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 500)");
    createSubscription("TABLE prices");
    try (SqlClient first = beginWrite()) {
      convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION WITH (copy_all = true)");
      waitUntilBlocking(first);
      // A snapshot waits for two generations of running transactions, but not for the third.
      try (SqlClient second = beginWrite()) {
        first.execute("COMMIT");
        waitUntilBlocking(second);
        try (SqlClient migration = beginWrite();
            SqlClient last = beginWrite()) {
          migration.execute(
              "ALTER TABLE prices ADD dollars int; UPDATE prices SET dollars = cents / 100; ALTER TABLE prices DROP cents");
          second.execute("COMMIT");
          waitUntilBlocking(migration);
          migration.execute("COMMIT");
          waitUntilBlocking(last);
          assertThat(convoy.queryValue("SELECT cents FROM prices")).isEqualTo("500");
        }
      }
    }
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE prices");
  }

  @Test
  void advancesWhileIgnoredTableIsLocked() throws SQLException {
    source.execute("CREATE TABLE events (id int)");
    createSubscription("ALL TABLES");
    source.execute("CREATE TABLE staging (id int)");
    try (SqlClient loader = beginWrite()) {
      loader.execute("TRUNCATE staging");
      source.execute("CREATE TABLE unrelated (id int); INSERT INTO events VALUES (1)");
      SourceServer.assertSameRows(source, convoy, "feed", "TABLE events");
    }
  }

  @Test
  void returnsToStreamWhenSchemaChangesEnd() throws Exception {
    source.execute("CREATE TABLE readings (id int)");
    createSubscription("TABLE readings");
    try (SqlClient _ = beginWrite()) {
      // The DDL continues until the subscriber requests a snapshot.
      Stopwatch stopwatch = Stopwatch.createStarted();
      while (source
          .queryRows("SELECT 1 FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'")
          .isEmpty()) {
        assertThat(stopwatch.elapsed()).isLessThan(Duration.ofMinutes(1));
        source.execute(
            "ALTER TABLE readings ALTER id SET STATISTICS 10; INSERT INTO readings VALUES (1)");
        Thread.sleep(Duration.ofMillis(20));
      }
      SourceServer.assertSameRows(source, convoy, "feed", "SELECT count(*) FROM readings");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " WHERE (id > 0)"})
  void continuesCopyAfterChangedDefault(String rowFilter) throws Exception {
    source.execute("CREATE TABLE notes AS SELECT 1 AS id");
    createSubscription("TABLE notes" + rowFilter);
    try (SqlClient local = new SqlClient(cluster.connect(1))) {
      pauseCopy(local, "notes");
      source.execute("ALTER TABLE notes ALTER id SET DEFAULT 2");
      // A further copy would wait for this transaction.
      try (SqlClient _ = beginWrite()) {
        local.execute("COMMIT");
        SourceServer.assertSameRows(source, convoy, "feed", "TABLE notes");
      }
    }
  }

  @Test
  void repeatsCopyIfColumnsExchangeNames() throws Exception {
    source.execute("CREATE TABLE pairs AS SELECT 1 AS a, 2 AS b");
    createSubscription("TABLE pairs");
    try (SqlClient local = new SqlClient(cluster.connect(1))) {
      pauseCopy(local, "pairs");
      source.execute(
          "ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a; ALTER TABLE pairs RENAME c TO b");
      try (SqlClient writer = beginWrite()) {
        local.execute("COMMIT");
        waitUntilBlocking(writer);
        assertThat(convoy.queryValue("SELECT a FROM pairs")).isEqualTo("1");
      }
    }
    SourceServer.assertSameRows(source, convoy, "feed", "SELECT a, b FROM pairs");
  }

  /** The copy reads the table while the names are exchanged, and ends after they have returned. */
  @Test
  void repeatsCopyIfUnpublishedColumnsOfRowFilterExchangeNames() throws Exception {
    String swapSql =
        "ALTER TABLE flags RENAME a TO c; ALTER TABLE flags RENAME b TO a; ALTER TABLE flags RENAME c TO b";
    source.execute(
        """
        CREATE TABLE flags (id int, a bool, b bool); INSERT INTO flags VALUES (1, true, false), (2, false, true);
        CREATE TABLE barrier (id int PRIMARY KEY)
        """);
    createSubscription("TABLE flags (id) WHERE (a), barrier");
    revertChangeDuringCopy("flags", swapSql, swapSql);
    SourceServer.assertSameRows(source, convoy, "feed");
    assertThat(convoy.queryRows("TABLE flags")).containsExactly("1");
  }

  /** The copy reads the table while the object has another name, and ends after its return. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'other.target'::regclass | ALTER TABLE other.%s RENAME TO %s
          '{{other.target}, {NULL}}'::regclass[] | ALTER TABLE other.%s RENAME TO %s
          ARRAY[(1, ARRAY['other.target'::regclass])::holder] | ALTER TABLE other.%s RENAME TO %s
          'other.target[]'::regtype | ALTER TABLE other.%s RENAME TO %s
          'other.work(other.target)'::regprocedure | ALTER TABLE other.%s RENAME TO %s
          'target.counter'::regclass | ALTER SCHEMA %s RENAME TO %s
          'target.target'::regclass | ALTER SEQUENCE target.%s RENAME TO %s
          'target=r/convoy'::aclitem | ALTER ROLE %s RENAME TO %s
          """)
  void repeatsCopyIfReferencedObjectIsRenamed(String value, String renameFormat) throws Exception {
    source.execute(
        """
        CREATE SCHEMA other; CREATE TABLE other.target (); CREATE FUNCTION other.work(other.target) RETURNS int RETURN 1;
        CREATE SCHEMA target; CREATE SEQUENCE target.counter; CREATE SEQUENCE target.target; CREATE ROLE target;
        CREATE DOMAIN links AS regclass[]; CREATE TYPE holder AS (id int, "Links" links);
        CREATE TABLE notes AS SELECT %s AS link; CREATE TABLE barrier (link regclass PRIMARY KEY)
        """
            .formatted(value));
    createSubscription("TABLE notes, barrier");
    revertChangeDuringCopy(
        "notes",
        renameFormat.formatted("target", "renamed"),
        renameFormat.formatted("renamed", "target"));
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE notes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'target'::regrole | ALTER ROLE %s RENAME TO %s | 1
          '{target=r/convoy}'::aclitem[] | ALTER ROLE %s RENAME TO %s | 1
          'target.counter'::regclass | ALTER SCHEMA %s RENAME TO %s | 2
          'target.target'::regclass | ALTER SEQUENCE target.%s RENAME TO %s | 3
          """)
  void repeatsCopyIfRenameIsRevertedWithinRead(String value, String renameFormat, int readCount)
      throws Exception {
    source.execute(
        "CREATE SCHEMA target; CREATE SEQUENCE target.counter; CREATE SEQUENCE target.target; CREATE ROLE target");
    RevertedRenames renames = new RevertedRenames(server, cluster);
    renames.createSubscription(value);
    renames.renameDuringReads(renameFormat, readCount);
    SourceServer.assertSameRows(source, convoy, "feed", "SELECT link FROM notes");
  }

  @Test
  void continuesCopyIfReferencedObjectsKeepNames() throws Exception {
    source.execute(
        """
        CREATE TABLE target (id serial PRIMARY KEY); CREATE TABLE staging (); CREATE ROLE reader;
        CREATE TYPE holder AS (relation regclass, owner regrole);
        CREATE TABLE notes AS SELECT ARRAY[(v, 'reader')::holder] AS link FROM unnest('{target, target_pkey, target_id_seq}'::regclass[]) v
        """);
    createSubscription("TABLE notes");
    try (SqlClient local = new SqlClient(cluster.connect(1))) {
      pauseCopy(local, "notes");
      source.execute(
          """
          TRUNCATE target RESTART IDENTITY; GRANT SELECT ON target TO PUBLIC; DROP TABLE staging;
          GRANT USAGE ON SCHEMA public TO reader; ALTER ROLE reader CONNECTION LIMIT 1
          """);
      // Only a copy that is not repeated can pass this LSN while the writer is open.
      String lsn = convoy.queryValue("SELECT applied_lsn FROM convoy.subscriptions");
      try (SqlClient _ = beginWrite()) {
        local.execute("COMMIT");
        SourceServer.waitForState(convoy, "feed", "applied_lsn::text <> '" + lsn + "'");
      }
    }
  }

  /** REINDEX stops a connection at each of the other tables, as a long copy would. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesCopyAfterTruncate(boolean isLargest) throws Exception {
    List<String> tables = List.of("large_1", "large_2", "large_3", "large_4");
    for (String table : tables) {
      source.execute(
          "CREATE TABLE %s (id int PRIMARY KEY); INSERT INTO %1$s SELECT generate_series(1, 500)"
              .formatted(table));
    }
    String insertSql =
        "INSERT INTO notes SELECT generate_series(1, " + (isLargest ? 2000 : 1) + ")";
    source.execute("CREATE TABLE notes (id int);" + insertSql);
    createSubscription("TABLE " + String.join(", ", tables) + ", notes");
    try (SqlClient local = new SqlClient(cluster.connect(1));
        SqlClient barrier = new SqlClient(server.connect())) {
      pauseCopy(local, "notes");
      if (isLargest) {
        source.execute("TRUNCATE notes;" + insertSql);
        // This lock is granted when that copy has failed, and stops the next one.
        local.execute("COMMIT; BEGIN; LOCK TABLE notes");
        SourceServer.waitForLockRequest(convoy);
      }
      barrier.execute("BEGIN");
      for (String table : tables) {
        barrier.execute("REINDEX INDEX " + table + "_pkey");
      }
      local.execute("COMMIT");
      SourceServer.waitForRow(
          source, "SELECT 1 FROM pg_locks WHERE NOT granted HAVING count(*) = 4");
      source.execute("SET lock_timeout = '10s'; TRUNCATE notes; INSERT INTO notes VALUES (0)");
      // A further copy would wait for this transaction.
      try (SqlClient _ = beginWrite()) {
        barrier.execute("COMMIT");
        SourceServer.assertSameRows(source, convoy, "feed", "TABLE notes", "TABLE large_4");
      }
    }
  }

  /** REINDEX stops the copy at the other table, as a long copy would. */
  @Test
  void continuesCopyOfRoleNamesAfterTruncate() throws Exception {
    source.execute(
        """
        CREATE USER reader REPLICATION; CREATE TABLE notes AS SELECT 'reader'::regrole AS link;
        CREATE TABLE barrier (link regrole PRIMARY KEY); INSERT INTO barrier TABLE notes;
        GRANT pg_read_all_data TO reader; CREATE PUBLICATION feed FOR TABLE notes, barrier
        """);
    convoy.execute(
        SourceServer.formatCreate("feed", server).replace("user=convoy", "user=reader")
            + " WITH (text_columns = 'link')");
    SourceServer.assertSameRows(source, convoy, "feed");
    try (SqlClient local = new SqlClient(cluster.connect(1));
        SqlClient barrier = new SqlClient(server.connect())) {
      pauseCopy(local, "notes");
      barrier.execute("BEGIN; REINDEX INDEX barrier_pkey");
      local.execute("COMMIT");
      SourceServer.waitForState(convoy, "feed", "state = 'copying' AND copied_percent = 50");
      source.execute("SET lock_timeout = '10s'; TRUNCATE notes");
      // Only a copy that is not repeated can pass this LSN while the writer is open.
      String lsn = convoy.queryValue("SELECT applied_lsn FROM convoy.subscriptions");
      try (SqlClient _ = beginWrite()) {
        barrier.execute("COMMIT");
        SourceServer.waitForState(convoy, "feed", "applied_lsn::text <> '" + lsn + "'");
      }
    }
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE notes", "TABLE barrier");
  }

  /** The lock on barrier delays the failure, and the lock on notes delays the refresh's commit. */
  @Test
  void refreshesWhileSubscriberFailsAtDroppedTable() throws Exception {
    source.execute("CREATE TABLE barrier (id int); CREATE TABLE large_1 (id int)");
    convoy.execute("CREATE TABLE notes (id int)");
    createSubscription("ALL TABLES");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        SqlClient refresher = new SqlClient(cluster.connect(1));
        SqlClient subscriberLock = new SqlClient(cluster.connect(1));
        SqlClient refreshLock = new SqlClient(cluster.connect(1))) {
      subscriberLock.execute("BEGIN; LOCK TABLE barrier");
      refreshLock.execute("BEGIN; LOCK TABLE notes");
      source.execute("INSERT INTO barrier VALUES (1)");
      SourceServer.waitForLockRequest(convoy);
      source.execute("DROP TABLE large_1; CREATE TABLE notes (id int)");
      Future<?> refresh =
          executor.submit(() -> refresher.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION"));
      SourceServer.waitForRow(
          convoy, "SELECT 1 FROM pg_locks WHERE NOT granted HAVING count(*) = 2");
      subscriberLock.execute("COMMIT");
      SourceServer.waitForState(convoy, "feed", "state = 'failed'");
      refreshLock.execute("COMMIT");
      refresh.get();
    }
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE barrier", "TABLE notes");
  }

  /** REINDEX stops all four connections before the last partition. */
  @Test
  void repeatsCopyIfPartitionIsRenamed() throws Exception {
    source.execute("CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY LIST (id)");
    for (int id = 1; id <= 4; id++) {
      source.execute("CREATE TABLE part_%d PARTITION OF notes FOR VALUES IN (%1$d)".formatted(id));
    }
    source.execute("CREATE TABLE rest PARTITION OF notes DEFAULT; INSERT INTO notes VALUES (5)");
    createSubscription("TABLE notes");
    try (SqlClient local = new SqlClient(cluster.connect(1));
        SqlClient barrier = new SqlClient(server.connect())) {
      pauseCopy(local, "notes");
      barrier.execute("BEGIN");
      for (int id = 1; id <= 4; id++) {
        barrier.execute("REINDEX INDEX part_" + id + "_pkey");
      }
      local.execute("COMMIT");
      SourceServer.waitForRow(
          source, "SELECT 1 FROM pg_locks WHERE NOT granted HAVING count(*) = 4");
      source.execute("ALTER TABLE rest RENAME TO renamed");
    }
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE notes");
  }

  @Test
  void followsPartitionsIfEachLockScanOverlapsCommit() throws Exception {
    source.execute(
        "CREATE TABLE notes (id int) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF notes DEFAULT");
    createSubscription("TABLE notes");
    SourceServer.commitDuringLockScans(source);
    // A snapshot would wait for this transaction.
    try (SqlClient _ = beginWrite()) {
      for (int id = 0; id < 3; id++) {
        source.execute("INSERT INTO notes VALUES (" + id + ")");
        SourceServer.assertSameRows(source, convoy, "feed", "TABLE notes");
      }
    }
  }

  @Test
  void followsTableWithoutPartitions() throws SQLException {
    source.execute(
        """
        CREATE TABLE parts (id int) PARTITION BY LIST (id);
        CREATE TABLE old_part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (1)
        """);
    createSubscription("TABLE parts");
    source.execute("DROP TABLE old_part");
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE parts");
    source.execute(
        "CREATE TABLE new_part PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (2)");
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE parts");
  }

  /** The copy reads {@code table} between both statements, and ends after the second. */
  private void revertChangeDuringCopy(String table, String changeSql, String revertSql)
      throws Exception {
    try (SqlClient local = new SqlClient(cluster.connect(1));
        SqlClient barrier = new SqlClient(server.connect())) {
      pauseCopy(local, table);
      source.execute(changeSql);
      barrier.execute("BEGIN; REINDEX INDEX barrier_pkey");
      local.execute("COMMIT");
      SourceServer.waitForState(
          convoy,
          "feed",
          "(copied_row_count = 1 AND copied_percent = 50 OR last_error IS NOT NULL)");
      source.execute(revertSql);
    }
  }

  /** Starts a copy, which has its snapshot and then waits until {@code local} commits. */
  private void pauseCopy(SqlClient local, String table) throws SQLException {
    try (SqlClient writer = beginWrite()) {
      convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION WITH (copy_all = true)");
      waitUntilBlocking(writer);
      local.execute("BEGIN; LOCK TABLE " + table);
    }
    SourceServer.waitForLockRequest(convoy);
  }

  private void createSubscription(String tables) throws SQLException {
    source.execute("CREATE PUBLICATION feed FOR " + tables);
    convoy.execute(SourceServer.formatCreate("feed", server) + " WITH (text_columns = 'link')");
    SourceServer.assertSameRows(source, convoy, "feed");
  }

  private SqlClient beginWrite() throws SQLException {
    SqlClient client = new SqlClient(server.connect());
    client.execute("BEGIN; INSERT INTO unpublished VALUES (1)");
    return client;
  }

  private static void waitUntilBlocking(SqlClient client) throws SQLException {
    SourceServer.waitForRow(
        client,
        "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))");
  }
}
