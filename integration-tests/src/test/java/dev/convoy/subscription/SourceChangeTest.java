package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Changes that the source's stream describes incompletely. Each test has a schema of its own. */
class SourceChangeTest {
  private static final String PARTITIONS_WITH_KEYS =
      """
      CREATE TABLE t (id int NOT NULL, region int, note text) PARTITION BY LIST (region);
      CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (1);
      CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (2);
      """;
  private static final String VIA_ROOT =
      "ALTER PUBLICATION $name SET (publish_via_partition_root);";
  private static final String ONE_PARTITION =
      """
      CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
      CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t SELECT generate_series(1, 4), 0;
      """;
  private static final String ENUM_TABLE =
      "CREATE TYPE e AS ENUM ('a', 'b', 'c'); CREATE TABLE t AS SELECT 'b'::e AS v, '{c}'::e[] AS w;";
  private static final String SWAP_DOMAINS =
      "ALTER DOMAIN public.$name_a RENAME TO x; ALTER DOMAIN public.$name_b RENAME TO $name_a; ALTER DOMAIN public.x RENAME TO $name_b;";
  private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();
  private static TestCluster cluster;
  private static ReferenceServer server;

  private final String name = "feed" + SCHEMA_COUNT.incrementAndGet();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private SqlClient source;
  private SqlClient convoy;

  /** {@code $name} stands for the schema and the publication. */
  record Change(String description, String setupSql, String changeSql, String query) {
    @Override
    public String toString() {
      return description;
    }
  }

  @BeforeAll
  static void startServers() throws IOException {
    cluster = new TestCluster(1, 2, "--replicas", "1");
    server = SourceServer.start(15);
  }

  @AfterAll
  static void stopServers() {
    cluster.close();
    server.close();
  }

  @BeforeEach
  void createSchema() throws SQLException {
    source = openSource();
    convoy = openConvoy();
    changeSource("CREATE SCHEMA $name; CREATE PUBLICATION $name FOR TABLES IN SCHEMA $name");
  }

  @AfterEach
  void dropSubscription() throws SQLException {
    setStandbyNames("");
    convoy.execute("DROP SUBSCRIPTION IF EXISTS " + name);
    source.close();
    convoy.close();
    executor.shutdownNow();
  }

  static List<Change> listChanges() {
    String sharedIds =
        "INSERT INTO t SELECT i, r FROM generate_series(1, 4) i, generate_series(1, 2) r";
    return List.of(
        new Change(
            "stored rows share an identity",
            PARTITIONS_WITH_KEYS + sharedIds,
            "UPDATE t SET note = 'x' WHERE id = region; DELETE FROM t WHERE id = region + 2",
            "TABLE t"),
        new Change(
            "new rows share an identity",
            PARTITIONS_WITH_KEYS,
            sharedIds + "; DELETE FROM t WHERE id = 1 AND region = 2",
            "TABLE t"),
        new Change("inserts share an identity", PARTITIONS_WITH_KEYS, sharedIds, "TABLE t"),
        new Change(
            "a new row has a stored row's identity",
            PARTITIONS_WITH_KEYS + "INSERT INTO t VALUES (1, 1)",
            "INSERT INTO t VALUES (1, 2); DELETE FROM t1",
            "TABLE t"),
        new Change(
            "the root has no identity",
            VIA_ROOT + PARTITIONS_WITH_KEYS + "INSERT INTO t VALUES (1, 1), (2, 2)",
            "UPDATE t SET note = 'x'; DELETE FROM t2",
            "TABLE t"),
        new Change(
            "a part of the key is generated",
            "CREATE TABLE t (a int, b int, g int GENERATED ALWAYS AS (b) STORED, PRIMARY KEY (a, g)); INSERT INTO t SELECT 1, generate_series(1, 9)",
            "DELETE FROM t WHERE b IN (4, 7)",
            "SELECT a, b FROM t"),
        new Change(
            "the whole key is generated",
            "CREATE TABLE t (b int, g int GENERATED ALWAYS AS (b) STORED PRIMARY KEY); INSERT INTO t VALUES (1), (2)",
            "UPDATE t SET b = 3 WHERE b = 2",
            "SELECT b FROM t"),
        new Change(
            "the key is dropped and added again",
            "CREATE TABLE t (id int PRIMARY KEY, n int); ALTER TABLE t REPLICA IDENTITY FULL",
            "ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t VALUES (1, 1), (1, 2); DELETE FROM t WHERE n = 2; ALTER TABLE t ADD PRIMARY KEY (id)",
            "TABLE t"),
        new Change(
            "a replaced column is renamed",
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)",
            "ALTER TABLE t DROP n, ADD n int; UPDATE t SET n = 2; ALTER TABLE t RENAME n TO m",
            "TABLE t"),
        new Change(
            "a new partition is truncated",
            VIA_ROOT + ONE_PARTITION,
            "CREATE TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (11); TRUNCATE high",
            "TABLE t"),
        new Change(
            "the schema is renamed",
            "CREATE TABLE t AS SELECT 1 AS id",
            "ALTER SCHEMA $name RENAME TO $name_new",
            "TABLE $name_new.t"),
        new Change(
            "tables with keys exchange their schemas",
            "CREATE SCHEMA $name_b; CREATE TABLE t (a int PRIMARY KEY); CREATE TABLE $name_b.t (b int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER PUBLICATION $name SET TABLE t, $name_b.t",
            "ALTER TABLE t SET SCHEMA public; ALTER TABLE $name_b.t SET SCHEMA $name; ALTER TABLE public.t SET SCHEMA $name_b",
            "SELECT a FROM $name_b.t"),
        new Change(
            "a column gets a collation",
            "CREATE TABLE t AS SELECT 'é'::text AS v",
            "ALTER TABLE t ALTER v TYPE text COLLATE \"C.utf8\"",
            "SELECT upper(v) FROM t"),
        new Change(
            "columns get narrower types",
            "CREATE TABLE t (id bigint PRIMARY KEY, n bigint, s text, v box); INSERT INTO t VALUES (1, 3, '10'), (2, 4, '9')",
            "ALTER TABLE t ALTER id TYPE int, ALTER n TYPE smallint, ALTER s TYPE int USING s::int, ALTER v TYPE int USING n",
            "SELECT sum(id) / count(*), sum(n) / count(*), max(s), sum(v) FROM t"),
        new Change(
            "an enum is replaced",
            ENUM_TABLE,
            "ALTER TYPE e RENAME TO old; CREATE TYPE e AS ENUM ('c', 'b'); ALTER TABLE t ALTER v TYPE e USING v::text::e, ALTER w TYPE e[] USING w::text::e[]",
            "SELECT v, w, enum_range(v), enum_range(NULL::e) FROM t"),
        new Change(
            "an enum is renamed",
            ENUM_TABLE,
            "ALTER TYPE e RENAME TO f",
            "SELECT * FROM t WHERE v = 'b'::f"),
        new Change(
            "a composite type gets a field",
            "CREATE TYPE pair AS (x int); CREATE TABLE t AS SELECT '(1)'::pair AS v",
            "ALTER TYPE pair ADD ATTRIBUTE y int",
            "TABLE t"),
        new Change(
            "a new column has a box as its default",
            "CREATE TABLE t AS SELECT 1 AS id",
            "ALTER TABLE t ADD v box DEFAULT '(1,1),(0,0)', ADD w text[] DEFAULT '{\"a,b\",NULL}', ADD x text DEFAULT ''",
            "TABLE t"),
        new Change(
            "a referenced table is created and dropped",
            "CREATE TABLE t (v regclass)",
            "CREATE TABLE public.$name (id int); INSERT INTO t VALUES ('public.$name'); DROP TABLE public.$name",
            "TABLE t"),
        new Change(
            "referenced types exchange their names twice",
            "CREATE TABLE t (v regtype[]); CREATE DOMAIN public.$name_a int; CREATE DOMAIN public.$name_b int",
            SWAP_DOMAINS + "INSERT INTO t VALUES ('{int, public.$name_a}');" + SWAP_DOMAINS,
            "TABLE t"),
        new Change(
            "a referenced role is created and dropped",
            "CREATE TYPE pair AS (x int, y regrole); CREATE TABLE t (v pair)",
            "CREATE ROLE $name; INSERT INTO t VALUES ('(1,$name)'); DROP ROLE $name",
            "TABLE t"),
        new Change(
            "xml becomes text",
            "CREATE TABLE t AS SELECT '<?xml version=\"1.0\"?><a/>'::xml AS v",
            "ALTER TABLE t ALTER v TYPE text",
            "TABLE t"));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void followsChange(Change change) throws SQLException {
    changeSource(change.setupSql());
    createSubscription(" WITH (text_columns = 'v')");
    changeSource(change.changeSql());
    assertSameRows(change.query().replace("$name", name));
  }

  @Test
  void copiesAfterChangedFilterOfPartition() throws SQLException {
    changeSource(ONE_PARTITION + "ALTER PUBLICATION $name SET TABLE t, low WHERE (id > 3)");
    createSubscription("");
    changeSource("ALTER PUBLICATION $name SET TABLE t, low WHERE (id < 2)");
    assertSameRows();
    assertThat(convoy.queryRows("SELECT id FROM t")).containsExactly("1");
  }

  @Test
  void copiesOnlyRowsOfPublicationThatStreamUses() throws SQLException {
    changeSource(
        ONE_PARTITION
            + "CREATE PUBLICATION $name_root FOR TABLE t WHERE (id > 3) WITH (publish_via_partition_root)");
    createSubscription(", " + name + "_root");
    changeSource("UPDATE t SET n = 1");
    assertSameRows();
    assertThat(convoy.queryRows("TABLE t")).containsExactly("4|1");
  }

  @Test
  void keepsColumnListBesideEmptyPartitionedTable() throws SQLException {
    changeSource(
        ONE_PARTITION
            + "CREATE TABLE high PARTITION OF t DEFAULT PARTITION BY LIST (id); ALTER PUBLICATION $name SET TABLE t, low (id)");
    createSubscription("");
    changeSource("INSERT INTO t VALUES (5, 5)");
    assertSameRows();
    assertThat(convoy.queryRows("TABLE t ORDER BY id")).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void refusesPartitionsWithDifferentColumnLists() throws Exception {
    changeSource(
        ONE_PARTITION
            + "CREATE TABLE high PARTITION OF t DEFAULT; ALTER PUBLICATION $name SET TABLE t, low (id)");
    assertThat(convoy.assertFails("0A000", SourceServer.formatCreate(name, server)))
        .contains("column list");
    changeSource("DROP TABLE high");
    createSubscription("");
    changeSource("CREATE TABLE high PARTITION OF t DEFAULT");
    SourceServer.waitForState(convoy, name, "state = 'failed' AND last_error LIKE '%column list%'");
    changeSource("ALTER PUBLICATION $name ADD TABLE high (id); INSERT INTO t VALUES (11, 5)");
    convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
    assertSameRows();
    assertThat(convoy.queryRows("TABLE t ORDER BY id")).containsExactly("1", "2", "3", "4", "11");
  }

  @Test
  void ignoresTablesWithoutPartitionsThatItCannotStore() throws SQLException {
    changeSource(
        """
        CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE own (id int) PARTITION BY LIST (id);
        CREATE TYPE e AS ENUM ('a'); CREATE TABLE shapes (v e, area box) PARTITION BY LIST (v)
        """);
    convoy.execute("CREATE SCHEMA " + name + "; CREATE TABLE own AS SELECT 7 AS id");
    createSubscription("");
    convoy.execute("ALTER SUBSCRIPTION " + name + " REFRESH PUBLICATION");
    changeSource("CREATE TABLE low PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)");
    assertSameRows("TABLE t");
    assertThat(convoy.queryRows("SELECT unnest(ignored_tables) FROM convoy.subscriptions"))
        .containsExactlyInAnyOrder(name + ".own", name + ".shapes");
    assertThat(convoy.queryRows("TABLE own")).containsExactly("7");
    convoy.assertFails("42704", "SELECT NULL::e");
  }

  /** Local locks stop the subscriber in the first transaction, and then in the second. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesChildThatWasAttachedAndDropped(boolean isPartition) throws Exception {
    // Otherwise the statistics would reveal the drop some seconds later.
    changeSource("SET track_counts = off");
    changeSource(
        (isPartition
                ? "CREATE TABLE t (id int) PARTITION BY LIST (id);"
                : "CREATE TABLE t (id int);")
            + "CREATE TABLE spare AS SELECT 2 AS id; CREATE TABLE total AS SELECT 0 AS n; CREATE TABLE barrier (id int);"
            + "ALTER PUBLICATION $name SET TABLE t, total, barrier");
    createSubscription("");
    changeSource("INSERT INTO barrier VALUES (1)");
    assertSameRows();
    String slotSql = "SELECT 1 FROM pg_replication_slots WHERE slot_name = '" + name + "' AND ";
    SourceServer.waitForRow(
        source,
        slotSql
            + "confirmed_flush_lsn >= '"
            + source.queryValue("SELECT pg_current_wal_lsn()")
            + "'");
    convoy.execute("ALTER SUBSCRIPTION " + name + " DISABLE");
    SourceServer.waitForRow(source, slotSql + "NOT active");
    changeSource(
        (isPartition
                ? "ALTER TABLE t ATTACH PARTITION spare FOR VALUES IN (2);"
                : "ALTER TABLE spare INHERIT t;")
            + "TRUNCATE total; INSERT INTO total VALUES (1)");
    changeSource(
        "DROP TABLE spare; TRUNCATE total; INSERT INTO total VALUES (0); INSERT INTO barrier VALUES (2)");
    try (SqlClient first = openConvoy();
        SqlClient second = openConvoy()) {
      first.execute("BEGIN; LOCK TABLE total");
      second.execute("BEGIN; LOCK TABLE barrier");
      convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
      SourceServer.waitForLockRequest(convoy);
      // Exceeds the duration after which the subscriber commits.
      Thread.sleep(Duration.ofSeconds(1));
      first.execute("COMMIT");
      SourceServer.waitForRow(
          convoy, "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'barrier'::regclass");
      assertThat(convoy.queryRows("SELECT n, (SELECT count(*) FROM t) FROM total"))
          .containsExactly("0|0");
    }
    assertSameRows("TABLE t", "TABLE total", "TABLE barrier");
  }

  /** Local locks delay the first transaction of a backlog, and stop the second. */
  @Test
  void keepsErrorUntilBacklogCommits() throws Exception {
    changeSource("CREATE TABLE t (v text); CREATE TABLE barrier (id int)");
    createSubscription("");
    try (SqlClient first = openConvoy();
        SqlClient second = openConvoy()) {
      first.execute("BEGIN; LOCK TABLE t");
      second.execute("BEGIN; LOCK TABLE barrier");
      changeSource("TRUNCATE t");
      SourceServer.waitForLockRequest(convoy);
      changeSource("ALTER TABLE barrier ADD n int; INSERT INTO barrier VALUES (1)");
      changeSource(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = '$name'");
      // This lock is granted when that attempt has failed.
      first.execute("COMMIT; BEGIN; LOCK TABLE t");
      SourceServer.waitForLockRequest(convoy);
      // Exceeds the duration of a batch.
      Thread.sleep(Duration.ofMillis(500));
      first.execute("COMMIT");
      SourceServer.waitForRow(
          convoy, "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'barrier'::regclass");
      assertThat(convoy.queryValue("SELECT count(last_error) FROM convoy.subscriptions"))
          .isEqualTo("1");
    }
    assertSameRows("TABLE barrier");
    SourceServer.waitForState(convoy, name, "last_error IS NULL");
  }

  @Test
  void copiesAttachedPartitionAfterRolledBackDrop() throws SQLException {
    changeSource(ONE_PARTITION + "ALTER PUBLICATION $name SET TABLE t");
    createSubscription("");
    convoy.execute("ALTER SUBSCRIPTION " + name + " DISABLE");
    SourceServer.waitForRow(
        source,
        "SELECT 1 FROM pg_replication_slots WHERE slot_name = '" + name + "' AND NOT active");
    changeSource(
        "CREATE TABLE high (LIKE t); INSERT INTO high VALUES (11); ALTER TABLE t ATTACH PARTITION high DEFAULT");
    changeSource("BEGIN; DROP TABLE high; ROLLBACK");
    convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
    assertSameRows("TABLE t");
  }

  @Test
  void followsDropOfReferencedTemporaryTable() throws Exception {
    changeSource("CREATE TABLE t (v regclass)");
    createSubscription(" WITH (text_columns = 'v')");
    changeSource("CREATE TEMPORARY TABLE scratch (id int); INSERT INTO t VALUES ('scratch')");
    SourceServer.waitForRow(convoy, "SELECT 1 FROM t WHERE v LIKE 'pg_temp%.scratch'");
    try (SqlClient writer = openSource()) {
      // A further copy would wait for this transaction.
      writer.execute("BEGIN; SELECT pg_current_xact_id()");
      assertSameRows();
    }
    changeSource("DROP TABLE scratch");
    assertSameRows("TABLE t");
  }

  @Test
  void streamsNamesOfOlderObjects() throws SQLException {
    changeSource("CREATE TABLE t (v regconfig, w regtype[], x regrole)");
    createSubscription(" WITH (text_columns = '*')");
    try (SqlClient writer = openSource()) {
      // A copy would wait for this transaction.
      writer.execute("BEGIN; SELECT pg_current_xact_id()");
      changeSource("INSERT INTO t VALUES ('english', '{int[], NULL, 0, 99999999}', NULL)");
      assertSameRows("TABLE t");
    }
  }

  @Test
  void truncatesTableThatClientRenames() throws Exception {
    changeSource("CREATE TABLE t AS SELECT 1 AS id");
    createSubscription("");
    convoy.execute("CREATE TABLE own AS SELECT 7 AS id");
    try (SqlClient client = openConvoy()) {
      client.execute("BEGIN; ALTER TABLE t RENAME TO raw; ALTER TABLE own RENAME TO t");
      changeSource("TRUNCATE t; INSERT INTO t VALUES (2)");
      SourceServer.waitForLockRequest(convoy);
      client.execute("COMMIT");
    }
    assertSameRows();
    assertThat(convoy.queryRows("SELECT * FROM t, raw")).containsExactly("7|2");
  }

  @Test
  void keepsLabelsOfOtherTablesAndCallsNoOverload() throws SQLException {
    changeSource(ENUM_TABLE);
    createSubscription("");
    convoy.execute("CREATE TABLE own AS SELECT v FROM t");
    convoy.execute(
        "CREATE FUNCTION public.enum_range(%s.e) RETURNS text[] LANGUAGE sql AS 'SELECT NULL::text[]'"
            .formatted(name));
    changeSource("ALTER TYPE e ADD VALUE 'd'");
    assertSameRows("TABLE t");
    changeSource("ALTER TYPE e RENAME VALUE 'b' TO 'x'");
    assertSameRows("TABLE t");
    assertThat(convoy.queryRows("TABLE own")).containsExactly("b");
  }

  @Test
  void followsEnumToEarlierName() throws SQLException {
    changeSource(ENUM_TABLE);
    createSubscription("");
    for (String names : List.of("e RENAME TO f", "f RENAME TO e", "e RENAME TO f")) {
      changeSource("ALTER TYPE " + names);
      assertSameRows("SELECT pg_typeof(v) FROM t");
    }
  }

  @Test
  void keepsWiderLocalType() throws SQLException {
    changeSource("CREATE TABLE t AS SELECT 1 AS n");
    convoy.execute("CREATE SCHEMA " + name + "; CREATE TABLE t (n bigint)");
    createSubscription("");
    changeSource("ALTER TABLE t ALTER n TYPE smallint");
    assertSameRows("TABLE t");
    assertThat(convoy.queryValue("SELECT pg_typeof(n) FROM t")).isEqualTo("bigint");
  }

  @Test
  void keepsWiderStringTypeOfViewColumn() throws SQLException {
    changeSource("CREATE TABLE t AS SELECT 'a'::text AS v, 'b'::varchar(9) AS w");
    createSubscription("");
    convoy.execute("CREATE VIEW report AS TABLE t");
    for (String change :
        List.of("v TYPE varchar", "v TYPE varchar(50)", "v TYPE text", "w TYPE varchar(5)")) {
      changeSource("ALTER TABLE t ALTER " + change + "; INSERT INTO t VALUES ('c', 'd')");
      assertSameRows("TABLE t");
    }
    assertThat(convoy.queryRows("TABLE report")).hasSize(5);
  }

  @Test
  void renamesLabelBesideTemporaryCopy() throws SQLException {
    changeSource(ENUM_TABLE);
    createSubscription("");
    convoy.execute("CREATE INDEX ON t (v) WHERE v <> 'a'");
    convoy.execute("CREATE TEMPORARY TABLE scratch AS TABLE t");
    changeSource("ALTER TYPE e RENAME VALUE 'b' TO 'x'");
    assertSameRows("TABLE t", "SELECT v FROM t WHERE v = 'x' AND v <> 'a'");
  }

  @Test
  void renamesColumnsOfPartialIndex() throws SQLException {
    changeSource(
        "CREATE TABLE t AS SELECT id, id % 2 AS a, id % 3 AS b FROM generate_series(1, 6) id");
    createSubscription("");
    convoy.execute("CREATE INDEX " + name + "_even ON t (id) WHERE t.a = 0 AND id::text <> 'a'");
    changeSource("ALTER TABLE t RENAME a TO parity; INSERT INTO t VALUES (7, 1, 0), (8, 0, 1)");
    assertSameRows("SELECT id, parity FROM t");
    changeSource(
        "ALTER TABLE t RENAME parity TO c; ALTER TABLE t RENAME b TO parity; ALTER TABLE t RENAME c TO b; INSERT INTO t VALUES (10, 0, 1)");
    assertSameRows("SELECT id, b, parity FROM t");
    assertThat(convoy.queryRows("SELECT id FROM convoy_index." + name + "_even ORDER BY id"))
        .containsExactly("2", "4", "6", "8", "10");
  }

  @Test
  void extendsReplacedEnumThatViewReads() throws SQLException {
    changeSource(ENUM_TABLE);
    createSubscription("");
    convoy.execute("CREATE VIEW report AS SELECT v, w FROM t WHERE v > 'a'");
    changeSource(
        """
        CREATE TYPE next AS ENUM ('a', 'new', 'b', 'c');
        ALTER TABLE t ALTER v TYPE next USING v::text::next, ALTER w TYPE next[] USING w::text::next[];
        DROP TYPE e; ALTER TYPE next RENAME TO e; INSERT INTO t VALUES ('new')
        """);
    assertSameRows("SELECT v, w, enum_range(v), enum_range(NULL::e) FROM t");
    assertThat(convoy.queryRows("SELECT v FROM report ORDER BY v")).containsExactly("new", "b");
    changeSource(
        "ALTER TYPE e RENAME TO old; CREATE TYPE e AS ENUM ('a', 'new', 'b', 'c', 'd'); ALTER TABLE t ADD x e DEFAULT 'd'");
    assertSameRows("SELECT v, x, enum_range(v), enum_range(x) FROM t");
  }

  @Test
  void combinesTruncatesOfBacklog() throws SQLException {
    changeSource(ONE_PARTITION + "CREATE TABLE rates (id int, note text)");
    createSubscription("");
    convoy.execute("CREATE INDEX ON rates (id); CREATE INDEX ON rates (note)");
    convoy.execute("ALTER SUBSCRIPTION " + name + " DISABLE");
    changeSource(
        "DO 'BEGIN FOR n IN 1..3000 LOOP TRUNCATE rates; INSERT INTO rates VALUES (n); END LOOP; END'");
    String lsnSql = "SELECT applied_lsn FROM convoy.subscriptions WHERE name = '" + name + "'";
    String startLsn = convoy.queryValue(lsnSql);
    convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
    // After each change of the catalog, the subscriber's transaction repeats its own schema
    // changes.
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(40).toNanos();
    while (convoy.queryValue(lsnSql).equals(startLsn)) {
      assertThat(System.nanoTime()).isLessThan(deadlineNanos);
      convoy.execute("CREATE SEQUENCE unrelated");
      convoy.execute("DROP SEQUENCE unrelated");
    }
    assertSameRows("TABLE rates");
  }

  @Test
  void renamesTableOfPartialIndex() throws SQLException {
    changeSource("CREATE TABLE t AS SELECT id, 't' AS kind FROM generate_series(1, 2) id");
    createSubscription("");
    convoy.execute("CREATE INDEX " + name + "_even ON t (id) WHERE t.id % 2 = 0 AND kind = 't'");
    changeSource("ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (3, 't'), (4, 't'), (6, 'u')");
    assertSameRows("TABLE u");
    assertThat(convoy.queryRows("SELECT id FROM convoy_index." + name + "_even ORDER BY id"))
        .containsExactly("2", "4");
  }

  @Test
  void copiesIfLocalEnumHasFormerNameOfNewLabel() throws SQLException {
    changeSource(ENUM_TABLE);
    convoy.execute("CREATE SCHEMA " + name + "; CREATE TYPE e AS ENUM ('a', 'b', 'c', 'lost')");
    createSubscription("");
    convoy.execute("ALTER SUBSCRIPTION " + name + " DISABLE");
    changeSource("ALTER TYPE e ADD VALUE 'lost'");
    changeSource("INSERT INTO t VALUES ('lost')");
    changeSource("ALTER TYPE e RENAME VALUE 'lost' TO 'missing'");
    convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
    assertSameRows("TABLE t");
  }

  @Test
  void acceptsUniqueKeyButNoOtherRewrite() throws SQLException {
    changeSource(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)");
    createSubscription("");
    convoy.execute("CREATE UNIQUE INDEX ON t (a)");
    convoy.assertFails("23505", "ALTER TABLE t ADD UNIQUE (b)");
    for (String change :
        List.of("ALTER b TYPE int USING a", "DROP b, ADD b int", "DROP CONSTRAINT t_pkey")) {
      convoy.assertFails("55000", "ALTER TABLE t ADD UNIQUE (a, id), " + change);
    }
    changeSource("UPDATE t SET a = 3 - a");
    assertSameRows("TABLE t", "SELECT id FROM t WHERE a = 1");
  }

  @Test
  void advancesDuringContinuousChanges() throws Exception {
    changeSource("CREATE TABLE t (id int, n int)");
    createSubscription("");
    try (var _ = repeatInBackground("ALTER TABLE t ALTER n SET STATISTICS 10")) {
      for (int index = 0; index < 2; index++) {
        changeSource(
            "ALTER TABLE t ADD c%s int DEFAULT 1; INSERT INTO t VALUES (1)".formatted(index));
        assertSameRows("TABLE t");
      }
    }
  }

  @Test
  void commitsCopyWithColumnOfOtherTable() throws Exception {
    changeSource("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u AS SELECT 1 AS id");
    createSubscription("");
    try (var _ = repeatInBackground("SELECT pg_logical_emit_message(true, 'other', '')")) {
      for (int index = 0; index < 3; index++) {
        changeSource(
            "ALTER TABLE u ADD c%s int; ALTER TABLE t ALTER n TYPE int USING n + 1"
                .formatted(index));
        assertSameRows("SELECT * FROM t, u");
      }
    }
  }

  /**
   * Each table has less than a segment's bytes, and all together exceed a shard's 64 MB of heap.
   */
  @Test
  void writesManySmallTablesInOneCommit() throws SQLException {
    List<String> tables = IntStream.range(0, 150).mapToObj(index -> "t" + index).toList();
    convoy.execute("CREATE SCHEMA " + name);
    for (String table : tables) {
      String createSql = "CREATE TABLE " + table + " (id int PRIMARY KEY, v text)";
      convoy.execute(createSql + " WITH (distribution = 'replicated')");
      changeSource(
          createSql
              + "; INSERT INTO "
              + table
              + " SELECT id, repeat(md5(id::text), 700) FROM generate_series(1, 11) id");
    }
    createSubscription("");
    String query =
        tables.stream()
            .map(table -> "SELECT id, md5(v) FROM " + table)
            .collect(Collectors.joining(" UNION ALL "));
    assertSameRows(query);
    changeSource(
        tables.stream()
            .map(table -> "UPDATE " + table + " SET v = upper(v)")
            .collect(Collectors.joining("; ")));
    assertSameRows(query);
  }

  @Test
  void copiesByteOrderMarkAndEmptyText() throws SQLException {
    changeSource(
        "CREATE TABLE t (v text); INSERT INTO t VALUES (chr(65279) || 'a'), (''); CREATE TABLE u (v text)");
    createSubscription("");
    assertSameRows("TABLE t", "TABLE u");
  }

  @Test
  void followsRenameOfReferencedObject() throws SQLException {
    changeSource(
        "CREATE TABLE public.$name (id int); CREATE ROLE $name; CREATE TABLE t AS SELECT 'public.$name'::regclass AS v; CREATE TABLE u AS SELECT '{$name}'::regrole[] AS v");
    createSubscription(" WITH (text_columns = 'v')");
    changeSource("ALTER TABLE public.$name RENAME TO $name_new");
    assertSameRows();
    assertThat(convoy.queryValue("TABLE t")).isEqualTo("public." + name + "_new");
    changeSource("ALTER ROLE $name RENAME TO $name_new");
    assertSameRows("TABLE u");
  }

  /** The local lock stops the copy between its snapshot and its first row. */
  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE public.$name RENAME TO $name_new", "DROP TABLE public.$name"})
  void copiesNameThatObjectHasInSnapshot(String sql) throws SQLException {
    changeSource(
        "CREATE TABLE public.$name (); CREATE TABLE t AS SELECT 'public.$name'::regclass AS v, 0 AS n");
    convoy.execute(
        SourceServer.formatCreate(name, server) + " WITH (text_columns = 'v', enabled = false)");
    try (SqlClient lockHolder = openConvoy()) {
      lockHolder.execute("BEGIN; LOCK TABLE t");
      convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
      SourceServer.waitForLockRequest(convoy);
      changeSource(sql + "; INSERT INTO t VALUES (NULL, 1)");
      // This lock is granted when the transaction of that copy has ended.
      lockHolder.execute("COMMIT; BEGIN; LOCK TABLE t");
      assertThat(lockHolder.queryRows("SELECT max(v) FROM t HAVING max(n) = 0"))
          .isSubsetOf("public." + name);
    }
    assertSameRows("SELECT n FROM t");
  }

  @Test
  void keepsSubscriptionIfMessageFails() throws SQLException {
    changeSource("CREATE TABLE t (id int)");
    createSubscription("");
    try (SqlClient client = openConvoy()) {
      client
          .connection()
          .unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.SIMPLE);
      client.assertFails("25001", "DROP SUBSCRIPTION " + name + "; SELECT 1 / 0");
    }
    assertThat(convoy.queryRows("SELECT name FROM convoy.subscriptions")).containsExactly(name);
  }

  @Test
  void refusesEncodingWithOtherOrder() throws SQLException {
    changeSource("CREATE DATABASE $name TEMPLATE template0 ENCODING 'WIN1252'");
    assertThat(
            convoy.assertFails(
                "0A000", SourceServer.formatCreate(name, server).replace("=postgres", "=" + name)))
        .contains("WIN1252", "byte_order_text");
  }

  @Test
  void followsLabelsOfLocallyRenamedEnum() throws SQLException {
    changeSource(ENUM_TABLE);
    createSubscription("");
    convoy.execute("ALTER TYPE e RENAME TO own");
    changeSource(
        "ALTER TYPE e RENAME VALUE 'a' TO 'x'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e RENAME VALUE 'x' TO 'b'");
    assertSameRows("SELECT v, enum_range(v) FROM t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TABLE t RENAME id TO other", "ALTER TYPE e RENAME VALUE 'a' TO 'b'"})
  void refusesChangeWithOlderSnapshot(String sql) throws SQLException {
    String definitions = "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int, v e)";
    changeSource(definitions);
    convoy.execute("CREATE SCHEMA " + name + "; " + definitions);
    try (SqlClient client = openConvoy()) {
      client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      convoy.execute(SourceServer.formatCreate(name, server) + " WITH (enabled = false)");
      client.assertFails("55000", sql);
    }
  }

  @Test
  void waitsForOpenChangeOfEnum() throws Exception {
    changeSource(ENUM_TABLE);
    convoy.execute("CREATE SCHEMA " + name + "; CREATE TYPE e AS ENUM ('a', 'b', 'c')");
    try (SqlClient client = openConvoy()) {
      client.execute("BEGIN; ALTER TYPE e RENAME VALUE 'b' TO 'x'");
      Future<?> creation =
          executor.submit(() -> convoy.execute(SourceServer.formatCreate(name, server)));
      try (SqlClient observer = openConvoy()) {
        SourceServer.waitForLockRequest(observer);
      }
      client.execute("COMMIT");
      creation.get();
    }
    assertSameRows("TABLE t");
  }

  @Test
  void reportsCancellationOnlyWithoutEffect() throws SQLException {
    changeSource("CREATE TABLE t (id int)");
    String create = SourceServer.formatCreate(name, server) + " WITH (enabled = false)";
    // The timeouts pass through all steps of the statement.
    for (int timeoutMillis = 1;
        isCancelled(create, timeoutMillis);
        timeoutMillis += 1 + timeoutMillis / 20) {
      assertThat(convoy.queryRows("TABLE convoy.subscriptions")).isEmpty();
      assertThat(source.queryRows("SELECT 1 FROM pg_replication_slots WHERE NOT temporary"))
          .isEmpty();
    }
    for (int timeoutMillis = 1; timeoutMillis < 20; timeoutMillis++) {
      convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
      boolean isCancelled = isCancelled("ALTER SUBSCRIPTION " + name + " DISABLE", timeoutMillis);
      assertThat(convoy.queryValue("SELECT state <> 'disabled' FROM convoy.subscriptions"))
          .isEqualTo(isCancelled ? "t" : "f");
    }
  }

  private boolean isCancelled(String sql, int timeoutMillis) throws SQLException {
    try (SqlClient client = openConvoy()) {
      client.execute("SET statement_timeout = " + timeoutMillis);
      client.execute(sql);
      return false;
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("57014");
      return true;
    }
  }

  @Test
  void listsNewTableAsIgnored() throws Exception {
    changeSource("CREATE TABLE t (id int)");
    createSubscription("");
    changeSource("CREATE TABLE u (id int)");
    assertSameRows();
    assertThat(convoy.queryValue("SELECT ignored_tables FROM convoy.subscriptions"))
        .isEqualTo("{" + name + ".u}");
  }

  @Test
  void refusesParentOfInheritance() throws Exception {
    changeSource("CREATE TABLE t (id int); CREATE TABLE child () INHERITS (t)");
    assertThat(convoy.assertFails("0A000", SourceServer.formatCreate(name, server)))
        .contains("INHERITS");
    changeSource("ALTER TABLE child NO INHERIT t");
    createSubscription("");
    // Other sessions do not see the rows of a temporary child.
    changeSource("CREATE TEMPORARY TABLE scratch () INHERITS (t)");
    assertSameRows("TABLE t");
    changeSource("ALTER TABLE child INHERIT t");
    SourceServer.waitForState(convoy, name, "state = 'failed' AND last_error LIKE '%INHERITS%'");
  }

  @Test
  void refusesExistingColumnWithOtherCollation() throws SQLException {
    changeSource("CREATE TABLE t (v text COLLATE \"C.utf8\")");
    convoy.execute("CREATE SCHEMA " + name + "; CREATE TABLE t (v text)");
    assertThat(convoy.assertFails("42804", SourceServer.formatCreate(name, server)))
        .contains("C.utf8");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksDefaultCollation(boolean isLinguistic) throws SQLException {
    changeSource(
        "CREATE DATABASE $name TEMPLATE template0 "
            + (isLinguistic ? "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'" : "LOCALE 'C.utf8'"));
    String url = "jdbc:postgresql://127.0.0.1:%s/%s?user=convoy".formatted(server.getPort(), name);
    try (SqlClient database = new SqlClient(DriverManager.getConnection(url))) {
      database.execute(
          "CREATE SCHEMA %s; CREATE TABLE %1$s.t AS SELECT 'é'::text AS v; CREATE PUBLICATION %1$s FOR ALL TABLES"
              .formatted(name));
      String create = SourceServer.formatCreate(name, server).replace("=postgres", "=" + name);
      if (isLinguistic) {
        assertThat(convoy.assertFails("0A000", create)).contains("en-US", "byte_order_text");
      }
      convoy.execute(create + " WITH (byte_order_text = " + isLinguistic + ")");
      SourceServer.assertSameRows(database, convoy, name);
      assertThat(convoy.queryValue("SELECT upper(v) FROM t")).isEqualTo("É");
    }
  }

  /** The local lock stops the copy between its snapshot and its first row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD m int; UPDATE t SET m = 5; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n",
        "ALTER TABLE t DROP n",
        "DROP TABLE high"
      })
  void repeatsCopyAfterConcurrentChange(String sql) throws Exception {
    changeSource(ONE_PARTITION + "CREATE TABLE high PARTITION OF t DEFAULT");
    convoy.execute(SourceServer.formatCreate(name, server) + " WITH (enabled = false)");
    try (SqlClient client = openConvoy()) {
      client.execute("BEGIN; LOCK TABLE t");
      convoy.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
      SourceServer.waitForLockRequest(convoy);
      changeSource(sql);
      // This lock is granted when the transaction of that copy has ended.
      client.execute("COMMIT; BEGIN; LOCK TABLE t");
      assertThat(convoy.queryRows("TABLE t")).isSubsetOf(source.queryRows("TABLE t"));
      client.execute("COMMIT");
    }
    SourceServer.waitForState(convoy, name, "state <> 'copying'");
    assertSameRows("TABLE t");
  }

  @Test
  void hidesTransactionThatWaitsForStandby() throws Exception {
    changeSource(
        ONE_PARTITION
            + "CREATE TABLE total AS SELECT 4 AS n; ALTER TABLE total REPLICA IDENTITY FULL; CREATE TABLE public.$name AS TABLE t WITH NO DATA; ALTER TABLE public.$name ALTER id SET NOT NULL; INSERT INTO public.$name VALUES (11)");
    createSubscription("");
    String readerSql =
        "SELECT active_pid FROM pg_replication_slots WHERE slot_name = '" + name + "'";
    SourceServer.waitForRow(source, readerSql + " AND active");
    String readerId = source.queryValue(readerSql);
    setStandbyNames("absent");
    Future<?> commit =
        commitInBackground(
            "ALTER TABLE t ATTACH PARTITION public.$name DEFAULT; UPDATE total SET n = 5");
    // The subscriber ends its stream once it has waited for that transaction.
    SourceServer.waitForRow(source, readerSql + " AND active_pid IS DISTINCT FROM " + readerId);
    assertThat(convoy.queryRows("SELECT n, (SELECT count(*) FROM t) FROM total"))
        .containsExactly("4|4");
    setStandbyNames("");
    commit.get(1, TimeUnit.MINUTES);
    assertSameRows("TABLE t", "TABLE total");
  }

  @Test
  void copiesAsSynchronousStandby() throws Exception {
    changeSource("CREATE TABLE t AS SELECT 1 AS id");
    createSubscription("");
    setStandbyNames(name);
    for (String sql :
        List.of(
            "INSERT INTO t VALUES (2)",
            "ALTER TABLE t ADD n int; INSERT INTO t VALUES (3, 3)",
            "ALTER TABLE t ALTER id TYPE bigint",
            "INSERT INTO t VALUES (4)",
            "INSERT INTO t VALUES (5)")) {
      commitInBackground(sql).get(1, TimeUnit.MINUTES);
    }
    setStandbyNames("");
    assertSameRows("TABLE t");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void showsOnlyStatesOfSource(long seed) throws Exception {
    RandomSourceHistory history = new RandomSourceHistory(source, seed);
    convoy.execute(SourceServer.formatCreate(name, server) + " WITH (enabled = false)");
    try (SqlClient reader = openConvoy()) {
      Future<?> checks = executor.submit(() -> history.checkSnapshots(reader));
      for (int round = 0; round < Integer.getInteger("random.roundCount", 4); round++) {
        history.commitBacklog();
        // A slow subscriber would commit within the backlog.
        convoy.execute("BEGIN; LOCK TABLE filler");
        try (SqlClient client = openConvoy()) {
          client.execute("ALTER SUBSCRIPTION " + name + " ENABLE");
        }
        Thread.sleep(1500);
        convoy.execute("COMMIT");
        if (round % 2 == 0) {
          history.commitChanges();
        }
        assertSameRows(RandomSourceHistory.STATE_QUERY);
        convoy.execute("ALTER SUBSCRIPTION " + name + " DISABLE");
      }
      history.stopChecks();
      checks.get();
    }
  }

  private AutoCloseable repeatInBackground(String sql) {
    AtomicBoolean isStopped = new AtomicBoolean();
    Future<?> task =
        executor.submit(
            () -> {
              try (SqlClient client = openSource()) {
                while (!isStopped.get()) {
                  client.execute(sql);
                  Thread.sleep(1);
                }
              }
              return true;
            });
    return () -> {
      isStopped.set(true);
      task.get();
    };
  }

  private Future<?> commitInBackground(String sql) {
    return executor.submit(
        () -> {
          try (SqlClient client = openSource()) {
            return client.execute(sql.replace("$name", name));
          }
        });
  }

  /** Returns once a commit would wait for these standbys. */
  private void setStandbyNames(String names) throws SQLException {
    if (source.queryValue("SHOW synchronous_standby_names").equals(names)) {
      return;
    }
    source.execute("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    source.execute("SELECT pg_reload_conf()");
    SourceServer.waitForRow(
        source, "SELECT 1 WHERE current_setting('synchronous_standby_names') = '" + names + "'");
    // The checkpointer publishes the setting.
    source.execute("CHECKPOINT");
  }

  private SqlClient openSource() throws SQLException {
    SqlClient client = new SqlClient(server.connect());
    client.execute("SET search_path = " + name);
    return client;
  }

  private SqlClient openConvoy() throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(1));
    client.execute("SET search_path = " + name);
    return client;
  }

  private void createSubscription(String suffix) throws SQLException {
    convoy.execute(SourceServer.formatCreate(name, server) + suffix);
    assertSameRows();
    // A message after the copy shows that the stream has started.
    assertSameRows();
  }

  private void changeSource(String sql) throws SQLException {
    source.execute(sql.replace("$name", name));
  }

  private void assertSameRows(String... queries) throws SQLException {
    source.execute("SELECT pg_logical_emit_message(true, 'convoy', '')");
    SourceServer.assertSameRows(source, convoy, name, queries);
  }
}
