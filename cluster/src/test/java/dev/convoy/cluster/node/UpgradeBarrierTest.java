package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped node stands for one of the previous build, which the transport refuses. */
@Timeout(120)
final class UpgradeBarrierTest {
  private static final int ROW_COUNT = 10;
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(2);

  @TempDir Path directory;
  private TestCluster cluster;
  private Accounts accounts;

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory, 3, 1, 3);
    accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, ROW_COUNT);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNoFileUntilTheLastMemberStarts(boolean isDiskLost) throws Exception {
    stopAtEarlierFormat(1, 2, 3);
    List<Map<Path, HashCode>> hashes = List.of(hashFiles(1), hashFiles(2));
    var starts = List.of(cluster.startInBackground(1), cluster.startInBackground(2));
    Thread.sleep(OBSERVATION_TIME);

    assertThat(starts).noneMatch(CompletableFuture::isDone);
    assertThat(List.of(hashFiles(1), hashFiles(2))).isEqualTo(hashes);

    if (isDiskLost) {
      cluster.eraseDisk(3);
    }
    cluster.start(3);
    starts.forEach(Futures::await);
    assertUpgraded(1, 2, 3);
  }

  /** All nodes were killed when only the first had converted its directory. */
  @Test
  void followsAMemberThatHasConvertedItsDirectory() throws IOException {
    cluster.stop(1);
    stopAtEarlierFormat(2, 3);
    cluster.start(1, 2);
    assertUpgraded(1, 2);
  }

  @Test
  void waitsForNoAbandonedMember() throws IOException {
    cluster.stop(3);
    var _ = cluster.getNode(1).abandonNode(3);
    stopAtEarlierFormat(1, 2);
    cluster.startConcurrently(1, 2);
    assertUpgraded(1, 2);
  }

  @Test
  void waitsForAMemberThatOnlyAPeerKnows() throws Exception {
    stopAtEarlierFormat(3);
    cluster.start(4);
    cluster.waitUntilUp();
    TestCluster.waitUntil(
        "node 4 has saved the topology", () -> NodeDirectory.hasTopology(cluster.getDirectory(4)));
    TestCluster.waitUntil(
        "node 1 knows node 4",
        () -> cluster.getNode(1).getKnownMembers().listNodeIds().contains(4));
    stopAtEarlierFormat(4, 1, 2);
    var starts = Stream.of(1, 2, 3).map(cluster::startInBackground).toList();
    Thread.sleep(OBSERVATION_TIME);

    assertThat(starts).noneMatch(CompletableFuture::isDone);
    cluster.start(4);
    starts.forEach(Futures::await);
    assertUpgraded(1, 2, 3, 4);
  }

  @Test
  void findsAJoinedMemberWithAnEmptyDirectoryAtANewAddress() throws Exception {
    cluster.start(4);
    cluster.waitUntilUp();
    for (int nodeId : List.of(1, 2, 3)) {
      TestCluster.waitUntil(
          "node " + nodeId + " knows node 4",
          () -> cluster.getNode(nodeId).getKnownMembers().listNodeIds().contains(4));
    }
    stopAtEarlierFormat(1, 2, 3, 4);
    cluster.eraseDisk(4);
    cluster.changeAddress(4, 5);
    var starts = Stream.of(1, 2, 3).map(cluster::startInBackground).toList();
    cluster.start(4);

    TestCluster.waitUntil(
        "the founders have passed the barrier",
        () -> starts.stream().allMatch(CompletableFuture::isDone));
    assertUpgraded(1, 2, 3, 4);
  }

  private void stopAtEarlierFormat(int... nodeIds) throws IOException {
    cluster.stop(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.writeFormat4Identity(nodeId);
    }
  }

  private void assertUpgraded(int... nodeIds) {
    cluster.waitUntilUp();
    for (int nodeId : nodeIds) {
      assertThat(accounts.read(nodeId)).hasSize(ROW_COUNT);
      assertThat(TestCluster.readFormatVersion(cluster.getDirectory(nodeId).resolve("identity")))
          .isEqualTo(ClusterVersion.LATEST.number());
    }
  }

  private Map<Path, HashCode> hashFiles(int nodeId) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    try (Stream<Path> files = Files.walk(cluster.getDirectory(nodeId))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Hashing.sha256().hashBytes(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
