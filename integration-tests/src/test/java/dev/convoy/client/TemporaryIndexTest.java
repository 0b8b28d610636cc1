package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TemporaryIndexTest {
  private static final String INDEXES =
      "SELECT indexname FROM pg_indexes WHERE schemaname = 'public' AND tablename = 'hidden_loads'";

  @Test
  void hidesAPermanentIndexAsInPostgres() throws SQLException, IOException {
    try (SqlClient convoy = TestCluster.getShared().connectAs(1, "convoy");
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      for (String sql :
          List.of(
              "SELECT 1",
              "DROP INDEX hidden_loads_id_idx",
              "DROP INDEX pg_temp.hidden_loads_id_idx",
              "DROP INDEX public.hidden_loads_id_idx",
              "BEGIN; DROP INDEX hidden_loads_id_idx; ROLLBACK",
              "BEGIN; SAVEPOINT s; DROP TABLE hidden_loads; ROLLBACK TO s; COMMIT",
              "TRUNCATE hidden_loads",
              "ALTER TABLE hidden_loads RENAME TO renamed_loads",
              "ALTER TABLE hidden_loads RENAME TO renamed_loads; DROP TABLE renamed_loads",
              "DISCARD TEMP")) {
        assertThat(dropIndexAfter(convoy, sql)).as(sql).isEqualTo(dropIndexAfter(reference, sql));
      }
    }
  }

  /** Returns the remaining permanent indexes. */
  private static List<String> dropIndexAfter(SqlClient client, String sql) throws SQLException {
    client.execute("CREATE TABLE hidden_loads (id integer); CREATE INDEX ON hidden_loads (id)");
    try {
      client.execute("CREATE TEMP TABLE hidden_loads (id integer)");
      client.execute("CREATE INDEX ON hidden_loads (id)");
      client.execute(sql);
      client.execute("DROP INDEX hidden_loads_id_idx");
      return client.queryRows(INDEXES);
    } finally {
      client.execute("DISCARD TEMP; DROP TABLE public.hidden_loads");
    }
  }
}
