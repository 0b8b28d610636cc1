package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Values of a table must not reach a role that may use the table, but not select from it. */
class HiddenValueTest {
  private static final String SECRET = "NO93-8601";

  private SqlClient administrator;
  private SqlClient viewer;

  @BeforeEach
  void createRole() throws SQLException {
    administrator = TestCluster.getShared().connectAs(1, "convoy");
    administrator.execute(
        "CREATE USER hidden_viewer; CREATE TABLE hidden_payments (id integer, account text, PRIMARY KEY (id, account))");
    viewer = TestCluster.getShared().connectAs(1, "hidden_viewer");
  }

  @AfterEach
  void dropRole() throws SQLException {
    viewer.close();
    administrator.execute("DROP TABLE hidden_payments CASCADE; DROP ROLE hidden_viewer");
    administrator.close();
  }

  @Test
  void hidesFrequentValuesInPlans() throws SQLException, IOException {
    administrator.execute(
        """
        INSERT INTO hidden_payments
          SELECT n, CASE WHEN n <= 200000 THEN '%s' ELSE 'a' || n END FROM generate_series(1, 400000) n"""
            .formatted(SECRET));
    administrator.execute(
        """
        CREATE VIEW hidden_pairs AS SELECT count(*) FROM hidden_payments earlier
          JOIN hidden_payments later ON earlier.account = later.account AND earlier.id < later.id;
        GRANT SELECT ON hidden_pairs TO hidden_viewer""");
    administrator.execute("ANALYZE hidden_payments");
    String explain = "EXPLAIN TABLE hidden_pairs";
    assertThat(administrator.queryRows(explain)).anyMatch(line -> line.contains(SECRET));
    for (String sql : List.of(explain, "EXPLAIN (ANALYZE, ALTERNATIVES) TABLE hidden_pairs")) {
      assertThat(viewer.queryRows(sql))
          .anyMatch(line -> line.contains("?"))
          .noneMatch(line -> line.contains(SECRET));
    }
    viewer.execute("TABLE hidden_pairs");
    assertThat(readStatementPage("TABLE hidden_pairs"))
        .contains("hidden_payments")
        .doesNotContain(SECRET);
    administrator.execute("GRANT SELECT ON hidden_payments TO hidden_viewer");
    assertThat(viewer.queryRows(explain)).anyMatch(line -> line.contains(SECRET));
  }

  @Test
  void hidesTheRowsThatAViewExcludesInErrors() throws SQLException {
    administrator.execute(
        """
        INSERT INTO hidden_payments VALUES (1, '1'), (2, '%s');
        CREATE VIEW hidden_open AS SELECT * FROM hidden_payments p
          WHERE NOT EXISTS (SELECT FROM hidden_payments q WHERE q.id = p.id AND q.id > 1);
        CREATE VIEW hidden_total AS SELECT sum(account::integer) FROM hidden_payments;
        GRANT SELECT ON hidden_open, hidden_total TO hidden_viewer"""
            .formatted(SECRET));
    assertThat(administrator.assertFails("22P02", "TABLE hidden_total")).contains(SECRET);
    assertThat(viewer.assertFails("22P02", "TABLE hidden_total"))
        .contains("invalid text representation")
        .doesNotContain(SECRET);
    for (String condition :
        List.of(
            "account::integer = 1",
            "convoy_require(CASE account WHEN '1' THEN true END, 'QUERY_CANCELED', account)")) {
      for (String command : List.of("", "EXPLAIN ANALYZE ")) {
        // Whether the condition fails depends on the plan.
        String reply;
        try {
          reply =
              viewer
                  .queryRows(command + "SELECT id FROM hidden_open WHERE " + condition)
                  .toString();
        } catch (SQLException failure) {
          reply = failure.getMessage();
        }
        assertThat(reply).doesNotContain(SECRET);
      }
    }
  }

  @Test
  void hidesTheKeyOfADuplicate() throws SQLException, IOException {
    administrator.execute(
        "INSERT INTO hidden_payments VALUES (1, '%1$s'), (2, '%1$s'); GRANT UPDATE ON hidden_payments TO hidden_viewer"
            .formatted(SECRET));
    String update = "UPDATE hidden_payments SET id = 0";
    for (String sql : List.of(update, "BEGIN; " + update)) {
      assertThat(viewer.assertFails("23505", sql))
          .contains("hidden_payments_pkey")
          .doesNotContain(SECRET);
    }
    viewer.execute("ROLLBACK");
    assertThat(readStatementPage(update)).contains("hidden_payments_pkey").doesNotContain(SECRET);
    administrator.execute("GRANT SELECT ON hidden_payments TO hidden_viewer");
    assertThat(viewer.assertFails("23505", update)).contains(SECRET);
  }

  private String readStatementPage(String sql) throws SQLException, IOException {
    String queryId =
        viewer.queryValue("SELECT max(query_id) FROM convoy.query_log WHERE query = '" + sql + "'");
    URI page =
        URI.create(
            "http://127.0.0.1:" + TestCluster.getShared().getHttpPort(1) + "/query/" + queryId);
    try (InputStream body = page.toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
