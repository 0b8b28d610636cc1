package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class KnownImportIssueTest {
  /**
   * A known issue: journal/upgrades-9_large_dump_of_inserts.md. Once it is fixed, expect all rows.
   */
  @Test
  void refusesALargeDumpOfInsertsOnManyShards(@TempDir Path directory)
      throws IOException, SQLException {
    Path dump = directory.resolve("notes.sql");
    String note = "x".repeat(4096);
    try (Writer writer = Files.newBufferedWriter(dump)) {
      writer.write("CREATE TABLE public.notes (\n    id integer,\n    note text\n);\n");
      for (int id = 0; id < 40_000; id++) {
        writer.write("INSERT INTO public.notes VALUES (%d, '%s');\n".formatted(id, note));
      }
    }
    try (TestCluster cluster = new TestCluster(1, 192, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(TransferCommands.runCommand(cluster, "import", dump).output())
          .contains("notes: not loaded", "use COPY");
      assertThat(client.queryValue("SELECT count(*) FROM notes")).isEqualTo("0");
    }
  }
}
