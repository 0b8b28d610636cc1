package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads the {@link FormatFixture#FORMAT_4}. If this test fails, a change has broken stored data; do
 * not replace the fixture.
 */
class Format4Test {
  @Test
  void opensAndExtendsTheDirectoryOfAKilledNode() throws Exception {
    try (TestCluster cluster = new TestCluster(1, FormatFixture.SHARD_COUNT)) {
      FormatFixture.FORMAT_4.startStoredNode(cluster);
      checkDatabase(cluster);
      try (SqlClient client = cluster.connectAs(1, "convoy")) {
        assertThat(client.queryValue("SELECT state FROM convoy.subscriptions"))
            .isEqualTo("disabled");
        assertThat(client.queryValue("SHOW convoy.cluster_version")).isEqualTo("6");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"repository, " + FormatFixture.SHARD_COUNT, "repository, 2", "directory, 2"})
  void restoresAndExtendsABackup(String option, int shardCount, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(1, shardCount)) {
      FormatFixture.FORMAT_4.restoreBackup(cluster, option, directory);
      checkDatabase(cluster);
    }
  }

  private static void checkDatabase(TestCluster cluster) throws IOException, SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      // Release 0.3.0 printed no call with its signature.
      assertThat(FormatFixture.listDefinitions(client))
          .map(CallSignatures::removeClauses)
          .containsExactlyElementsOf(FormatFixture.FORMAT_4.readExpectedDefinitions());
      FormatFixture.FORMAT_4.checkRows(client);
    }
  }
}
