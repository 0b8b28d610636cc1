package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reused plan reads the same values of its session as the first execution. */
final class SessionInputTest {
  private static final int EXECUTION_COUNT = 4;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 4);
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          """
          CREATE USER north; CREATE USER south;
          CREATE TABLE orders (id integer PRIMARY KEY, tenant text, weight integer, day date);
          INSERT INTO orders SELECT n, CASE n % 2 WHEN 0 THEN 'north' ELSE 'south' END, 10 * n, '2001-01-01'
          FROM generate_series(1, 5000) n;
          ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
          CREATE POLICY own_orders ON orders USING (tenant = current_user);
          GRANT SELECT ON orders TO north;
          CREATE FUNCTION public.current_database() RETURNS text LANGUAGE sql RETURN 'overload'""");
      client.execute("ANALYZE");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "weight + least(current_setting('portal.limit')::integer, $3); 27",
        "current_setting('portal.zone') || $2; south/x",
        "day > current_date - current_setting('portal.limit')::integer; f",
        "now() - (current_setting('portal.limit') || ' days')::interval > day; t",
        "$2 || current_setting('portal.limit') || current_setting('portal.zone') || tenant; /x30southnorth",
        "current_database(); convoy"
      })
  void returnsTheSameValueInEachExecution(String expression, String expected) throws SQLException {
    try (SqlClient client = connectAsNorth()) {
      client.execute(
          "PREPARE lookup (integer, text, integer) AS SELECT %s FROM orders WHERE id = $1"
              .formatted(expression));
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        assertThat(client.queryValue("EXECUTE lookup (2, '/x', 7)")).isEqualTo(expected);
      }
    }
  }

  @Test
  void keepsTheRoleOfAPolicyApartFromTheSettings() throws SQLException {
    try (SqlClient client = connectAsNorth()) {
      client.execute(
          """
          PREPARE lookup (integer, text) AS
          SELECT id FROM (SELECT $2 || current_setting('portal.limit') || current_setting('portal.zone') AS label) labels, orders
          WHERE id = $1 AND label <> tenant""");
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        assertThat(client.queryRows("EXECUTE lookup (1, 'x')")).isEmpty();
        assertThat(client.queryRows("EXECUTE lookup (2, 'x')")).containsExactly("2");
      }
    }
  }

  private static SqlClient connectAsNorth() throws SQLException {
    SqlClient client = cluster.connectAs(1, "north");
    client.execute("SET portal.limit = 30; SET portal.zone = south");
    return client;
  }
}
