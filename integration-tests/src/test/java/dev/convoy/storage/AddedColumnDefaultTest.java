package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The value that ADD COLUMN gives the existing rows. */
class AddedColumnDefaultTest {
  @Test
  void refusesADefaultOutsideTheRangeOfItsType() throws SQLException {
    for (String column :
        List.of(
            "date DEFAULT DATE '5874897-12-31' + 5",
            "date[] DEFAULT ARRAY[DATE '5874897-12-31' + 5]",
            "timestamp DEFAULT TIMESTAMP '4714-11-24 BC' - INTERVAL '5 days'")) {
      try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
        client.execute("BEGIN; CREATE TABLE added_default_parcels AS SELECT 1 AS id");
        client.assertFails("22008", "ALTER TABLE added_default_parcels ADD due " + column);
      }
    }
  }

  @Test
  void givesExistingRowsTheFirstDefaultInARewrite() throws SQLException {
    try (SqlClient client = TestCluster.getShared().connectAs(1, "convoy")) {
      client.execute(
          """
          BEGIN; CREATE TABLE added_default_parcels AS SELECT 1 AS id;
          ALTER TABLE added_default_parcels
            ADD status text DEFAULT 'archived', ALTER status SET DEFAULT 'open',
            ADD token uuid, ALTER token SET DEFAULT gen_random_uuid(),
            ADD weight integer NOT NULL DEFAULT 3 + random() * 0, ALTER weight SET DEFAULT 4;
          INSERT INTO added_default_parcels (id) VALUES (2)""");
      assertThat(
              client.queryRows(
                  "SELECT id, status, token IS NULL, weight FROM added_default_parcels ORDER BY id"))
          .containsExactly("1|archived|t|3", "2|open|f|4");
    }
  }
}
