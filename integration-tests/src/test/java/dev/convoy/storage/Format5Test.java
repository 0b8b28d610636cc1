package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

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
 * Reads the {@link FormatFixture#FORMAT_5}. If this test fails, a change has broken stored data; do
 * not replace the fixture.
 */
class Format5Test {
  @Test
  void opensAndExtendsTheDirectoryOfAKilledNode() throws Exception {
    try (TestCluster cluster = new TestCluster(1, FormatFixture.SHARD_COUNT)) {
      FormatFixture.FORMAT_5.startStoredNode(cluster);
      checkDatabase(cluster);
    }
  }

  @ParameterizedTest
  @CsvSource({"repository, " + FormatFixture.SHARD_COUNT, "directory, 2"})
  void restoresAndExtendsABackup(String option, int shardCount, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(1, shardCount)) {
      FormatFixture.FORMAT_5.restoreBackup(cluster, option, directory);
      checkDatabase(cluster);
    }
  }

  private static void checkDatabase(TestCluster cluster) throws IOException, SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(FormatFixture.listDefinitions(client))
          .containsExactlyElementsOf(FormatFixture.FORMAT_5.readExpectedDefinitions());
      FormatFixture.FORMAT_5.checkRows(client);
    }
  }
}
