package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores what only version 0.1.0 could store. */
class FirstFormatRestoreTest {
  @Test
  void makesNoSettingALimit(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=1
        snapshot_version=9
        table_count=0
        statement_count=1
        statement.0=CREATE ROLE "packer" LOGIN; ALTER ROLE "packer" SET search_path = '$user, public'; ALTER ROLE "packer" SET statement_timeout = '5min'
        """);
    try (TestCluster cluster = new TestCluster(1, 1)) {
      TransferCommands.runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
      try (SqlClient packer = cluster.connectAs(1, "packer")) {
        assertThat(packer.queryValue("SHOW statement_timeout")).isEqualTo("5min");
        assertThat(packer.queryValue("SHOW search_path")).isEqualTo("\"$user\", public");
        packer.execute("SET statement_timeout = '6min'");
      }
    }
  }

  @Test
  void restoresARowAboveTheLimit(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=1
        snapshot_version=7
        statement_count=1
        statement.0=CREATE TABLE "notes" ("note" text) WITH (shard_key = 'note')
        table_count=1
        table.0.name=notes
        table.0.row_count=1
        """);
    try (var output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("table-0.copy.gz")))) {
      output.write(("x".repeat(65 << 20) + "\n").getBytes(StandardCharsets.UTF_8));
    }
    try (TestCluster cluster = new TestCluster(1, 2, "--memory", "2g");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      TransferCommands.runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
      assertThat(client.queryValue("SELECT length(note) >> 20 FROM notes")).isEqualTo("65");
    }
  }

  @Test
  void leavesOutNoViewForLackOfMemory(@TempDir Path directory) throws Exception {
    StringBuilder manifest =
        new StringBuilder("format=1\nsnapshot_version=7\ntable_count=0\nstatement_count=17\n");
    for (int index = 0; index < 17; index++) {
      manifest.append(
          "statement.%1$d=CREATE VIEW \"v%1$d\" AS SELECT '%2$s' AS note\n"
              .formatted(index, "x".repeat(4 << 20)));
    }
    Files.writeString(directory.resolve("manifest.properties"), manifest);
    try (TestCluster cluster = new TestCluster(1, 1)) {
      CommandResult result =
          TransferCommands.runCommand(cluster, "restore", "--directory", directory);
      assertThat(result.output())
          .contains("on nodes with more --memory")
          .doesNotContain("left out");
      assertThat(result.exitStatus()).isEqualTo(1);
    }
  }
}
