package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Directed sequences of faults on node processes. Each ends with all acknowledged rows if a running
 * node holds them, and with an explicit error otherwise.
 */
class RecoveryScenarioTest {
  private static final String THREE_NODES = "all all all";
  private static final String THREE_DATA_NODES = "metadata data data data";
  private static final String SEPARATE_ROLES = "metadata metadata metadata data data data";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Replaces node 3 while node 2 is down. Only node 1 and the returned node have the last rows. */
  private static int moveWhileMemberIsDown(Scenario scenario, String role) throws Exception {
    scenario.killNodes(2);
    int receiverId = scenario.addNode(role);
    scenario.removeNode(1, 3);
    scenario.killNodes(3);
    scenario.insertRows(1);
    return receiverId;
  }

  @Test
  void recoversFromOneLostDiskAfterAMove() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 4)) {
      int receiverId = moveWhileMemberIsDown(scenario, "all");
      scenario.eraseNodes(1);
      scenario.startNodes(1, 2);
      scenario.assertServes(1, 2, receiverId);
    }
  }

  @Test
  void servesFromTheReceiverAndACrashedMemberThatMissedTheMove() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 4)) {
      int receiverId = moveWhileMemberIsDown(scenario, "all");
      scenario.killNodes(1);
      scenario.startNodes(2);
      scenario.assertServes(2, receiverId);
    }
  }

  @Test
  void keepsTheRowsOfTheReceiverWhenBothSourcesAreAbandoned() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 4)) {
      FaultyCluster cluster = scenario.getCluster();
      cluster.getProxy().blockLinks((source, destination) -> source == 2 && destination == 3);
      assertThat(cluster.runAdminCommand(2, "abandon-node", "3").output())
          .contains("node 1 reaches it");
      cluster.getProxy().healLinks();

      int receiverId = moveWhileMemberIsDown(scenario, "all");
      scenario.killNodes(1);
      cluster.clearSharedMemory(2);
      scenario.startNodes(2);
      scenario.assertRefuses(2, "57P03", "waiting for the nodes [1]");
      cluster.runAdminCommand(2, "abandon-node", "1").getCheckedOutput();
      cluster.runAdminCommand(2, "abandon-node", "3").getCheckedOutput();
      scenario.assertServes(2, receiverId);
      scenario.killNodes(2, receiverId);
      scenario.startNodes(2, receiverId);
      scenario.assertServes(2, receiverId);
    }
  }

  @ParameterizedTest
  @CsvSource({THREE_NODES + ", all, false", SEPARATE_ROLES + ", metadata, true"})
  void needsTheReceiverAfterTwoErasedDisks(
      String roles, String receiverRole, boolean isReceiverRunning) throws Exception {
    try (Scenario scenario = new Scenario(directory, roles, 4)) {
      int receiverId = moveWhileMemberIsDown(scenario, receiverRole);
      scenario.eraseNodes(1, 3);
      if (isReceiverRunning) {
        scenario.startNodes(1, 2, 3);
      } else {
        scenario.killNodes(receiverId);
        scenario.startNodes(1, 2, 3);
        scenario.assertRefuses(2, "XX001", "lost their logs");
        scenario.startNodes(receiverId);
      }
      scenario.assertServes(1, 2, receiverId);
      assertThatThrownBy(() -> scenario.insertRows(3)).hasMessageContaining("node 3 was removed");
    }
  }

  /** Erases nodes 2 and 4, and requires that the shard waits until the receiver is started. */
  private static void eraseSourceAndLeader(Scenario scenario, int receiverId) throws Exception {
    scenario.killNodes(2, 4, receiverId);
    scenario.getCluster().getProxy().healLinks();
    scenario.eraseNodes(2, 4);
    scenario.startNodes(2, 3, 4);
    scenario.assertRefuses(1, "57P03", "");
    scenario.startNodes(receiverId);
  }

  /** The source and the leader of a shard lose their disks before the move is in the topology. */
  @Test
  void waitsForTheReceiverOfAnInterruptedMove() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_DATA_NODES, 1)) {
      scenario.killNodes(3);
      int receiverId = scenario.addNode("data");
      // The receiver copies these rows in its recovery gate, before the change of members begins.
      scenario.insertRows(1);
      // From then on, no request to complete the move reaches the metadata node.
      scenario
          .getCluster()
          .getProxy()
          .blockLinks((_, destination) -> destination == 1 && hasMemberChangeBegun());
      scenario.execute(1, "SELECT convoy_remove_node(4)");
      Scenario.waitUntil("the change of members has begun", this::hasMemberChangeBegun);
      eraseSourceAndLeader(scenario, receiverId);
      scenario.assertServes(1, 2, 3, receiverId);
    }
  }

  @Test
  void keepsTheRowsThatWereCommittedDuringACompletedMove() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_DATA_NODES, 1)) {
      scenario.killNodes(3);
      int receiverId = scenario.addNode("data");
      scenario.execute(1, "SELECT convoy_remove_node(4)");
      Scenario.waitUntil("the change of members has begun", this::hasMemberChangeBegun);
      scenario.insertRows(1);
      scenario.waitUntilRemoved(1, 4);
      eraseSourceAndLeader(scenario, receiverId);
      scenario.assertServes(1, 2, 3, receiverId);
    }
  }

  /** Until the receiver is a voter, nodes 2 and 4 are a quorum and can hold the only copies. */
  @Test
  void reportsTheLossOfRowsThatTheReceiverOfAMoveLacks() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_DATA_NODES, 1)) {
      FaultyCluster cluster = scenario.getCluster();
      scenario.killNodes(3);
      int receiverId = scenario.addNode("data");
      cluster
          .getProxy()
          .blockLinks((source, destination) -> source != 1 && destination == receiverId);
      scenario.execute(1, "SELECT convoy_remove_node(4)");
      Path replica = directory.resolve("node-" + receiverId + "/replicas/shard-0");
      Scenario.waitUntil("the receiver has opened its replica", () -> Files.exists(replica));
      scenario.insertRows(1);
      eraseSourceAndLeader(scenario, receiverId);
      for (int nodeId : List.of(1, 2, 3, receiverId)) {
        scenario.assertRefuses(nodeId, "XX001", "accept-data-loss");
      }
      cluster.runAdminCommand(1, "accept-data-loss").getCheckedOutput();
      scenario.waitUntilUp(1, 2, 3, receiverId);
      scenario.insertRows(1);
      assertThat(scenario.queryLong(receiverId, "SELECT count(*) FROM t WHERE id > 100"))
          .isEqualTo(100);
    }
  }

  @ParameterizedTest
  @CsvSource({"all all all all all, 1, 2", "metadata data data data data, 2, 3"})
  void servesAfterRestartsWhileANodeIsDead(String roles, int deadId, int restartedId)
      throws Exception {
    try (Scenario scenario = new Scenario(directory, roles, 8)) {
      Integer[] survivorIds =
          scenario.getCluster().getNodeIds().stream()
              .filter(id -> id != deadId)
              .toArray(Integer[]::new);
      scenario.killNodes(deadId);
      scenario.insertRows(restartedId);
      scenario.killNodes(restartedId);
      scenario.startNodes(restartedId);
      scenario.assertServes(survivorIds);
      scenario.killNodes(survivorIds);
      scenario.startNodes(survivorIds);
      scenario.assertServes(survivorIds);
      scenario.killNodes(survivorIds);
      for (int nodeId : survivorIds) {
        scenario.getCluster().clearSharedMemory(nodeId);
      }
      scenario.startNodes(survivorIds);
      if (roles.startsWith("all")) {
        // These disks could as well be backups, which lack commits of the dead member.
        scenario.assertRefuses(restartedId, "57P03", "convoy admin confirm-disks");
        scenario.getCluster().runAdminCommand(restartedId, "confirm-disks").getCheckedOutput();
      }
      scenario.assertServes(survivorIds);
      scenario.startNodes(deadId);
      scenario.assertServes(deadId);
    }
  }

  @Test
  void servesAfterACrashWhileOneOfThreeIsDead() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 2)) {
      scenario.killNodes(3);
      scenario.insertRows(1);
      scenario.killNodes(2);
      scenario.startNodes(2);
      scenario.assertServes(1, 2);
    }
  }

  @Test
  void needsAForcedConfirmationOfABackupWhileOneOfThreeIsDead() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 4)) {
      FaultyCluster cluster = scenario.getCluster();
      scenario.killNodes(1);
      scenario.insertRows(2);
      cluster.stopNodes(List.of(2));
      cluster.saveBackup(2);
      scenario.startNodes(2);
      scenario.assertServes(2, 3);

      // The backup has the record of a clean shutdown, but node 3 has met a later process.
      scenario.killNodes(2);
      cluster.restoreBackup(2);
      scenario.startNodes(2);
      scenario.assertRefuses(3, "57P03", "waiting for the nodes [1]");
      assertThat(cluster.runAdminCommand(3, "accept-data-loss").output())
          .contains("no group has lost data");
      assertThat(cluster.runAdminCommand(3, "confirm-disks").output())
          .contains("the nodes [2] were copied");
      scenario.assertRefuses(3, "57P03", "waiting for the nodes [1]");
      assertThat(cluster.runAdminCommand(3, "confirm-disks", "--force").getCheckedOutput())
          .contains("any commit that only the nodes [1] hold is discarded");
      scenario.assertServes(2, 3);
      scenario.startNodes(1);
      scenario.assertServes(1);
    }
  }

  @Test
  void restartsTwoOfThreeThatStoppedInSequenceWhileTheThirdIsDead() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 2)) {
      scenario.killNodes(1);
      scenario.insertRows(2);
      scenario.getCluster().stopNodes(List.of(2));
      scenario.getCluster().stopNodes(List.of(3));
      scenario.startNodes(2, 3);
      scenario.assertServes(2, 3);
    }
  }

  @Test
  void restartsCleanlyJustAfterAPeerHasFallenSilent() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 2)) {
      scenario.getCluster().signalNode(1, "STOP");
      scenario.getCluster().stopNodes(List.of(2));
      scenario.startNodes(2);
      scenario.assertServes(2, 3);
    }
  }

  @Test
  void restartsCleanlyWithAPeerThatStillSeemedUnreachable() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 2)) {
      FaultyCluster cluster = scenario.getCluster();
      cluster.signalNode(3, "STOP");
      Thread.sleep(Duration.ofSeconds(4));
      cluster.signalNode(1, "STOP");
      cluster.signalNode(2, "TERM");
      Thread.sleep(Duration.ofMillis(300));
      cluster.signalNode(3, "CONT");
      cluster.stopNodes(List.of(2));
      scenario.startNodes(2);
      scenario.assertServes(2, 3);
    }
  }

  @Test
  void reportsALostMajorityUntilTheLossIsAccepted() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 4)) {
      scenario.assertServes(2);
      scenario.killNodes(2);
      scenario.insertRows(1);
      scenario.eraseNodes(1, 3);
      scenario.startNodes(1, 2, 3);
      scenario.assertRefuses(2, "XX001", "accept-data-loss");
      scenario.getCluster().runAdminCommand(2, "accept-data-loss").getCheckedOutput();
      scenario.waitUntilUp(1, 2, 3);
      scenario.insertRows(1);
      assertThat(scenario.queryLong(3, "SELECT count(*) FROM t WHERE id NOT BETWEEN 101 AND 300"))
          .isEqualTo(200);
    }
  }

  @Test
  void recoversTablesWhoseColumnChangesWereLost() throws Exception {
    try (Scenario scenario = new Scenario(directory, "metadata data", 2)) {
      FaultyCluster cluster = scenario.getCluster();
      scenario.execute(2, "CREATE TABLE lanes (id int NOT NULL, miles int NOT NULL)");
      scenario.execute(2, "CREATE VIEW row_counts AS SELECT count(*) FROM t");
      scenario.execute(2, "CREATE TABLE loads (weight int)");
      scenario.execute(2, "CREATE INDEX by_id ON lanes (id)");
      scenario.execute(2, "CREATE TABLE notes (id int, note text); CREATE TABLE unused (id int)");
      cluster.stopNodes(List.of(1));
      cluster.saveBackup(1);
      scenario.startNodes(1);
      scenario.waitUntilUp(1, 2);
      scenario.execute(2, "ALTER TABLE notes DROP note; INSERT INTO notes VALUES (1)");
      scenario.execute(2, "INSERT INTO loads VALUES (1); ALTER TABLE loads RENAME TO cargo");
      scenario.execute(2, "ALTER TABLE cargo ADD PRIMARY KEY (weight)");
      scenario.execute(2, "ALTER TABLE lanes DROP COLUMN miles");
      scenario.execute(2, "INSERT INTO lanes SELECT generate_series(1, 20)");
      scenario.execute(2, "ALTER TABLE t ADD COLUMN salary int");
      scenario.execute(2, "UPDATE t SET salary = 1000");
      // Only a resolved update outlasts the loss of its commit record.
      scenario.execute(2, "UPDATE t SET salary = 2000");
      scenario.killNodes(1);
      cluster.restoreBackup(1);
      scenario.startNodes(1);
      scenario.assertRefuses(2, "XX001", "accept-data-loss");
      assertThat(cluster.runAdminCommand(2, "accept-data-loss").getCheckedOutput())
          .contains(
              "Table \"t\" is damaged", "keeps 100 rows of \"t\"", "keeps 20 rows of \"lanes\"")
          .contains("Table \"notes\" is damaged", "Table \"loads\" is damaged")
          .doesNotContain("unused");
      scenario.waitUntilUp(1, 2);
      for (String sql :
          List.of(
              "TABLE t",
              "TABLE row_counts",
              "COPY t TO STDOUT",
              "SELECT id FROM lanes WHERE id = 1",
              "DELETE FROM t RETURNING id",
              "INSERT INTO t VALUES (0)",
              "ALTER TABLE lanes ADD PRIMARY KEY (id)")) {
        assertThatThrownBy(() -> scenario.execute(2, sql), sql)
            .hasMessageContainingAll("is damaged", "TRUNCATE");
      }
      String recoveredLanes = findRecoveredTable(scenario, "lanes");
      assertThat(
              scenario.queryLong(
                  2, "SELECT count(*) FROM " + recoveredLanes + " WHERE miles IS NULL"))
          .isEqualTo(20);
      String recovered = findRecoveredTable(scenario, "t");
      assertThat(scenario.queryLong(2, "SELECT count(salary) FROM " + recovered)).isEqualTo(100);

      scenario.execute(2, "TRUNCATE t; INSERT INTO t SELECT id FROM " + recovered);
      scenario.execute(2, "DROP TABLE lanes, notes, loads");
      scenario.execute(2, "ALTER TABLE t ADD COLUMN accident_count int");
      assertThat(scenario.queryLong(2, "TABLE row_counts")).isEqualTo(100);
      assertThat(scenario.queryLong(2, "SELECT count(accident_count) FROM t")).isZero();
      assertThat(
              scenario.queryLong(2, "SELECT count(*) FROM convoy.data_loss WHERE kind = 'damaged'"))
          .isZero();
      scenario.assertServes(2);
    }
  }

  private static String findRecoveredTable(Scenario scenario, String sourceName)
      throws SQLException {
    String query =
        "SELECT split_part(table_name, '_', 3)::bigint FROM convoy.data_loss WHERE source_name = '%s' AND detail LIKE '%%damaged table'"
            .formatted(sourceName);
    return "recovered_rows_" + scenario.queryLong(2, query);
  }

  @Test
  void replacesADiskAndAddsANodeAfterAllFoundersHaveLeft() throws Exception {
    try (Scenario scenario = new Scenario(directory, THREE_NODES, 2)) {
      for (int founderId : List.of(1, 2, 3)) {
        scenario.removeNode(scenario.addNode("all"), founderId);
      }
      scenario.killNodes(1, 2);
      int addedId = scenario.addNode("gateway");
      scenario.killNodes(3);
      scenario.eraseNodes(4);
      scenario.startNodes(4);
      scenario.assertServes(4, addedId);
    }
  }

  private boolean hasMemberChangeBegun() {
    return hasLogged(2, "Moving shard-0") || hasLogged(4, "Moving shard-0");
  }

  private boolean hasLogged(int nodeId, String text) {
    try {
      return Files.readString(directory.resolve("node-" + nodeId + ".log")).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
