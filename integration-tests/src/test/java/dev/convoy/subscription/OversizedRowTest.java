package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OversizedRowTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | convert_to(repeat('x', 105000000), 'UTF8')
          true | convert_to(repeat('x', 105000000), 'UTF8')
          true | convert_to(repeat('x', 22000000), 'UTF8')
          true | repeat(chr(10), 48000000)
          """)
  void failsAtRowThatExceedsHeap(boolean isCopied, String valueSql) throws Exception {
    try (ReferenceServer server = SourceServer.start(15);
        SqlClient source = new SqlClient(server.connect());
        TestCluster cluster = new TestCluster(1, 1, "--memory", "256m");
        SqlClient convoy = cluster.connectAs(1, "convoy")) {
      source.execute(
          "CREATE TABLE files AS SELECT %s AS content WITH NO DATA; CREATE PUBLICATION feed FOR TABLE files"
              .formatted(valueSql));
      String insertSql = "INSERT INTO files SELECT " + valueSql;
      if (isCopied) {
        source.execute(insertSql);
      }
      convoy.execute(SourceServer.formatCreate("feed", server));
      if (!isCopied) {
        SourceServer.assertSameRows(source, convoy, "feed");
        source.execute(insertSql);
      }
      SourceServer.waitForState(convoy, "feed", "state = 'failed'");
      assertThat(convoy.queryValue("SELECT last_error FROM convoy.subscriptions"))
          .containsPattern("row is (too big|longer than).*files.*copy_all");
      source.execute("TRUNCATE files; INSERT INTO files VALUES ('x')");
      convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION WITH (copy_all = true)");
      SourceServer.assertSameRows(source, convoy, "feed", "TABLE files");
    }
  }
}
