package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.repository.BackupDescriptor;
import dev.convoy.repository.Repository;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.PortRange;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Scheduled backups under load and faults. Each restored one is checked as a read at its version.
 */
class BackupHistoryTest {
  private static final long SEED = 1;
  private static final int RESTORE_COUNT = 4;
  private static final List<FaultKind> KINDS =
      List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.RESTART_CLUSTER);
  private static final FaultyCluster.Layout LAYOUT = FaultyCluster.Layout.create(3, 0);

  private final History history = new History();
  private final long startTime = System.nanoTime();

  @Test
  void restoresTheStateAtTheVersionOfEachBackup(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    String uri = directory.resolve("repository").toString();
    try (PortRange ports = PortRange.reserve();
        FaultyCluster cluster =
            new FaultyCluster(
                directory, LAYOUT, ports.getFirstPort(), false, "--warm-up-rounds", "0")) {
      assertThat(cluster.waitUntilUp(FaultInjector.RECOVERY_TIMEOUT)).isEmpty();
      try (Workload workload =
          new Workload(cluster.createConnectionOptions(), Suite.KEYED, history, SEED)) {
        TestCluster.runConvoy(
                "backup",
                "--repository",
                uri,
                "--every=2s",
                "--keep=1h",
                "--hosts=127.0.0.1:" + cluster.getPorts(1).sqlPort())
            .getCheckedOutput();
        assertThat(
                new FaultInjector(cluster, history, SEED)
                    .injectFaults(Suite.KEYED, KINDS, KINDS.size()))
            .as("%s", history.violations)
            .isTrue();
        Instant recoveryTime = Instant.now();
        Scenario.waitUntil(
            "the schedule has resumed",
            () -> listBackups(uri).getLast().getTime().isAfter(recoveryTime));
        workload.finishRun(Duration.ZERO);
      }
    }
    TestCluster.runConvoy("repository", "verify", "--repository", uri).getCheckedOutput();
    List<BackupDescriptor> backups = listBackups(uri);
    assertThat(backups)
        .hasSizeGreaterThan(2 * RESTORE_COUNT)
        .map(BackupDescriptor::version)
        .isSorted();
    for (int index = 1; index <= RESTORE_COUNT; index++) {
      recordRestoredReads(
          uri,
          backups.get(index * backups.size() / (RESTORE_COUNT + 1)),
          LAYOUT.shardCount() + (index == 2 ? 1 : 0));
    }
    assertThat(HistoryChecker.findViolations(history))
        .filteredOn(violation -> !Promise.LOAD_DEPENDENT.contains(violation.promise()))
        .isEmpty();
  }

  private static List<BackupDescriptor> listBackups(String uri) {
    try (Repository repository = Repository.open(new StoreLocation(uri, null, "", null))) {
      return repository.listBackups().numbers().stream().map(repository::readBackup).toList();
    }
  }

  private void recordRestoredReads(String uri, BackupDescriptor backup, int shardCount) {
    History restored = new History();
    try (TestCluster target = new TestCluster(1, shardCount)) {
      String hosts = "--hosts=127.0.0.1:" + target.getSqlPort(1);
      TestCluster.runConvoy("restore", "--repository", uri, "--to-time=" + backup.getTime(), hosts)
          .getCheckedOutput();
      ConnectionOptions options = CommandLine.populateCommand(new ConnectionOptions(), hosts);
      for (Suite suite : Suite.KEYED.listIncluded()) {
        int lastId =
            history.writes.stream()
                .mapToInt(History.Write::writeId)
                .filter(id -> WriteKind.fromWriteId(id).getSuite() == suite)
                .max()
                .orElseThrow();
        try (WorkloadClient client =
            new WorkloadClient(options, suite, 1, restored, new SplittableRandom(SEED))) {
          assertThat(
                  client.ensureConnected()
                      && client.executeRead(suite.getFirstWriteId(), lastId)
                      && KeyedSql.INDEXES.stream()
                          .allMatch(new IndexClient(client, restored)::compareRows))
              .as("%s", restored.failures)
              .isTrue();
        }
      }
    }
    history.violations.addAll(restored.violations);
    for (History.Read read : restored.reads) {
      history.reads.add(
          new History.Read(
              new History.Span(1, startTime, System.nanoTime()),
              backup.version(),
              read.firstWriteId(),
              read.traceCounts(),
              read.appendOrders()));
    }
  }
}
