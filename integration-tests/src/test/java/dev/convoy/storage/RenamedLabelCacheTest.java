package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cached partial aggregates of a segment do not outlive the labels of an enum. */
final class RenamedLabelCacheTest {
  private static final String GROUPED_QUERY =
      "SELECT phase::text, count(*) FROM jobs GROUP BY 1 ORDER BY 1";
  private static final String FILTERED_QUERY =
      "SELECT count(*), max(id) FROM jobs WHERE length(phase::text) + id % 2 > 5";

  @Test
  void usesTheNewLabel() throws SQLException {
    try (TestCluster cluster = new TestCluster(1, 1);
        SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("CREATE TYPE phase AS ENUM ('new', 'done')");
      client.execute("CREATE TABLE jobs (id integer, phase phase)");
      client.execute(
          "INSERT INTO jobs SELECT id, CASE WHEN id % 4 = 0 THEN 'new'::phase ELSE 'done' END FROM generate_series(1, 100000) id");
      for (int run = 0; run < 6; run++) {
        // A new version of the table prevents a hit on the whole result.
        client.execute("INSERT INTO jobs VALUES (0, 'done'); DELETE FROM jobs WHERE id = 0");
        assertThat(client.queryRows(GROUPED_QUERY)).isEqualTo(List.of("done|75000", "new|25000"));
        assertThat(client.queryValue(FILTERED_QUERY)).startsWith("0|");
      }
      client.execute("ALTER TYPE phase RENAME VALUE 'new' TO 'queued'");
      assertThat(client.queryRows(GROUPED_QUERY)).containsExactly("done|75000", "queued|25000");
      assertThat(client.queryValue(FILTERED_QUERY)).isEqualTo("25000|100000");
    }
  }
}
