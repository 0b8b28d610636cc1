package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Killed nodes return to file backups, on a machine that keeps their sync records. */
final class FileRestoreTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** No disk holds the last commit, and no running node remembers it. */
  @Test
  void refusesOlderStateAfterAllDisksAreRestored() throws Exception {
    try (Scenario scenario = new Scenario(directory, "all all all", 2)) {
      FaultyCluster cluster = scenario.getCluster();
      cluster.stopNodes(cluster.getNodeIds());
      cluster.getNodeIds().forEach(cluster::saveBackup);
      scenario.startNodes(1, 2, 3);
      scenario.waitUntilUp(1, 2, 3);
      scenario.insertRows(1);
      scenario.killNodes(1, 2, 3);
      cluster.getNodeIds().forEach(cluster::restoreBackup);
      scenario.startNodes(1, 2, 3);
      for (int nodeId : cluster.getNodeIds()) {
        scenario.assertRefuses(nodeId, "XX001", "accept-data-loss");
      }
    }
  }

  /** The recovery stays pending while the data node is down. */
  @Test
  void addsNoEnumLabelUntilRecoveryEnds() throws Exception {
    String addition = "ALTER TYPE status ADD VALUE 'void'";
    try (Scenario scenario = new Scenario(directory, "metadata data", 1)) {
      FaultyCluster cluster = scenario.getCluster();
      scenario.execute(1, "CREATE TYPE status AS ENUM ('open')");
      scenario.execute(1, "CREATE TABLE loads (state status)");
      cluster.stopNodes(cluster.getNodeIds());
      cluster.saveBackup(1);
      scenario.startNodes(1, 2);
      scenario.waitUntilUp(1, 2);
      scenario.execute(1, "ALTER TYPE status ADD VALUE 'late'");
      scenario.execute(1, "INSERT INTO loads VALUES ('late')");
      scenario.killNodes(1, 2);
      cluster.restoreBackup(1);
      scenario.startNodes(1, 2);
      scenario.assertRefuses(1, "XX001", "accept-data-loss");
      scenario.killNodes(2);
      cluster.runAdminCommand(1, "accept-data-loss").getCheckedOutput();

      SQLException failure =
          catchThrowableOfType(SQLException.class, () -> scenario.execute(1, addition));
      assertThat((Throwable) failure).hasMessageContaining("cannot add a label");
      assertThat(failure.getSQLState()).isEqualTo("57P03");

      scenario.startNodes(2);
      scenario.waitUntilUp(1, 2);
      Scenario.waitUntil(
          "the recovery ends",
          () ->
              scenario.queryLong(1, "SELECT count(*) FROM convoy.data_loss WHERE kind = 'pending'")
                  == 0);
      scenario.execute(1, addition);
    }
  }
}
