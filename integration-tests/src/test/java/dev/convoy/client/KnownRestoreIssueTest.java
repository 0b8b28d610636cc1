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

class KnownRestoreIssueTest {
  /** The rest of repairs-2. The role had chosen the value itself, and could raise it. */
  @Test
  void makesAnOwnSettingALimit(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=2
        snapshot_version=9
        part_count=0
        statement_count=1
        statement.0=CREATE ROLE "packer" INHERIT LOGIN; ALTER ROLE "packer" SET statement_timeout = '5min'
        statement.0.kind=role
        statement.0.table=
        """);
    try (TestCluster cluster = new TestCluster(1, 1)) {
      TransferCommands.runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
      try (SqlClient packer = cluster.connectAs(1, "packer")) {
        packer.assertFails("42501", "SET statement_timeout = '6min'");
      }
    }
  }

  /**
   * A known issue: journal/fixes/transfer/restore_limits_K59.md. Once it is fixed, expect the row
   * instead.
   */
  @Test
  void refusesARowAboveTheLimit(@TempDir Path directory) throws Exception {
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
    try (TestCluster cluster = new TestCluster(1, 2)) {
      CommandResult result =
          TransferCommands.runCommand(cluster, "restore", "--directory", directory);
      assertThat(result.output()).containsAnyOf("row is too big", "out of memory");
      assertThat(result.exitStatus()).isEqualTo(1);
    }
  }
}
