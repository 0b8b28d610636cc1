package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
      CREATE FUNCTION crossed.sum_prices() RETURNS bigint RETURN (SELECT sum({price}) FROM crossed.{lanes} WHERE status = '{open}')""";

  /** {@code {new}} is the next name of the placeholder that precedes the colon. */
  private static final List<String> CHANGES =
      List.of(
          "parts: ALTER SCHEMA {parts} RENAME TO {new}",
          "status: ALTER TYPE {parts}.{status} RENAME TO {new}",
          "open: ALTER TYPE {parts}.{status} RENAME VALUE '{open}' TO '{new}'",
          "label: ALTER TYPE {parts}.{status} ADD VALUE '{new}' BEFORE 'closed'",
          "numbers: ALTER SEQUENCE {parts}.{numbers} RENAME TO {new}; CREATE SEQUENCE {parts}.{numbers} START 500",
          "amount: ALTER DOMAIN {parts}.{amount} RENAME TO {new}",
          "cost: ALTER FUNCTION {parts}.{cost} RENAME TO {new}",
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

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, status, weight, code, city, fee, next_number = same_number FROM crossed.orders",
          "SELECT id FROM crossed.orders WHERE lane_id = 1 AND status = '{open}'",
          "SELECT id FROM crossed.orders WHERE lane_id = 1 AND city <> region",
          "SELECT id FROM crossed.orders WHERE lane_id = 1 AND flags << 20 > 0",
          "TABLE crossed.cheapest",
          "TABLE crossed.documents",
          "TABLE crossed.labels",
          "SELECT crossed.sum_prices()");

  private final Map<String, String> names = new HashMap<>();
  private int nextOrderId;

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
        String sql =
            "BEGIN ISOLATION LEVEL %s; SELECT 1; %s"
                .formatted(
                    (seed + CHANGES.indexOf(change)) % 2 == 0
                        ? "READ COMMITTED"
                        : "REPEATABLE READ",
                    replaceNames(change.substring(placeholder.length() + 1)));
        assertThat(runChange(convoy, sql)).as(sql).isEqualTo(runChange(reference, sql));
        names.put(placeholder, placeholder + "_renamed");
        compareAnswers(convoy, reference, sql);
      }
      TransferCommands.runCommand(cluster, "backup", "--directory=" + directory).getCheckedOutput();
      TransferCommands.clearCluster(convoy);
      convoy.execute("DROP FUNCTION public.length");
      TransferCommands.runCommand(cluster, "restore", "--directory=" + directory)
          .getCheckedOutput();
      compareAnswers(convoy, reference, "the restore");
    }
  }

  private String replaceNames(String sql) {
    return PLACEHOLDER
        .matcher(sql)
        .replaceAll(match -> names.getOrDefault(match.group(1), match.group(1)));
  }

  /** Returns the SQLSTATE. */
  private static String runChange(SqlClient client, String sql) throws SQLException {
    try {
      client.execute(sql + "; COMMIT");
      return "00000";
    } catch (SQLException failure) {
      client.execute("ROLLBACK");
      return failure.getSQLState();
    }
  }

  private void compareAnswers(SqlClient convoy, SqlClient reference, String step)
      throws SQLException {
    String writes =
        "INSERT INTO crossed.orders (id) VALUES ("
            + ++nextOrderId
            + "); REFRESH MATERIALIZED VIEW crossed.labels";
    convoy.execute(writes);
    reference.execute(writes);
    List<List<String>> expected = readAnswers(reference);
    for (String setting : List.of("on", "off")) {
      convoy.execute(
          "SET convoy.enable_cache = %1$s; SET convoy.enable_indexes = %1$s".formatted(setting));
      assertThat(readAnswers(convoy))
          .as("after %s, with the cache and indexes %s", step, setting)
          .isEqualTo(expected);
    }
  }

  private List<List<String>> readAnswers(SqlClient client) throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (String query : QUERIES) {
      answers.add(client.queryRows(replaceNames(query)).stream().sorted().toList());
    }
    client.execute("SET ROLE crossed_reader");
    answers.add(client.queryRows("SELECT id FROM crossed.orders ORDER BY id"));
    client.execute("RESET ROLE");
    return answers;
  }
}
