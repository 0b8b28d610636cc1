package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup with views that an earlier release has left invalid. */
class InvalidViewRestoreTest {
  @TempDir Path directory;

  @Test
  void restoresEverythingElse() throws IOException, SQLException {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=2
        snapshot_version=7
        part_count=0
        statement_count=4
        statement.0=CREATE VIEW "restored_sum" ("a") AS SELECT 'a'::text + 1
        statement.0.kind=view
        statement.0.table=
        statement.1=CREATE VIEW "restored_above" ("a") AS TABLE restored_sum
        statement.1.kind=view
        statement.1.table=
        statement.2=CREATE VIEW "restored_valid" ("a") AS SELECT 1
        statement.2.kind=view
        statement.2.table=
        statement.3=GRANT SELECT ON "restored_sum" TO "public"
        statement.3.kind=privileges
        statement.3.table=restored_sum
        """);
    TestCluster cluster = TestCluster.getShared();
    CommandResult result =
        TransferCommands.runCommand(cluster, "restore", "--directory", directory);
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output().lines().filter(line -> line.startsWith("left out: "))).hasSize(3);
    assertThat(TransferCommands.runCommand(cluster, "restore", "--directory", directory).output())
        .contains("\"restored_valid\" already exists")
        .doesNotContain("is restored");
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(client.queryValue("TABLE restored_valid")).isEqualTo("1");
      client.execute("DROP VIEW restored_valid");
    }
  }
}
