package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No result that a node of an earlier release may have computed is cached. */
@Timeout(180)
final class CacheUpgradeTest {
  private static final int EXECUTION_COUNT = 5;

  @Test
  void cachesResultsOnlyAfterFinalization() throws Exception {
    try (TestCluster cluster = StoredDefinitionUpgradeTest.openArchive("format-4/references.zip");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "CREATE TABLE pallets AS SELECT id FROM generate_series(1, 200000) id; ANALYZE pallets");
      assertThat(countCacheHits(client)).isZero();
      FormatFixture.runCommand(cluster, "admin", "finalize-upgrade");
      assertThat(countCacheHits(client)).isPositive();
    }
  }

  private static int countCacheHits(SqlClient client) throws SQLException {
    int hitCount = 0;
    for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
      assertThat(client.queryValue("SELECT count(DISTINCT md5(id::text)) FROM pallets"))
          .isEqualTo("200000");
      hitCount +=
          Integer.parseInt(client.queryValue("SELECT cached_subplan_count FROM convoy.last_query"));
    }
    return hitCount;
  }
}
