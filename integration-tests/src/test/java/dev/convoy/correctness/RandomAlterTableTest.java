package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ALTER TABLE with several actions stores what PostgreSQL stores, and fails if it fails. */
@Timeout(300)
final class RandomAlterTableTest {
  private static final int STATEMENT_COUNT = Integer.getInteger("random.statementCount", 100);
  private static final List<String> COLUMN_NAMES = List.of("a", "b", "c", "d");
  private static final List<String> ACTIONS =
      List.of(
          "ADD %s integer",
          "ADD %s integer NOT NULL DEFAULT 7",
          "ADD IF NOT EXISTS %s integer DEFAULT 8",
          "ADD IF NOT EXISTS %s integer DEFAULT 9 + floor(random())",
          "ADD IF NOT EXISTS %s integer PRIMARY KEY",
          "DROP %s",
          "DROP IF EXISTS %s",
          "ADD PRIMARY KEY (id, %s)",
          "ALTER %s SET DEFAULT 5",
          "ALTER %s DROP DEFAULT",
          "ALTER %s SET NOT NULL",
          "ALTER %s DROP NOT NULL");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER a SET DEFAULT 5, ALTER a DROP DEFAULT",
        "ALTER a SET NOT NULL, ALTER a DROP NOT NULL",
        "ADD IF NOT EXISTS a integer DEFAULT 8, DROP a",
        "ADD d integer, DROP d",
        "ADD d integer, DROP IF EXISTS d",
        "ALTER d SET DEFAULT 5, ADD d integer DEFAULT 7",
        "ADD PRIMARY KEY (id, d), ADD d integer DEFAULT 7",
        "ADD IF NOT EXISTS a integer PRIMARY KEY",
        "ALTER a SET NOT NULL, DROP c, ADD c integer",
        "ALTER a SET NOT NULL, RENAME a TO d",
        "ADD d integer DEFAULT 1 DEFAULT 2"
      })
  void matchesPostgres(String actions) throws IOException, SQLException {
    compareResults(List.of(actions));
  }

  @Test
  void matchesPostgresOnRandomActions() throws IOException, SQLException {
    Random random = new Random(1);
    compareResults(Stream.generate(() -> generateActions(random)).limit(STATEMENT_COUNT).toList());
  }

  private static String generateActions(Random random) {
    return Stream.generate(() -> ACTIONS.get(random.nextInt(ACTIONS.size())))
        .limit(random.nextInt(2, 5))
        .map(action -> action.formatted(COLUMN_NAMES.get(random.nextInt(COLUMN_NAMES.size()))))
        .collect(Collectors.joining(", "));
  }

  private static void compareResults(List<String> actionLists) throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient postgres = new SqlClient(ReferenceServer.getShared().connect())) {
      for (String actions : actionLists) {
        assertThat(alterNewTable(convoy, actions))
            .as(actions)
            .isEqualTo(alterNewTable(postgres, actions));
      }
    }
  }

  /** Returns whether {@code actions} succeed, and then the columns, indexes and rows. */
  private static List<String> alterNewTable(SqlClient client, String actions) throws SQLException {
    client.execute(
        """
        CREATE TABLE action_order (id integer, a integer DEFAULT 3, b integer NOT NULL DEFAULT 4, c integer);
        CREATE INDEX action_order_a ON action_order (a);
        CREATE INDEX action_order_b ON action_order (b) WHERE c > 0;
        INSERT INTO action_order VALUES (1, 10, 100, NULL), (2, 20, 200, 2000)""");
    try {
      List<String> results = new ArrayList<>();
      for (String sql :
          List.of(
              "ALTER TABLE action_order " + actions,
              "INSERT INTO action_order (id) VALUES (3)",
              "INSERT INTO action_order (id) VALUES (3)")) {
        results.add(
            QueryOutcome.execute(client.connection(), sql).error() == null
                ? "succeeded"
                : "failed");
      }
      for (String sql :
          List.of(
              "SELECT column_name, is_nullable FROM information_schema.columns WHERE table_name = 'action_order' ORDER BY ordinal_position",
              "SELECT indexname FROM pg_indexes WHERE indexname IN ('action_order_a', 'action_order_b') ORDER BY 1",
              "SELECT * FROM action_order ORDER BY id")) {
        results.addAll(client.queryRows(sql));
      }
      return results;
    } finally {
      client.execute("DROP TABLE action_order");
    }
  }
}
