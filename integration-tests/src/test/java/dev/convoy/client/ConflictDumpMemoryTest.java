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
final class ConflictDumpMemoryTest {
  private static final int ROW_COUNT = 200_000;

  /**
   * One statement with all rows exceeds the node's memory. The first row has no conflict clause, so
   * it is written before that statement fails, and must be rolled back.
   */
  @Test
  void importsEachRowOnceOnASmallNode(@TempDir Path directory) throws IOException, SQLException {
    Path dump = directory.resolve("loads.sql");
    try (Writer writer = Files.newBufferedWriter(dump)) {
      writer.write(
          "CREATE TABLE public.loads (\n    id integer,\n    weight integer,\n    note text\n);\n");
      for (int id = 0; id < ROW_COUNT; id++) {
        writer.write(
            "INSERT INTO public.loads VALUES (%d, %d, '%032d')%s;\n"
                .formatted(id, id, id, id == 0 ? "" : " ON CONFLICT DO NOTHING"));
      }
    }
    try (TestCluster cluster = new TestCluster(1, 16, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput())
          .contains(ROW_COUNT + " rows loaded");
      assertThat(client.queryValue("SELECT count(*), count(DISTINCT id) FROM loads"))
          .isEqualTo(ROW_COUNT + "|" + ROW_COUNT);
    }
  }
}
