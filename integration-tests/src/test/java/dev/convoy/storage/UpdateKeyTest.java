package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An UPDATE skips the uniqueness check only if it leaves the whole primary key alone. */
class UpdateKeyTest {
  @Test
  void keepsKeysUnique() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          "CREATE TABLE update_keys (id integer, part integer, amount integer, PRIMARY KEY (id, part))");
      client.execute(
          "INSERT INTO update_keys SELECT i / 2, i % 2, 0 FROM generate_series(0, 39999) i");
      // Few rows are logged as a list, and many as a segment.
      for (String rows : List.of("id = 7", "id < 15000")) {
        client.execute("UPDATE update_keys SET amount = amount + 1, id = id WHERE " + rows);
        client.assertFails("23505", "INSERT INTO update_keys VALUES (7, 0, 0)");
        client.assertFails("23505", "UPDATE update_keys SET part = 1 WHERE part = 0 AND " + rows);
        client.assertFails("23505", "UPDATE update_keys SET id = id + 1 WHERE " + rows);
        client.assertFails(
            "23505",
            "UPDATE update_keys t SET part = o.part FROM update_keys o WHERE o.id = t.id AND o.part = 1 AND t.part = 0 AND t."
                + rows);
      }
      assertThat(client.queryValue("SELECT count(*) FROM update_keys")).isEqualTo("40000");
      assertThat(client.queryValue("SELECT sum(amount) FROM update_keys")).isEqualTo("30002");
    }
  }

  @Test
  void checksTheKeysOfTheRowsThatFollowAFullBuffer() throws SQLException {
    int rowCount = PayloadEncoder.MAX_ROW_COUNT + 1;
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute("CREATE TABLE full_buffer (id integer, part integer, PRIMARY KEY (id, part))");
      client.execute("INSERT INTO full_buffer VALUES (1, " + rowCount + ")");
      client.assertFails(
          "23505",
          "INSERT INTO full_buffer SELECT 1, i FROM generate_series(1, " + rowCount + ") i");
      assertThat(client.queryValue("SELECT count(*) FROM full_buffer")).isEqualTo("1");
    }
  }
}
