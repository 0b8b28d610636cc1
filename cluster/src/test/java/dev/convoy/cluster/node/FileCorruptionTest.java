package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.convoy.cluster.raft.OfferedSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages every kind of file in a data directory. Every read compares all replicas. */
final class FileCorruptionTest {
  private static final List<String> NODE_FILES =
      List.of(
          "identity", "lock", "evidence", "topology", "processes", "replicas/metadata/sync-token");
  private static final List<String> SHARD_FILES =
      List.of(
          "vote",
          "shutdown",
          "origin",
          "stamp",
          "[.]log",
          "synced",
          "[.]segment",
          "manifest",
          "identity",
          "__raft_snapshot_meta");
  private static final Map<Damage, String> METADATA_FILES =
      Map.of(
          Damage.FLIPPED_BIT,
          "__raft_snapshot_meta",
          Damage.TRUNCATION,
          "/metadata",
          Damage.DELETION,
          "lineage");

  @TempDir Path directory;

  enum Damage {
    FLIPPED_BIT,
    TRUNCATION,
    DELETION;

    void applyTo(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      // A log ends with padding.
      int offset = Math.min(bytes.length / 2, 78);
      if (this == DELETION) {
        Files.delete(file);
      } else if (this == TRUNCATION) {
        Files.write(file, Arrays.copyOf(bytes, offset));
      } else if (bytes.length > 0) {
        bytes[offset] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  /** Each shard has another kind of file damaged, so that one restart covers all kinds. */
  @Test
  void repairsEveryKindOfFileOfAStoppedNode() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, SHARD_FILES.size(), 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = fillSnapshots(accounts, 3, SHARD_FILES.size());
      for (Damage damage : Damage.values()) {
        cluster.stopCleanly(3);
        List<String> regexes = new ArrayList<>(NODE_FILES);
        regexes.add("replicas/metadata/.*" + METADATA_FILES.get(damage));
        for (int shardId = 0; shardId < SHARD_FILES.size(); shardId++) {
          regexes.add("replicas/shard-" + shardId + "/(?!work).*" + SHARD_FILES.get(shardId));
        }
        for (String regex : regexes) {
          assertThat(cluster.listFiles(3, regex))
              .as(regex)
              .isNotEmpty()
              .allSatisfy(damage::applyTo);
        }
        cluster.start(3);
        cluster.waitUntilUp();
        accounts.commitInsert(3, rowCount, rowCount + 100);
        rowCount += 100;
        assertThat(accounts.read(3).size()).as("rows after %s", damage).isEqualTo(rowCount);
      }
      cluster.stopCleanly(3);
      Files.delete(cluster.getDirectory(3).resolve("cluster-id"));
      cluster.start(3);
      cluster.waitUntilUp();
      cluster.stopCleanly(3);
      String testedFiles =
          "cluster-id|"
              + String.join(
                  "|", Iterables.concat(NODE_FILES, SHARD_FILES, METADATA_FILES.values()));
      assertThat(cluster.listFiles(3, "(?!.*(" + testedFiles + ")$).*"))
          .as("untested kinds")
          .isEmpty();
    }
  }

  /** The source has no other reason to read these files again. */
  @ParameterizedTest
  @ValueSource(strings = {"__raft_snapshot_meta", "manifest", ".*segment"})
  void copiesNoCorruptFileOfARunningNode(String regex) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long rowCount = accounts.insertUntilLogsAreTruncated(2, fillSnapshots(accounts, 1, 1));
      cluster.stop(3);
      FileUtils.deleteDirectory(cluster.getDirectory(3).resolve("replicas/shard-0").toFile());
      assertThat(cluster.listFiles(1, "replicas/shard-0/snapshot/snapshot_.*/(" + regex + ")"))
          .isNotEmpty()
          .allSatisfy(Damage.FLIPPED_BIT::applyTo);
      cluster.start(3);
      cluster.waitUntilUp();
      cluster.stop(1);
      assertThat(accounts.read(3).size()).isEqualTo(rowCount);
    }
  }

  @Test
  void sendsNoCorruptFileOfAReplacedSnapshot() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      long nextId = accounts.insertUntilLogsAreTruncated(1, 0);
      OfferedSnapshot offered = OfferedSnapshot.requestOffer(cluster.getTransport(1));
      String pathFormat = "replicas/shard-0/snapshot/snapshot_%s/manifest";
      for (; cluster.listFiles(1, pathFormat.formatted(".*")).size() < 2; nextId += 10) {
        accounts.commitInsert(1, nextId, nextId + 10);
      }
      assertThat(offered.readFile("manifest")).isNotEmpty();

      Damage.FLIPPED_BIT.applyTo(
          cluster.getDirectory(1).resolve(pathFormat.formatted(offered.readIndex())));

      assertThatThrownBy(() -> offered.readFile("manifest")).hasMessageContaining("it is corrupt");
    }
  }

  /** Returns the row count. */
  private static long fillSnapshots(Accounts accounts, int nodeId, int shardCount) {
    long rowCount = 20_000L * shardCount;
    accounts.commitInsert(1, 0, rowCount);
    return accounts.insertUntilLogsAreTruncated(nodeId, rowCount);
  }
}
