package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testsupport.LogRecords;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node processes whose Raft logs or vote files fail. */
class LogDamageTest {
  private static final List<String> GROUP_NAMES = List.of("metadata", "shard-0");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** If the same entry is corrupt twice, only the states of the running replicas still have it. */
  @ParameterizedTest
  @CsvSource({"25, 12, false", "25, 12, true", "12, 12, false"})
  void repairsBothCopiesOfCommitsThatAThirdNodeLacks(
      int firstDistance, int secondDistance, boolean isRestarted) throws Exception {
    try (Scenario scenario = new Scenario(directory, "all all all", 1)) {
      scenario.killNodes(3);
      for (int count = 0; count < 40; count++) {
        scenario.insertRows(1);
      }
      if (isRestarted) {
        scenario.killNodes(1, 2);
      }
      for (String groupName : GROUP_NAMES) {
        Path firstLog = getReplica(scenario, 1, groupName).resolve("log");
        long lastIndex = LogRecords.listIndexes(firstLog).getLast();
        LogRecords.corruptRecord(firstLog, lastIndex - firstDistance);
        LogRecords.corruptRecord(
            getReplica(scenario, 2, groupName).resolve("log"), lastIndex - secondDistance);
      }
      if (isRestarted) {
        scenario.startNodes(1, 2);
      }
      scenario.startNodes(3);
      scenario.assertServes(3, 1, 2);
    }
  }

  @Test
  void reportsADamagedLastCommitOfASingleNode() throws Exception {
    try (Scenario scenario = new Scenario(directory, "all", 1)) {
      scenario.insertRows(1);
      scenario.killNodes(1);
      Path log = getReplica(scenario, 1, "metadata").resolve("log");
      LogRecords.corruptRecord(log, LogRecords.listIndexes(log).getLast());
      for (int startCount = 0; startCount < 2; startCount++) {
        scenario.killNodes(1);
        scenario.startNodes(1);
        scenario.assertRefuses(1, "XX001", "accept-data-loss");
      }
      scenario.getCluster().runAdminCommand(1, "accept-data-loss").getCheckedOutput();
      scenario.waitUntilUp(1);
      assertThat(scenario.countRows(1)).isIn(100L, 200L);
    }
  }

  @Test
  void isNotUpWhileItCannotSaveItsTerm() throws Exception {
    try (Scenario scenario = new Scenario(directory, "all all all", 1)) {
      FaultyCluster cluster = scenario.getCluster();
      int nodeId =
          (int) scenario.queryLong(1, "SELECT node_id FROM convoy.nodes WHERE is_metadata_leader");
      Path blockingDirectory =
          Files.createDirectory(getReplica(scenario, nodeId, "metadata").resolve("vote.tmp"));
      cluster.signalNode(nodeId, "STOP");
      scenario.insertRows(nodeId % 3 + 1);
      cluster.signalNode(nodeId, "CONT");
      Scenario.waitUntil(
          "a save has failed",
          () -> Files.readString(cluster.getLogFile(nodeId)).contains("vote.tmp"));
      assertThat(cluster.waitUntilUp(List.of(nodeId), Duration.ofSeconds(3)))
          .containsExactly(nodeId);

      Files.delete(blockingDirectory);
      scenario.assertServes(1, 2, 3);
    }
  }

  private static Path getReplica(Scenario scenario, int nodeId, String groupName) {
    return scenario.getCluster().getDataDirectory(nodeId).resolve("replicas").resolve(groupName);
  }
}
