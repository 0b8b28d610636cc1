package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the pages as a headless browser has parsed them. */
class StatusPageTest {
  private final TestCluster cluster = TestCluster.getShared();
  @TempDir Path profileDirectory;

  @Test
  void showsNodesAndPlansWithSqlAsText() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(3))) {
      client.execute(
          "CREATE TABLE page_items AS SELECT id, id % 7 AS kind FROM generate_series(1, 100) id");
      client.queryRows(
          "SELECT '<b id=marker>' FROM page_items a WHERE id > (SELECT avg(id) FROM page_items b WHERE b.kind = a.kind)");
      String path = "/query/" + client.queryValue("SELECT query_id FROM convoy.last_query");
      assertThat(loadPage("/"))
          .contains(
              "<h1>Convoy node 3</h1>",
              "<span class=\"up\">up</span>",
              "<a href=\"" + path + "\">SELECT '&lt;b id=marker&gt;'")
          .doesNotContain("<b id=\"marker\"");
      assertThat(loadPage(path))
          .contains(
              "<li><b>Scan</b> page_items",
              "batched_apply",
              "chosen",
              "lost",
              "Round trips",
              "Skew")
          .doesNotContain("<b id=\"marker\"");
    }
  }

  private String loadPage(String path) {
    return CommandResult.run(
            Map.of(),
            List.of(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profileDirectory,
                "--dump-dom",
                "http://127.0.0.1:" + cluster.getHttpPort(3) + path))
        .getCheckedOutput();
  }
}
