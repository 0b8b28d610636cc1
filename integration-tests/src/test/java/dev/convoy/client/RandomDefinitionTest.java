package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Runs each kind of DDL, in a random order and at both isolation levels, below one definition of
 * each kind. The definitions must answer as in PostgreSQL after each step, and after a restore.
 */
final class RandomDefinitionTest {
  /** A word in braces stands for the current name of an object. */
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private static final String DEFINITIONS =
      """
      CREATE SCHEMA crossed; CREATE SCHEMA {parts}; CREATE ROLE crossed_reader; GRANT USAGE ON SCHEMA crossed, {parts} TO crossed_reader;
      CREATE TYPE {parts}.{status} AS ENUM ('{open}', 'closed'); CREATE SEQUENCE {parts}.{numbers};
      CREATE DOMAIN {parts}.{amount} AS integer DEFAULT '07' CHECK (VALUE > 0); CREATE DOMAIN crossed.mass AS {parts}.{amount};
      CREATE FUNCTION {parts}.{cost}(n integer) RETURNS integer IMMUTABLE RETURN 100 - {cost}.n;
      CREATE TABLE crossed.{lanes} (id integer PRIMARY KEY, {price} integer, status {parts}.{status});
      INSERT INTO crossed.{lanes} VALUES (1, 10, '{open}'), (2, 20, 'closed');
      CREATE TABLE crossed.orders (id integer PRIMARY KEY, lane_id integer DEFAULT 1,
        status {parts}.{status} DEFAULT '{open}' CHECK (status IN ('{open}', 'closed')), weight crossed.mass, code integer DEFAULT '007',
        city varchar(5) DEFAULT 'x ', region char(3) DEFAULT 'x', flags integer DEFAULT 4096, fee integer DEFAULT {parts}.{cost}(1),
        next_number bigint DEFAULT nextval('{parts}.{numbers}'), same_number bigint DEFAULT currval('{parts}.{numbers}'));
      CREATE INDEX ON crossed.orders (lane_id) WHERE status = '{open}';
      CREATE INDEX ON crossed.orders (lane_id) WHERE city <> region;
      CREATE INDEX ON crossed.orders (lane_id) WHERE flags << 20 > 0;
      ALTER TABLE crossed.orders ENABLE ROW LEVEL SECURITY; GRANT SELECT ON crossed.orders TO crossed_reader;
      CREATE POLICY own_rows ON crossed.orders USING (status = '{open}' AND id % 2 + 98 IN (SELECT {cost} FROM {parts}.{cost}(1)));
      CREATE VIEW crossed.cheapest AS SELECT id, {parts}.{cost}({price}) FROM crossed.{lanes} ORDER BY {cost} LIMIT 1;
      CREATE VIEW crossed.documents AS SELECT to_jsonb(l), length('abc'::varchar) FROM crossed.{lanes} l WHERE status = '{open}';
      CREATE MATERIALIZED VIEW crossed.labels AS SELECT {status}::text FROM (SELECT '{open}'::{parts}.{status}) q;
      CREATE FUNCTION crossed.sum_prices() RETURNS bigint RETURN (SELECT sum({price}) FROM crossed.{lanes} WHERE status = '{open}');
      CREATE FUNCTION {parts}.{ceiling}(n integer DEFAULT {parts}.{cost}(50), s {parts}.{status} DEFAULT '{open}') RETURNS integer IMMUTABLE RETURN n;
      CREATE DOMAIN crossed.share AS integer CHECK (VALUE <= {parts}.{ceiling}());
      CREATE TABLE crossed.quotes (id integer, part crossed.share DEFAULT {parts}.{ceiling}(), spare integer, status {parts}.{status} DEFAULT '{open}',
        rate integer DEFAULT 1 CHECK (rate < {parts}.{cost}(0)), type_name text DEFAULT CAST('{parts}.{amount}' AS regtype));
      CREATE UNIQUE INDEX ON crossed.quotes (id) WHERE status = '{open}';
      CREATE FUNCTION crossed.count_quotes() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM crossed.quotes';
      CREATE VIEW crossed.names AS SELECT regtype '{parts}.{status}[]'::text AS type_name, '{parts}'::regnamespace::text AS schema_name,
        '{parts}.{cost}(integer)'::regprocedure::text AS function_name, 'crossed.{lanes}'::regclass::text AS table_name;
      CREATE VIEW crossed.base AS SELECT 1 AS level; CREATE VIEW crossed.top AS SELECT level + {parts}.{ceiling}() AS level FROM crossed.base""";

  /** {@code {new}} is the next name of the placeholder that precedes the colon. */
  private static final List<String> CHANGES =
      List.of(
          "parts: ALTER SCHEMA {parts} RENAME TO {new}",
          "status: ALTER TYPE {parts}.{status} RENAME TO {new}",
          "open: ALTER TYPE {parts}.{status} RENAME VALUE '{open}' TO '{new}'",
          "label: ALTER TYPE {parts}.{status} ADD VALUE '{new}' BEFORE 'closed'",
          "numbers: ALTER SEQUENCE {parts}.{numbers} RENAME TO {new}; CREATE SEQUENCE {parts}.{numbers} START 500",
          "amount: ALTER DOMAIN {parts}.{amount} RENAME TO {new}",
          "cost: ALTER FUNCTION {parts}.{cost}(integer) RENAME TO {new}",
          "ceiling: ALTER FUNCTION {parts}.{ceiling} RENAME TO {new}; CREATE FUNCTION {parts}.{ceiling}() RETURNS integer RETURN 0",
          ": CREATE FUNCTION {parts}.{cost}(n bigint) RETURNS integer RETURN -1",
          ": CREATE FUNCTION {parts}.{cost}(n text) RETURNS integer RETURN -1; DROP FUNCTION {parts}.{cost}(text)",
          ": CREATE OR REPLACE FUNCTION {parts}.{cost}(n integer) RETURNS integer IMMUTABLE RETURN 100 - n + n % 2",
          ": CREATE OR REPLACE VIEW crossed.base AS SELECT 2 AS level, 3 AS depth",
          ": ALTER FUNCTION {parts}.{cost}(integer) SET SCHEMA crossed; ALTER FUNCTION crossed.{cost}(integer) SET SCHEMA {parts}",
          ": ALTER TYPE {parts}.{status} SET SCHEMA crossed; ALTER TYPE crossed.{status} SET SCHEMA {parts}",
          ": ALTER DOMAIN {parts}.{amount} ADD CHECK (VALUE < {parts}.{ceiling}())",
          ": ALTER POLICY own_rows ON crossed.orders USING (id <= {parts}.{cost}(90) AND status = '{open}')",
          ": ALTER TABLE crossed.quotes DROP spare",
          ": ALTER TABLE crossed.quotes ALTER rate TYPE smallint",
          ": DROP FUNCTION {parts}.{cost}(integer)",
          ": DROP DOMAIN {parts}.{amount}",
          ": DROP VIEW crossed.base",
          "lanes: ALTER TABLE crossed.{lanes} RENAME TO {new}; CREATE TABLE crossed.{lanes} (id integer)",
          "price: ALTER TABLE crossed.{lanes} RENAME {price} TO {new}",
          "miles: ALTER TABLE crossed.{lanes} ADD {new} integer DEFAULT {parts}.{cost}(5)",
          ": ALTER DOMAIN {parts}.{amount} SET DEFAULT 9",
          ": CREATE FUNCTION public.length(varchar) RETURNS integer RETURN -1",
          ": ALTER TABLE crossed.orders ALTER code TYPE text",
          ": ALTER TABLE crossed.orders ALTER city TYPE text",
          ": ALTER TABLE crossed.orders ALTER flags TYPE bigint",
          ": ALTER TABLE crossed.orders ALTER lane_id SET NOT NULL",
          ": TRUNCATE crossed.orders",
          ": DROP SEQUENCE {parts}.{numbers}",
          ": DROP TYPE {parts}.{status}",
          ": DROP TABLE crossed.{lanes}");

  /** Each of these is rolled back, once the answers are compared. */
  private static final List<String> CASCADES =
      List.of(
          "DROP FUNCTION {parts}.{cost}(integer) CASCADE",
          "DROP FUNCTION {parts}.{ceiling} CASCADE",
          "DROP TYPE {parts}.{status} CASCADE",
          "DROP DOMAIN {parts}.{amount} CASCADE",
          "DROP SEQUENCE {parts}.{numbers} CASCADE",
          "DROP TABLE crossed.{lanes} CASCADE",
          "DROP VIEW crossed.base CASCADE",
          "DROP SCHEMA {parts} CASCADE");

  private static final List<String> ISOLATION_LEVELS = List.of("READ COMMITTED", "REPEATABLE READ");

  /** {@code %d} is a new id. All but the first three violate a rule. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO crossed.orders (id) VALUES (%d)",
          "INSERT INTO crossed.quotes (id) VALUES (%d)",
          "REFRESH MATERIALIZED VIEW crossed.labels",
          "INSERT INTO crossed.quotes (id) VALUES (%d)",
          "INSERT INTO crossed.quotes (id, part) VALUES (-%d, 90)",
          "INSERT INTO crossed.quotes (id, rate) VALUES (-%d, 100)");

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, status, weight, code, city, fee, next_number = same_number FROM crossed.orders",
          "SELECT id FROM crossed.orders WHERE lane_id = 1 AND status = '{open}'",
          "SELECT id FROM crossed.orders WHERE lane_id = 1 AND city <> region",
          "SELECT id FROM crossed.orders WHERE lane_id = 1 AND flags << 20 > 0",
          "TABLE crossed.cheapest",
          "TABLE crossed.documents",
          "TABLE crossed.labels",
          "SELECT crossed.sum_prices()",
          "TABLE crossed.quotes",
          "SELECT crossed.count_quotes()",
          "TABLE crossed.names",
          "TABLE crossed.top",
          "SET ROLE crossed_reader; SELECT id FROM crossed.orders");

  private static final List<String> SETTINGS =
      Stream.of("on", "off")
          .flatMap(
              cache ->
                  Stream.of("on", "off")
                      .map(
                          indexes ->
                              "SET convoy.enable_cache = %s; SET convoy.enable_indexes = %s"
                                  .formatted(cache, indexes)))
          .toList();

  private final Map<String, String> names = new HashMap<>();
  private int nextId;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("random.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.databaseCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersAsPostgresAfterEachChange(long seed, @TempDir Path directory) throws Exception {
    List<String> changes = new ArrayList<>(CHANGES);
    Collections.shuffle(changes, new Random(seed));
    try (TestCluster cluster = new TestCluster(1, 2);
        SqlClient convoy = new SqlClient(cluster.connect(1));
        ReferenceServer server = new ReferenceServer(null, "");
        SqlClient reference = new SqlClient(server.connect())) {
      for (SqlClient client : List.of(convoy, reference)) {
        client.execute(replaceNames(DEFINITIONS));
      }
      for (String change : changes) {
        String placeholder = change.substring(0, change.indexOf(':'));
        names.put("new", placeholder + "_renamed");
        String sql = replaceNames(change.substring(placeholder.length() + 1));
        // Two consecutive seeds run each change at both levels.
        String level = ISOLATION_LEVELS.get((int) (seed + CHANGES.indexOf(change)) % 2);
        runChange(level, sql, convoy, reference);
        convoy.execute("COMMIT");
        reference.execute("COMMIT");
        names.put(placeholder, placeholder + "_renamed");
        compareAnswers(convoy, reference, sql);
      }
      compareCascades(convoy, reference, ISOLATION_LEVELS.get((int) seed % 2));
      TransferCommands.runCommand(cluster, "backup", "--directory=" + directory).getCheckedOutput();
      TransferCommands.clearCluster(convoy);
      convoy.execute("DROP FUNCTION public.length");
      TransferCommands.runCommand(cluster, "restore", "--directory=" + directory)
          .getCheckedOutput();
      compareAnswers(convoy, reference, "the restore");
      compareCascades(convoy, reference, ISOLATION_LEVELS.get((int) (seed + 1) % 2));
    }
  }

  private String replaceNames(String sql) {
    return PLACEHOLDER
        .matcher(sql)
        .replaceAll(match -> names.getOrDefault(match.group(1), match.group(1)));
  }

  /** Leaves the transactions open. */
  private void runChange(String level, String sql, SqlClient convoy, SqlClient reference)
      throws SQLException {
    for (SqlClient client : List.of(convoy, reference)) {
      client.execute("BEGIN ISOLATION LEVEL " + level + "; SELECT 1");
    }
    assertThat(runStatement(convoy, sql)).as(sql).isEqualTo(runStatement(reference, sql));
  }

  private void compareCascades(SqlClient convoy, SqlClient reference, String level)
      throws SQLException {
    for (String cascade : CASCADES) {
      runChange(level, replaceNames(cascade), convoy, reference);
      compareAnswers(convoy, reference, cascade);
      convoy.execute("ROLLBACK");
      reference.execute("ROLLBACK");
    }
  }

  private void compareAnswers(SqlClient convoy, SqlClient reference, String step)
      throws SQLException {
    nextId++;
    for (String write : WRITES) {
      String sql = write.replace("%d", Integer.toString(nextId));
      assertThat(runStatement(convoy, sql))
          .as("%s after %s", sql, step)
          .isEqualTo(runStatement(reference, sql));
    }
    for (String query : QUERIES) {
      String sql = replaceNames(query);
      List<String> expected = runStatement(reference, sql);
      for (String settings : SETTINGS) {
        convoy.execute(settings);
        assertThat(runStatement(convoy, sql))
            .as("%s after %s; %s", sql, step, settings)
            .isEqualTo(expected);
      }
    }
  }

  /** Returns the sorted rows or the SQLSTATE. A failure leaves an open transaction usable. */
  private static List<String> runStatement(SqlClient client, String sql) throws SQLException {
    boolean isInTransaction =
        client.connection().unwrap(BaseConnection.class).getTransactionState()
            != TransactionState.IDLE;
    try (Statement statement = client.connection().createStatement()) {
      if (isInTransaction) {
        statement.execute("SAVEPOINT before_statement");
      }
      boolean hasRows = statement.execute(sql);
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      return hasRows
          ? SqlClient.readRows(statement.getResultSet()).stream().sorted().toList()
          : List.of();
    } catch (SQLException failure) {
      if (isInTransaction) {
        client.execute("ROLLBACK TO before_statement");
      }
      return List.of("error " + failure.getSQLState());
    } finally {
      client.execute("RESET ROLE");
    }
  }
}
