package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

final class LoadedRowsTest {
  private SqlClient client;

  @BeforeEach
  void createTable() throws SQLException {
    client = new SqlClient(TestCluster.getShared().connect(1));
    client.execute("CREATE TABLE loaded_lines (id serial PRIMARY KEY, line integer, code text)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    client.execute("DROP TABLE loaded_lines");
    client.close();
  }

  @Test
  void numbersCopiedRowsInInputOrder() throws Exception {
    String input =
        IntStream.range(0, 200_000)
            .mapToObj(line -> line + "\t" + "c".repeat(30) + "\n")
            .collect(Collectors.joining());
    client
        .connection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY loaded_lines (line, code) FROM STDIN", new StringReader(input));

    assertThat(
            client.queryValue(
                "SELECT count(*) FILTER (WHERE line = position) FROM (SELECT line, row_number() OVER (ORDER BY id) - 1 AS position FROM loaded_lines) t"))
        .isEqualTo("200000");
  }

  @Test
  void buildsAPartialIndexWhosePredicateFailsOnInvisibleRows() throws SQLException {
    String createIndex =
        "CREATE INDEX loaded_by_line ON loaded_lines (line) WHERE code::integer > 5";
    client.execute(
        "INSERT INTO loaded_lines SELECT i, i % 10, CASE WHEN i % 20 = 0 THEN 'none' ELSE '7' END FROM generate_series(1, 60000) i");
    client.assertFails("22P02", createIndex);
    client.execute("DELETE FROM loaded_lines WHERE code = 'none'");
    try (SqlClient other = new SqlClient(TestCluster.getShared().connect(2))) {
      other.execute(
          "BEGIN; INSERT INTO loaded_lines SELECT -i, 0, 'none' FROM generate_series(1, 20000) i");

      client.execute(createIndex);
      client.execute("ANALYZE loaded_lines");
    }
    assertThat(client.queryValue("SELECT count(*) FROM convoy_index.loaded_by_line"))
        .isEqualTo("57000");
  }
}
