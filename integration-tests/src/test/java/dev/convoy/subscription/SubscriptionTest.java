package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test subscribes to a schema of its own. */
@ParameterizedClass
@ValueSource(ints = {15, 18})
class SubscriptionTest {
  private static final String LONG_TEXT =
      "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)";
  private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();
  private static TestCluster cluster;
  private static ReferenceServer server;

  @Parameter int version;

  private final String name = "feed" + SCHEMA_COUNT.incrementAndGet();
  private SqlClient source;
  private SqlClient convoy;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(2, 4, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeParameterizedClassInvocation
  static void startSource(int version) throws IOException {
    server = SourceServer.start(version);
  }

  @AfterParameterizedClassInvocation
  static void stopSource() {
    if (server != null) {
      server.close();
      server = null;
    }
  }

  @BeforeEach
  void createSchema() throws SQLException {
    source = new SqlClient(server.connect());
    convoy = new SqlClient(cluster.connect(1));
    source.execute(
        "CREATE SCHEMA %s; SET search_path = %1$s; CREATE PUBLICATION %1$s FOR TABLES IN SCHEMA %1$s"
            .formatted(name));
    convoy.execute("SET search_path = " + name);
  }

  @AfterEach
  void dropSubscription() throws SQLException {
    convoy.execute("DROP SUBSCRIPTION IF EXISTS " + name);
    assertThat(source.queryRows("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"))
        .isEmpty();
    source.close();
    convoy.close();
  }

  @Test
  void followsEachReplicaIdentity() throws SQLException {
    List<String> tables =
        List.of("by_key", "by_index", "by_row", "without_key", "resharded", "replicated");
    for (String table : tables) {
      source.execute(
          "CREATE TABLE %s (id int %s, code text NOT NULL, amount numeric, note text)"
              .formatted(table, table.equals("without_key") ? "" : "PRIMARY KEY"));
      source.execute(
          "INSERT INTO %s SELECT i, 'c' || i, nullif(i, 3), %s FROM generate_series(1, 20) i"
              .formatted(table, LONG_TEXT));
    }
    source.execute(
        """
        CREATE UNIQUE INDEX codes ON by_index (code); ALTER TABLE by_index REPLICA IDENTITY USING INDEX codes;
        ALTER TABLE by_row REPLICA IDENTITY FULL; ALTER TABLE without_key REPLICA IDENTITY FULL;
        INSERT INTO without_key VALUES (0, '', 1.0), (0, '', 1.0), (0, '', 1.00)\
        """);
    convoy.execute(
        "CREATE SCHEMA "
            + name
            + """
            ; CREATE TABLE resharded (note text, id bigint, code text, amount numeric, PRIMARY KEY (code, id));
            CREATE INDEX by_id ON resharded (id) INCLUDE (amount);
            CREATE TABLE replicated (id int PRIMARY KEY, code text, amount numeric, note text, spare int)
              WITH (distribution = 'replicated')\
            """);
    String[] queries =
        tables.stream()
            .map(table -> "SELECT id, code, amount, md5(note) FROM " + table)
            .toArray(String[]::new);
    createSubscription(queries);
    for (String table : tables) {
      source.execute(
          """
          UPDATE t SET amount = amount + 1 WHERE id BETWEEN 1 AND 5;
          UPDATE t SET id = id + 100, code = code || 'x' WHERE id BETWEEN 4 AND 8;
          UPDATE t SET id = 7, code = 'c7' WHERE id = 9; UPDATE t SET id = 9, code = 'c9' WHERE id = 107;
          DELETE FROM t WHERE id IN (10, 11); INSERT INTO t VALUES (11, 'c11'), (30, E'\\t\\\\é');
          INSERT INTO t SELECT 31, 'c31', 0, note FROM t WHERE id = 1; UPDATE t SET id = 32 WHERE id = 31
          """
              .replace(" t ", " " + table + " "));
    }
    assertChangeArrives(
        "DELETE FROM without_key WHERE ctid = (SELECT min(ctid) FROM without_key WHERE amount::text"
            + " = '1.0')",
        queries);
    assertChangeArrives(
        "UPDATE resharded SET amount = 77 WHERE id = 2",
        "SELECT id, amount FROM resharded WHERE id = 2");
  }

  @Test
  void followsSchemaChangesAndTruncate() throws SQLException {
    source.execute(
        """
        CREATE DOMAIN price AS numeric(8, 2);
        CREATE TABLE t (id int PRIMARY KEY, a price, b varchar(5), c timestamptz(3), d jsonb, e bytea, f interval, g float8[]);
        INSERT INTO t SELECT i, i, i, now(), '{"a": 1}', '\\x00ff', '-1 day 2 hours', '{0.1}' FROM generate_series(1, 9) i\
        """);
    createSubscription("TABLE t");
    assertChangeArrives(
        "UPDATE t SET a = 0 WHERE id = 1; ALTER TABLE t ADD h text DEFAULT 'it''s'; ALTER TABLE t"
            + " ALTER h SET DEFAULT 'new'; INSERT INTO t VALUES (10)",
        "TABLE t");
    assertChangeArrives(
        "ALTER TABLE t DROP g; ALTER TABLE t RENAME b TO renamed; ALTER TABLE t ALTER renamed TYPE"
            + " varchar(9); INSERT INTO t VALUES (11, 1, '123456789')",
        "TABLE t",
        "SELECT renamed FROM t");
    assertThat(convoy.queryValue("SELECT copied_row_count FROM convoy.subscriptions"))
        .as("no second copy")
        .isEqualTo("9");
    assertChangeArrives(
        "ALTER TABLE t ADD r float8 DEFAULT random(); DELETE FROM t WHERE id = 2", "TABLE t");
    assertChangeArrives(
        "ALTER TABLE t ALTER r TYPE float8 USING r * 2; DELETE FROM t WHERE id = 3", "TABLE t");
    assertChangeArrives(
        "ALTER TABLE t DROP r, ADD r float8; DELETE FROM t WHERE id = 4", "TABLE t");
    assertChangeArrives(
        "ALTER TABLE t ALTER id TYPE bigint USING id + 5000000000; INSERT INTO t VALUES (1)",
        "TABLE t");
    assertChangeArrives("ALTER TABLE t ADD idle int[] DEFAULT '{1,2}'", "TABLE t");
    assertChangeArrives(
        "INSERT INTO t VALUES (2); TRUNCATE t; INSERT INTO t VALUES (2), (3)", "TABLE t");
    assertChangeArrives(
        "ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (4); CREATE TABLE t AS SELECT 1 AS id",
        "TABLE u");
    assertThat(convoy.queryValue("SELECT ignored_tables FROM convoy.subscriptions"))
        .isEqualTo("{" + name + ".t}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsPartitions(boolean isViaRoot) throws SQLException {
    source.execute(
        "ALTER PUBLICATION %s SET (publish_via_partition_root = %s)".formatted(name, isViaRoot));
    source.execute(
        """
        CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (note text, id int NOT NULL); ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20);
        INSERT INTO t SELECT i, i FROM generate_series(1, 15) i\
        """);
    createSubscription("TABLE t");
    String createSql = "CREATE TABLE top PARTITION OF t FOR VALUES FROM (20) TO (30);";
    // Through the root, a partition that one transaction creates and writes requires a copy.
    if (isViaRoot) {
      source.execute(createSql);
    }
    assertChangeArrives(
        (isViaRoot ? "" : createSql)
            + "UPDATE t SET id = id + 15 WHERE id IN (2, 12); INSERT INTO t VALUES (29)",
        "TABLE t");
    assertThat(convoy.queryValue("SELECT copied_row_count FROM convoy.subscriptions"))
        .as("no second copy")
        .isEqualTo("15");
    assertChangeArrives("TRUNCATE low", "TABLE t");
    assertChangeArrives("DROP TABLE high", "TABLE t");
    assertChangeArrives(
        "CREATE TABLE late (LIKE t); INSERT INTO late VALUES (35); ALTER TABLE t ATTACH PARTITION"
            + " late DEFAULT",
        "TABLE t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DETACH PARTITION low; DELETE FROM low; ALTER TABLE t ATTACH PARTITION low"
            + " DEFAULT",
        "ALTER TABLE low DETACH PARTITION leaf; DELETE FROM leaf; ALTER TABLE low ATTACH PARTITION"
            + " leaf DEFAULT",
        "CREATE TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (11); ALTER TABLE t DETACH"
            + " PARTITION high",
        "ALTER TABLE t ATTACH PARTITION u DEFAULT; INSERT INTO t VALUES (11); ALTER TABLE t DETACH"
            + " PARTITION u",
        "CREATE TABLE public.high (LIKE t) PARTITION BY LIST (id); CREATE TABLE public.top"
            + " PARTITION OF public.high DEFAULT; INSERT INTO public.high VALUES (11); ALTER TABLE"
            + " t ATTACH PARTITION public.high DEFAULT",
        "ALTER TABLE u SET SCHEMA public; DELETE FROM public.u; ALTER TABLE public.u SET SCHEMA %s",
        "TRUNCATE u; ALTER TABLE u SET UNLOGGED; INSERT INTO u VALUES (11); ALTER TABLE u SET"
            + " LOGGED",
        "ALTER TABLE v SET UNLOGGED; INSERT INTO v VALUES ('a'); ALTER TABLE v SET LOGGED"
      })
  void copiesTableAfterUnpublishedChanges(String sql) throws SQLException {
    source.execute(
        """
        ALTER PUBLICATION %s SET (publish_via_partition_root);
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10) PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF low DEFAULT; CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE v (note text);
        INSERT INTO t VALUES (1); INSERT INTO u VALUES (12)\
        """
            .formatted(name));
    createSubscription();
    assertChangeArrives(sql.formatted(name), "TABLE t", "TABLE u", "TABLE v");
  }

  @Test
  void stopsAtUnloggedPartition() throws Exception {
    source.execute(
        "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF t FOR VALUES"
            + " IN (1)");
    createSubscription();
    source.execute("CREATE UNLOGGED TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (2)");
    SourceServer.waitForState(convoy, name, "state = 'failed' AND last_error LIKE '%unlogged%'");
    source.execute("ALTER TABLE high SET LOGGED");
    alterSubscription("ENABLE");
    assertChangeArrives("INSERT INTO t VALUES (3)", "TABLE t");
  }

  @Test
  void keepsUnchangedValuesBeyondMemory() throws SQLException {
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t SELECT i, 0,"
            + " repeat(md5(i::text), 30000) FROM generate_series(1, 600) i");
    createSubscription();
    assertChangeArrives(
        "UPDATE t SET n = 1", "SELECT id, n, left(note, 9), octet_length(note) FROM t");
  }

  @Test
  void maintainsLocalIndexesAndPolicies() throws SQLException {
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY, code int); INSERT INTO t SELECT i, i FROM"
            + " generate_series(1, 30000) i");
    convoy.execute(
        "CREATE SCHEMA " + name + "; CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)");
    createSubscription();
    convoy.execute("CREATE INDEX small ON t (code) INCLUDE (id) WHERE id < 9");
    convoy.execute(
        "CREATE POLICY first ON t USING (id = 1); ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER"
            + " TABLE t FORCE ROW LEVEL SECURITY; ALTER TABLE t RENAME TO own; CREATE VIEW t AS"
            + " TABLE own");
    assertChangeArrives(
        "UPDATE t SET code = 30001 - code",
        "TABLE t",
        "SELECT id FROM t WHERE code = 29999 AND id < 9");
    assertChangeArrives(
        "TRUNCATE t; INSERT INTO t VALUES (1, 5); ALTER TABLE t ADD x int DEFAULT 1; UPDATE t SET"
            + " code = 6",
        "SELECT id FROM t WHERE code = 6");
  }

  @Test
  void followsNotNull() throws SQLException {
    source.execute("CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b int NOT NULL)");
    String nullability =
        "SELECT column_name, is_nullable FROM information_schema.columns WHERE table_schema = '"
            + name
            + "'";
    createSubscription(nullability);
    assertChangeArrives(
        "INSERT INTO t VALUES (0, 0, 0); ALTER TABLE t ALTER a DROP NOT NULL; INSERT INTO t VALUES"
            + " (1, NULL, 1)",
        "TABLE t",
        nullability);
    assertChangeArrives(
        "ALTER TABLE t ALTER b DROP NOT NULL; INSERT INTO t SELECT generate_series(2, 300000);"
            + " UPDATE t SET b = 2; ALTER TABLE t ALTER b SET NOT NULL",
        "SELECT sum(b) FROM t");
  }

  @Test
  void followsEnumsAndCollations() throws SQLException {
    source.execute(
        """
        CREATE TYPE stage AS ENUM ('open', 'closed');
        CREATE TABLE t (stage stage PRIMARY KEY, history stage[], city text COLLATE "C.utf8");
        INSERT INTO t VALUES ('open', '{closed}', 'łódź')
        """);
    String query = "SELECT *, upper(city), rank() OVER (ORDER BY stage) FROM t";
    createSubscription(query);
    assertChangeArrives("INSERT INTO t VALUES ('closed')", query);
    source.execute(
        "ALTER TYPE stage ADD VALUE 'new' BEFORE 'open'; ALTER TYPE stage ADD VALUE 'late' AFTER"
            + " 'open'");
    assertChangeArrives(
        "INSERT INTO t VALUES ('new'), ('late'); UPDATE t SET history = '{late}'", query);
    assertChangeArrives(
        "ALTER TYPE stage RENAME VALUE 'late' TO 'overdue'; DELETE FROM t WHERE stage = 'new'",
        query);
  }

  @Test
  void refusesChangesThroughColumnTypes() throws SQLException {
    source.execute(
        "CREATE TYPE stage AS ENUM ('open'); CREATE TYPE tag AS ENUM ('red'); CREATE TABLE t (id"
            + " int PRIMARY KEY, stage stage, tags tag[], amount int); INSERT INTO t VALUES (1,"
            + " 'open', '{red}', 2)");
    convoy.execute(
        "CREATE SCHEMA "
            + name
            + "; CREATE TYPE stage AS ENUM ('open'); CREATE TYPE tag AS ENUM ('red'); CREATE DOMAIN"
            + " quantity AS int; CREATE TYPE unused AS ENUM ('a')");
    convoy.execute("CREATE TABLE t (id int PRIMARY KEY, stage stage, tags tag[], amount quantity)");
    createSubscription("TABLE t");
    for (String sql :
        List.of(
            "ALTER TYPE stage RENAME VALUE 'open' TO 'closed'",
            "ALTER TYPE tag ADD VALUE 'blue'",
            "DROP TYPE stage CASCADE",
            "DROP TYPE tag CASCADE",
            "DROP DOMAIN quantity CASCADE")) {
      convoy.assertFails("55000", sql);
    }
    convoy.execute("ALTER TYPE unused RENAME VALUE 'a' TO 'b'; DROP TYPE unused");
    assertChangeArrives("UPDATE t SET amount = 3", "TABLE t");
  }

  @Test
  void waitsForAsynchronousCommit() throws SQLException {
    source.execute("CREATE TABLE t (id int PRIMARY KEY)");
    createSubscription();
    source.execute("SET synchronous_commit = off");
    convoy.execute("SET statement_timeout = '60s'");
    for (int id = 1; id <= 3; id++) {
      source.execute("INSERT INTO t VALUES (" + id + ")");
      convoy.execute(
          "WAIT FOR SUBSCRIPTION %s LSN '%s'"
              .formatted(
                  name, source.queryValue("SELECT pg_logical_emit_message(true, 'convoy', '')")));
      assertThat(convoy.queryValue("SELECT count(*) FROM t")).isEqualTo("" + id);
    }
  }

  @Test
  void appliesLargeTransaction() throws SQLException {
    source.execute("CREATE TABLE t (id int PRIMARY KEY, note text)");
    createSubscription();
    assertChangeArrives(
        "INSERT INTO t SELECT i, repeat(md5(i::text), 8) FROM generate_series(1, 150000) i; UPDATE"
            + " t SET id = -id WHERE id % 3 = 0; DELETE FROM t WHERE id % 5 = 0",
        "SELECT count(*), sum(id), max(note) FROM t");
  }

  @Test
  void refreshesTablesAndRefusesOtherWrites() throws Exception {
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED); INSERT"
            + " INTO t VALUES (1)");
    createSubscription("SELECT id FROM t");
    for (String sql :
        List.of(
            "INSERT INTO t VALUES (2)",
            "DELETE FROM t",
            "TRUNCATE t",
            "DROP TABLE t",
            "ALTER TABLE t ADD x int",
            "DROP SCHEMA " + name + " CASCADE")) {
      convoy.assertFails("55000", sql);
    }
    alterSubscription("DISABLE");
    source.execute(
        "INSERT INTO t VALUES (2); CREATE TABLE u AS SELECT 1 AS id, point(1, 2) AS location");
    assertThat(convoy.assertFails("0A000", "ALTER SUBSCRIPTION " + name + " REFRESH PUBLICATION"))
        .contains("u.location", "text_columns");
    alterSubscription("REFRESH PUBLICATION WITH (text_columns = 'location')");
    assertThat(convoy.queryRows("SELECT id, state FROM t, convoy.subscriptions"))
        .containsExactly("1|disabled");
    alterSubscription("ENABLE");
    assertChangeArrives("INSERT INTO u VALUES (2)", "SELECT id FROM t", "TABLE u");
    source.execute("DROP TABLE t");
    SourceServer.waitForState(
        convoy, name, "state = 'failed' AND last_error LIKE '%REFRESH PUBLICATION'");
    alterSubscription("REFRESH PUBLICATION");
    assertChangeArrives("INSERT INTO u VALUES (3)", "TABLE u");
    convoy.execute("DROP SUBSCRIPTION " + name);
    assertThat(convoy.execute("DELETE FROM t") + convoy.execute("DELETE FROM u")).isEqualTo(5);
  }

  @Test
  void refreshesDirectlyAfterTheSourceHasSwappedTables() throws SQLException {
    source.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)");
    createSubscription("TABLE t");
    for (int number = 1; number <= 2; number++) {
      source.execute(
          "CREATE TABLE next (id int); INSERT INTO next VALUES (%d); ALTER TABLE t RENAME TO old_%1$d; ALTER TABLE next RENAME TO t"
              .formatted(number));
      alterSubscription("REFRESH PUBLICATION");
      convoy.execute("CREATE OR REPLACE VIEW report AS TABLE t");
      assertChangeArrives("INSERT INTO t VALUES (9)", "TABLE t", "TABLE old_" + number);
      assertThat(convoy.queryRows("TABLE report ORDER BY id")).containsExactly("" + number, "9");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ENABLE", "DISABLE"})
  void refreshesAfterRotationOfTableAndEnum(String action) throws SQLException {
    String createSql =
        "CREATE TYPE status AS ENUM ('new', 'done'); CREATE TABLE t AS SELECT 'done'::status AS v";
    String query = "SELECT pg_typeof(v)::text, enum_range(v)::text FROM ";
    source.execute(createSql);
    createSubscription("TABLE t");
    alterSubscription(action);
    source.execute(
        "ALTER TABLE t RENAME TO old; ALTER TYPE status RENAME TO status_old;" + createSql);
    alterSubscription("REFRESH PUBLICATION");
    alterSubscription("ENABLE");
    assertChangeArrives("ALTER TYPE status ADD VALUE 'late'", query + "t", query + "old");
    assertChangeArrives(
        "ALTER TYPE status_old ADD VALUE 'late' BEFORE 'done'", query + "t", query + "old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " WITH (copy_all = true)"})
  void refreshesAfterADropAndASwapOfTables(String options) throws Exception {
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE old AS SELECT 0 AS id");
    createSubscription("TABLE t", "TABLE old");
    for (int number = 1; number <= 2; number++) {
      source.execute(
          "DROP TABLE old; ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (%d)"
              .formatted(number + 1));
      SourceServer.waitForState(convoy, name, "state = 'failed'");
      alterSubscription("REFRESH PUBLICATION" + options);
      SourceServer.assertSameRows(source, convoy, name, "TABLE t", "TABLE old");
      assertThat(convoy.queryRows("DELETE FROM old_%d RETURNING id".formatted(number)))
          .containsExactly("" + (number - 1));
    }
    assertChangeArrives(
        "INSERT INTO t VALUES (8); INSERT INTO old VALUES (9)", "TABLE t", "TABLE old");
  }

  @Test
  void keepsNamesOfSwappedTablesUntilCopyCommits() throws SQLException {
    source.execute("CREATE TABLE t AS SELECT 1 AS id");
    createSubscription("TABLE t");
    alterSubscription("DISABLE");
    source.execute("ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 2 AS id");
    alterSubscription("REFRESH PUBLICATION");
    assertThat(convoy.queryRows("TABLE t")).containsExactly("1");
    alterSubscription("ENABLE");
    SourceServer.assertSameRows(source, convoy, name, "TABLE t", "TABLE old");
  }

  @Test
  void stopsAtGapOrUnsupportedValue() throws Exception {
    source.execute("CREATE TABLE t (id int PRIMARY KEY, amount numeric)");
    createSubscription();
    source.execute("INSERT INTO t VALUES (1, 1), (2, 'NaN')");
    SourceServer.waitForState(convoy, name, "state = 'failed' AND last_error LIKE '%amount%'");
    source.execute(
        "DELETE FROM t WHERE id = 2; SELECT pg_terminate_backend(active_pid, 5000) FROM"
            + " pg_replication_slots");
    source.execute(
        "SELECT pg_drop_replication_slot('%s'), pg_create_logical_replication_slot('%1$s', 'pgoutput')"
            .formatted(name));
    alterSubscription("ENABLE");
    SourceServer.waitForState(
        convoy, name, "state = 'failed' AND last_error LIKE '%recreated%copy_all%'");
    assertThat(convoy.queryRows("TABLE t")).isEmpty();
    assertThat(
            cluster.readMetric(1, "convoy_subscription_has_error{subscription=\"" + name + "\"}"))
        .isEqualTo(1);
    source.execute("SELECT pg_drop_replication_slot('" + name + "')");
    alterSubscription("REFRESH PUBLICATION WITH (copy_all = true)");
    assertChangeArrives("INSERT INTO t VALUES (3)", "TABLE t");
    try (ReferenceServer other = SourceServer.start(version)) {
      alterSubscription(
          "CONNECTION 'postgresql://convoy@127.0.0.1:" + other.getPort() + "/postgres'");
      SourceServer.waitForState(
          convoy, name, "state = 'failed' AND last_error LIKE '%another system%'");
    }
    alterSubscription(
        "CONNECTION 'postgresql://convoy@127.0.0.1:" + server.getPort() + "/postgres'");
    assertChangeArrives("INSERT INTO t VALUES (4)", "TABLE t");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t VALUES (2), SELECT 1",
    "SELECT pg_switch_wal(), INSERT INTO t VALUES (3)",
    "INSERT INTO t VALUES (2), INSERT INTO t VALUES (3)"
  })
  void stopsAtRestoredSource(String lostSql, String newSql, @TempDir Path directory)
      throws Exception {
    source.execute("CREATE TABLE t (id int)");
    createSubscription();
    assertChangeArrives("INSERT INTO t VALUES (1)");
    restartSource("cp -a \"$1\" \"$2/data\"", directory);
    alterSubscription("ENABLE");
    assertChangeArrives(lostSql, "TABLE t");
    restartSource("find \"$1\" -mindepth 1 -delete && cp -aT \"$2/data\" \"$1\"", directory);
    source.execute(newSql);
    source.execute("SELECT pg_switch_wal(); CHECKPOINT; SELECT pg_switch_wal()");
    alterSubscription("ENABLE");
    SourceServer.waitForState(
        convoy, name, "state = 'failed' AND last_error LIKE '%restored%copy_all%'");
    alterSubscription("REFRESH PUBLICATION WITH (copy_all = true)");
    assertChangeArrives("INSERT INTO t VALUES (4)", "TABLE t");
  }

  /** Runs {@code script} on the source's data directory and {@code directory} while it is down. */
  private void restartSource(String script, Path directory) throws Exception {
    alterSubscription("DISABLE");
    source.close();
    SourceServer.restartAfterScript(server, script, directory);
    source = new SqlClient(server.connect());
    source.execute("SET search_path = " + name);
  }

  @Test
  void followsToastedRowIntoRowFilter() throws SQLException {
    source.execute(
        """
        CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, %s);
        ALTER PUBLICATION %s SET TABLE t WHERE (id > 1)\
        """
            .formatted(LONG_TEXT, name));
    createSubscription();
    assertChangeArrives("UPDATE t SET id = 2", "TABLE t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u",
        "ALTER TYPE e RENAME VALUE 'a' TO 'x'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e"
            + " RENAME VALUE 'x' TO 'b'"
      })
  void followsSwappedNames(String sql) throws SQLException {
    source.execute(
        "CREATE TYPE e AS ENUM ('a', 'b'); CREATE TABLE t AS SELECT 'a'::e AS v, 'b'::e AS w;"
            + " CREATE TABLE u AS SELECT 'b'::e AS v");
    createSubscription();
    for (int swapCount = 0; swapCount < 2; swapCount++) {
      assertChangeArrives(sql, "SELECT *, v < 'b' FROM t", "SELECT *, v < 'b' FROM u");
    }
  }

  /** Each statement is a transaction. */
  static List<String> listHiddenChanges() {
    String columnSwap =
        "ALTER TABLE %1$s RENAME a TO x; ALTER TABLE %1$s RENAME b TO a; ALTER TABLE %1$s RENAME x"
            + " TO b";
    String swappedInsert = columnSwap + "; INSERT INTO %1$s VALUES (3, 4); " + columnSwap;
    String labelSwap =
        "ALTER TYPE e RENAME VALUE 'a' TO 'x'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e"
            + " RENAME VALUE 'x' TO 'b'";
    String renamedLabel =
        "ALTER TYPE e ADD VALUE 'c'; INSERT INTO %s (label) VALUES ('c'); ALTER TYPE e RENAME VALUE"
            + " 'c' TO 'd'";
    return List.of(
        "ALTER TABLE t ADD c int; UPDATE t SET c = 7; ALTER TABLE t DROP c; ALTER TABLE t ADD c"
            + " int",
        "ALTER TABLE t ALTER code TYPE bpchar",
        swappedInsert.formatted("t"),
        swappedInsert.formatted("parts"),
        labelSwap + "; UPDATE t SET label = 'a'; " + labelSwap,
        "ALTER TABLE parts ADD label e; INSERT INTO parts (label) VALUES ('a'); " + labelSwap,
        renamedLabel.formatted("t") + "; ALTER TYPE e ADD VALUE 'c'",
        renamedLabel.formatted("texts"),
        "ALTER TYPE pair ADD ATTRIBUTE y int",
        "ALTER TYPE tag RENAME VALUE 'red' TO 'blue'");
  }

  @ParameterizedTest
  @MethodSource("listHiddenChanges")
  void followsChangesThatCatalogHides(String statements) throws Exception {
    source.execute(
        """
        CREATE TYPE e AS ENUM ('a', 'b'); CREATE TYPE pair AS (x int);
        CREATE TYPE tag AS ENUM ('red'); CREATE DOMAIN valid_tag AS tag;
        CREATE TABLE t (a int, b int, label e, code char(5), id serial PRIMARY KEY); INSERT INTO t VALUES (1, 2, 'a', 'a');
        CREATE TABLE parts (a int, b int, id int) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF parts DEFAULT;
        CREATE TABLE texts (label e, pair pair, tags valid_tag[]); INSERT INTO texts VALUES ('a', '(1)', '{red}')\
        """);
    convoy.execute(
        "CREATE SCHEMA " + name + "; CREATE TABLE texts (label text, pair text, tags text)");
    createSubscription();
    alterSubscription("DISABLE");
    source.execute("SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots");
    for (String sql : statements.split("; ", -1)) {
      source.execute(sql);
    }
    alterSubscription("ENABLE");
    assertChangeArrives("INSERT INTO t VALUES (5, 6)", "TABLE t", "TABLE parts", "TABLE texts");
  }

  @Test
  void copiesFormerlyGeneratedColumn() throws SQLException {
    source.execute(
        "CREATE TABLE t (id int, twice int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO t"
            + " VALUES (1)");
    createSubscription();
    assertChangeArrives("ALTER TABLE t ALTER twice DROP EXPRESSION", "TABLE t");
  }

  @Test
  void addsOneLabelWithoutCopy() throws SQLException {
    source.execute("CREATE TYPE e AS ENUM ('a'); CREATE TABLE t AS SELECT 'a'::e AS label");
    createSubscription();
    assertChangeArrives("INSERT INTO t VALUES ('a'); ALTER TYPE e ADD VALUE 'b'");
    assertChangeArrives("INSERT INTO t VALUES ('b')", "TABLE t");
    assertThat(convoy.queryValue("SELECT copied_row_count FROM convoy.subscriptions"))
        .isEqualTo("1");
  }

  @Test
  void copiesTableWhosePartitionExistedOnlyInBacklog() throws SQLException {
    source.execute(
        "CREATE TABLE t (id int) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF t FOR VALUES"
            + " IN (1)");
    createSubscription();
    alterSubscription("DISABLE");
    source.execute("CREATE TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (1), (2)");
    source.execute("ALTER TABLE t DETACH PARTITION high");
    alterSubscription("ENABLE");
    assertChangeArrives("INSERT INTO high VALUES (3)", "TABLE t");
    assertThat(convoy.queryValue("SELECT copied_row_count FROM convoy.subscriptions"))
        .as("streaming would apply a part of the first transaction")
        .isEqualTo("1");
  }

  @Test
  void usesTlsAndScramAndHidesPassword() throws Exception {
    Path directory = server.getDirectory();
    CommandResult.run(
            Map.of(),
            List.of(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=localhost",
                "-keyout",
                directory + "/server.key",
                "-out",
                directory + "/server.crt"))
        .getCheckedOutput();
    Files.setOwner(directory.resolve("server.key"), Files.getOwner(directory));
    Files.writeString(
        directory.resolve("pg_hba.conf"),
        "host all convoy all trust\nhostssl all reader all scram-sha-256\n");
    source.execute("ALTER SYSTEM SET ssl = on");
    source.execute(
        "SELECT pg_reload_conf(); CREATE TABLE t AS SELECT 1 AS id; CREATE USER reader REPLICATION"
            + " PASSWORD 'hunter 2' IN ROLE pg_read_all_data");
    String create =
        "CREATE SUBSCRIPTION %s CONNECTION 'postgresql://reader:hunter%%202@localhost:%d/postgres?sslmode=verify-full&sslrootcert=%s/server.crt' PUBLICATION %1$s"
            .formatted(name, server.getPort(), directory);
    convoy.assertFails("42601", create.replace("CONNECTION", "CONECTION"));
    convoy.execute("CREATE USER " + name);
    try (SqlClient user = cluster.connectAs(1, name)) {
      user.assertFails("42501", create);
    }
    convoy.assertFails("28P01", create.replace("%202", "3"));
    convoy.execute(create);
    assertChangeArrives("INSERT INTO t VALUES (2)", "TABLE t");
    assertChangeArrives("INSERT INTO t VALUES (3)", "TABLE t");
    for (String view :
        List.of(
            "convoy.subscriptions", "convoy.query_log", "convoy.definitions", "pg_stat_activity")) {
      assertThat(convoy.queryRows("TABLE " + view).toString()).doesNotContain("hunter");
    }
  }

  private void createSubscription(String... queries) throws SQLException {
    convoy.execute(SourceServer.formatCreate(name, server));
    SourceServer.assertSameRows(source, convoy, name, queries);
  }

  private void assertChangeArrives(String sql, String... queries) throws SQLException {
    source.execute(sql);
    SourceServer.assertSameRows(source, convoy, name, queries);
  }

  private void alterSubscription(String action) throws SQLException {
    convoy.execute("ALTER SUBSCRIPTION " + name + " " + action);
  }
}
