package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.client.CollationGenerator.Scope;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated expressions and definitions have PostgreSQL's collations after an import, and after a
 * restore of its backup. What PostgreSQL refuses, such as a conflict of collations, is skipped.
 */
final class RandomCollationTest {
  private static final int QUERY_COUNT = Integer.getInteger("random.queryCount", 400);
  private static final int DEFINITION_COUNT = QUERY_COUNT / 20;
  private static final String DATABASE = "collation_source";
  private static final String READER = "collation_reader";

  private final CollationGenerator generator =
      new CollationGenerator(new Random(Long.getLong("random.firstSeed", 1)));

  private final List<String> queries = new ArrayList<>();

  @TempDir Path directory;

  /** {@code random.locale} names a locale of the C library that the machine has. */
  static Stream<String> listLocales() {
    return Optional.ofNullable(System.getProperty("random.locale"))
        .map(name -> Stream.of("LOCALE '" + name + "'"))
        .orElse(
            Stream.of(
                "LOCALE 'C'",
                "LOCALE 'C.utf8'",
                "LOCALE 'C.utf8' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"));
  }

  @ParameterizedTest
  @MethodSource("listLocales")
  void derivesTheCollationsOfPostgres(String localeClause) throws Exception {
    try (ReferenceServer server = new ReferenceServer(null, "");
        SqlClient admin = new SqlClient(server.connect())) {
      admin.execute("CREATE DATABASE %s %s TEMPLATE template0".formatted(DATABASE, localeClause));
      String url =
          "jdbc:postgresql://127.0.0.1:%d/%s?user=convoy".formatted(server.getPort(), DATABASE);
      try (SqlClient postgres = new SqlClient(DriverManager.getConnection(url));
          TestCluster cluster = new TestCluster(1, 1);
          SqlClient convoy = cluster.connectAs(1, "convoy")) {
        postgres.execute(CollationGenerator.SCHEMA);
        generateDefinitions(postgres);
        for (int index = 0; index < QUERY_COUNT; index++) {
          addProbe(
              index % 4 == 0
                  ? "(" + generator.generateCondition(Scope.SUBQUERIES) + ")::text"
                  : generator.generateValue(Scope.SUBQUERIES),
              "towns");
        }
        assertThat(
                runCommand(cluster, "import", dumpDatabase(server), "--byte-order-text")
                    .getCheckedOutput())
            .doesNotContainPattern("left out: (?!CREATE DATABASE)");
        postgres.execute("CREATE ROLE " + READER + " IN ROLE pg_read_all_data");
        convoy.execute("CREATE ROLE " + READER + " IN ROLE pg_read_all_data");
        assertSameResults(postgres, convoy);

        Path backup = directory.resolve("backup");
        runCommand(cluster, "backup", "--directory", backup).getCheckedOutput();
        try (TestCluster restored = new TestCluster(1, 1);
            SqlClient client = restored.connectAs(1, "convoy")) {
          runCommand(restored, "restore", "--directory", backup).getCheckedOutput();
          assertSameResults(postgres, client);
        }
      }
    }
  }

  private void addProbe(String value, String source) {
    queries.add("SELECT upper(%1$s), lower(%1$s) FROM %2$s".formatted(value, source));
  }

  private void generateDefinitions(SqlClient postgres) {
    for (int index = 0; index < DEFINITION_COUNT; index++) {
      String value = generator.generateValue(Scope.SUBQUERIES);
      String select = "SELECT %s AS value FROM public.towns".formatted(value);
      if (tryQuery(postgres, select).isPresent()) {
        // With data, PostgreSQL takes the collations from the plan, which its own dump does not
        // keep.
        if (tryExecute(
            postgres,
            """
            CREATE VIEW view_%1$d AS %2$s;
            CREATE MATERIALIZED VIEW stored_%1$d AS %2$s WITH NO DATA; REFRESH MATERIALIZED VIEW stored_%1$d
            """
                .formatted(index, select))) {
          addProbe("value", "view_" + index);
          addProbe("value", "stored_" + index);
        }
        if (tryExecute(
            postgres,
            """
            CREATE FUNCTION quoted_%1$d(a text) RETURNS text LANGUAGE sql AS $$SELECT upper(a || %2$s) FROM public.towns$$;
            CREATE FUNCTION atomic_%1$d(a text) RETURNS text BEGIN ATOMIC SELECT upper(a || %2$s) FROM public.towns; END
            """
                .formatted(index, value))) {
          addProbe("quoted_%d(%s)".formatted(index, generator.generateValue(Scope.ROW)), "towns");
          addProbe("atomic_%d(%s)".formatted(index, generator.generateValue(Scope.ROW)), "towns");
        }
      }
      generatePolicy(postgres, "guarded_" + index);
      generateConstraints(postgres, "checked_" + index);
    }
    for (String base :
        List.of(
            "text",
            "text COLLATE \"C\"",
            "text COLLATE \"C.utf8\"",
            "name",
            "code",
            "word COLLATE \"C\"")) {
      String name = "domain_" + queries.size();
      assertThat(
              tryExecute(
                  postgres,
                  "CREATE DOMAIN %s AS %s CHECK (upper(VALUE) <> 'Ä')".formatted(name, base)))
          .isTrue();
      queries.add("SELECT upper('ä'::%s)".formatted(name));
    }
  }

  private void generatePolicy(SqlClient postgres, String table) {
    if (tryExecute(
        postgres,
        """
        CREATE TABLE %1$s AS TABLE towns; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON %1$s USING (%2$s)
        """
            .formatted(table, generator.generateCondition(Scope.FUNCTIONS)))) {
      queries.add("SET ROLE %s|SELECT count(*) FROM %s".formatted(READER, table));
    }
  }

  private void generateConstraints(SqlClient postgres, String table) {
    if (tryExecute(
        postgres,
        "CREATE TABLE %s (LIKE towns, CHECK (%s))"
            .formatted(table, generator.generateCondition(Scope.FUNCTIONS)))) {
      queries.add("INSERT INTO %s TABLE towns RETURNING id".formatted(table));
    }
    if (tryExecute(
        postgres,
        "CREATE TABLE %1$s_key AS TABLE towns; CREATE UNIQUE INDEX ON %1$s_key (id) WHERE %2$s"
            .formatted(table, generator.generateCondition(Scope.ROW)))) {
      queries.add("INSERT INTO %s_key TABLE towns RETURNING id".formatted(table));
    }
  }

  private void assertSameResults(SqlClient postgres, SqlClient convoy) throws SQLException {
    List<String> mismatches = new ArrayList<>();
    int comparedCount = 0;
    for (String query : queries) {
      String expected = getResult(postgres, query);
      if (!expected.startsWith("error") || expected.startsWith("error 23")) {
        comparedCount++;
        String actual = getResult(convoy, query);
        if (!actual.equals(expected)) {
          mismatches.add("%s%n  expected %s, got %s%n".formatted(query, expected, actual));
        }
      }
    }
    System.out.printf("Compared %d of %d statements.%n", comparedCount, queries.size());
    assertThat(comparedCount).isGreaterThan(queries.size() / 2);
    assertThat(mismatches).isEmpty();
  }

  /** {@code query} may begin with a SET statement and a bar. Its changes are rolled back. */
  private static String getResult(SqlClient client, String query) throws SQLException {
    int queryStart = query.startsWith("SET ") ? query.indexOf('|') + 1 : 0;
    client.execute("BEGIN; " + query.substring(0, Math.max(0, queryStart - 1)));
    try {
      return client.queryRows(query.substring(queryStart)).toString();
    } catch (SQLException failure) {
      String state = failure.getSQLState();
      return "error " + state + (state.startsWith("23") ? "" : " " + failure.getMessage());
    } finally {
      client.execute("ROLLBACK");
    }
  }

  private static Optional<List<String>> tryQuery(SqlClient postgres, String sql) {
    try {
      return Optional.of(postgres.queryRows(sql));
    } catch (SQLException _) {
      return Optional.empty();
    }
  }

  private static boolean tryExecute(SqlClient postgres, String sql) {
    try {
      postgres.execute(sql);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private Path dumpDatabase(ReferenceServer server) {
    Path dump = directory.resolve("dump.sql");
    CommandResult.run(
            Map.of(),
            List.of(
                "pg_dump",
                "--host=127.0.0.1",
                "--port=" + server.getPort(),
                "--username=convoy",
                "--create",
                "--no-owner",
                "--file=" + dump,
                DATABASE))
        .getCheckedOutput();
    return dump;
  }
}
