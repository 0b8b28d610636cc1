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

/** Dumps with more INSERT statements than one transaction can hold on a small node. */
@Timeout(600)
final class StagedDumpTest {
  private static final int ROW_COUNT = 40_000;

  @TempDir Path directory;

  @Test
  void importsALargeDumpOfInsertsOnManyShards() throws IOException, SQLException {
    Path dump =
        writeDump("CREATE TABLE public.notes (\n    id integer,\n    note text\n);\n", "", "");
    try (TestCluster cluster = new TestCluster(1, 192, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput())
          .contains(ROW_COUNT + " rows loaded")
          .doesNotContain("ANALYZE failed");
      assertThat(client.queryValue("SELECT count(*), count(DISTINCT id) FROM notes"))
          .isEqualTo(ROW_COUNT + "|" + ROW_COUNT);
    }
  }

  @Test
  void keepsTheFirstRowOfEachKeyAndAppliesDefaults() throws IOException, SQLException {
    Path dump =
        writeDump(
            "",
            " ON CONFLICT DO NOTHING",
            "INSERT INTO public.notes VALUES (1, 'repeated') ON CONFLICT DO NOTHING;\n");
    try (TestCluster cluster = new TestCluster(1, 64, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "CREATE TABLE notes (id integer PRIMARY KEY, note text, source text DEFAULT 'a;b'); INSERT INTO notes VALUES (0, 'stored', 'client')");
      client.execute(
          """
          ALTER TABLE notes ADD loaded_at timestamptz DEFAULT now();
          ALTER TABLE notes ADD is_imported boolean;
          ALTER TABLE notes ALTER is_imported SET DEFAULT current_user IN ('convoy', 'etl')""");
      assertThat(TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput())
          .contains((ROW_COUNT - 1) + " rows loaded");
      assertThat(
              client.queryRows(
                  "SELECT length(note), source, count(*) FROM notes GROUP BY 1, 2 ORDER BY 1"))
          .containsExactly("6|client|1", "4096|a;b|" + (ROW_COUNT - 1));
      assertThat(
              client.queryValue(
                  "SELECT count(is_imported), count(DISTINCT loaded_at) FROM notes WHERE id > 0"))
          .isEqualTo((ROW_COUNT - 1) + "|1");
    }
  }

  @Test
  void skipsRowsByEachUniqueKeyAndByNoForeignKey() throws IOException, SQLException {
    Path dump = writeDump("", " ON CONFLICT DO NOTHING", "");
    try (TestCluster cluster = new TestCluster(1, 64, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          """
          CREATE TABLE parcels (id integer PRIMARY KEY);
          CREATE TABLE notes (id integer REFERENCES parcels NOT ENFORCED, note text);
          INSERT INTO notes SELECT generate_series(0, 99), 'stored'""");
      assertThat(TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput())
          .contains(ROW_COUNT + " rows loaded");
      client.execute(
          """
          DROP TABLE notes; CREATE TABLE notes (id integer UNIQUE, note text, number serial PRIMARY KEY);
          INSERT INTO notes SELECT generate_series(0, 99), 'stored'""");
      assertThat(TransferCommands.runCommand(cluster, "import", dump).getCheckedOutput())
          .contains((ROW_COUNT - 100) + " rows loaded");
    }
  }

  /** The longest statement exceeds the node's memory, and a staged load would need SELECT. */
  @Test
  void importsWithOnlyTheInsertPrivilege() throws IOException, SQLException {
    int rowCount = 200_000;
    Path dump = directory.resolve("loads.sql");
    try (Writer writer = Files.newBufferedWriter(dump)) {
      for (int id = 0; id < rowCount; id++) {
        writer.write(
            "INSERT INTO public.loads VALUES (%d, %d, '%032d') ON CONFLICT DO NOTHING;\n"
                .formatted(id, id, id));
      }
    }
    try (TestCluster cluster = new TestCluster(1, 16, "--memory", "512m");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "CREATE TABLE loads (id integer PRIMARY KEY, weight integer, note text); CREATE USER loader; GRANT INSERT ON loads TO loader");
      assertThat(
              TransferCommands.runCommand(cluster, "import", dump, "--user", "loader")
                  .getCheckedOutput())
          .contains(rowCount + " rows loaded");
      assertThat(client.queryValue("SELECT count(*) FROM loads")).isEqualTo("" + rowCount);
    }
  }

  private Path writeDump(String prefix, String conflictClause, String suffix) throws IOException {
    Path dump = directory.resolve("notes.sql");
    String note = "x".repeat(4096);
    try (Writer writer = Files.newBufferedWriter(dump)) {
      writer.write(prefix);
      for (int id = 0; id < ROW_COUNT; id++) {
        writer.write(
            "INSERT INTO public.notes VALUES (%d, '%s')%s;\n".formatted(id, note, conflictClause));
      }
      writer.write(suffix);
    }
    return dump;
  }
}
