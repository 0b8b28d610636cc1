package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files with the versions of old delete marks survive restarts, copies and repairs. */
class MarkFileTest {
  private static final int ROW_COUNT = 60_000;
  private static final int ROWS_PER_DELETE = 900;
  private static final int DELETE_COUNT = 60;
  private static final String MARK_FILES =
      "replicas/shard-0/snapshot/snapshot_.*[.]marks[.]segment";

  @Test
  void everyReplicaAnswersOldSnapshotAfterDamageAndCopy(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      accounts.commitInsert(1, 0, ROW_COUNT);
      Snapshot first = cluster.getNode(1).acquireSnapshot();
      List<List<Object>> keys =
          new ArrayList<>(
              cluster.scanTable(
                  first, accounts.table(), List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1)));
      Collections.shuffle(keys, new Random(1));
      deleteRows(accounts, keys, 0, DELETE_COUNT / 3);
      Snapshot middle = cluster.getNode(1).acquireSnapshot();
      deleteRows(accounts, keys, DELETE_COUNT / 3, DELETE_COUNT);
      List<Object> expectedIds =
          keys.stream()
              .skip(DELETE_COUNT / 3 * ROWS_PER_DELETE)
              .map(key -> key.get(1))
              .sorted()
              .toList();
      Accounts others = Accounts.create(cluster, "others");
      for (long id = 0; cluster.listFiles(3, MARK_FILES).isEmpty(); id += 100) {
        assertThat(id).as("rows before a checkpoint has a mark file").isLessThan(100_000);
        others.commitInsert(1, id, id + 100);
      }

      cluster.stopCleanly(3);
      assertThat(cluster.listFiles(3, MARK_FILES))
          .isNotEmpty()
          .allSatisfy(FileCorruptionTest.Damage.FLIPPED_BIT::applyTo);
      cluster.start(3);
      cluster.waitUntilUp();
      cluster.stopCleanly(2);
      FileUtils.deleteDirectory(cluster.getDirectory(2).resolve("replicas/shard-0").toFile());
      cluster.start(2);
      cluster.waitUntilUp();

      // A read compares all replicas.
      assertThat(List.<Object>of(accounts.read(middle).keySet().stream().sorted().toArray()))
          .isEqualTo(expectedIds);
      assertThat(accounts.read(first).size()).isEqualTo(ROW_COUNT);
      assertThat(accounts.read(2).size()).isEqualTo(ROW_COUNT - DELETE_COUNT * ROWS_PER_DELETE);
    }
  }

  private static void deleteRows(Accounts accounts, List<List<Object>> keys, int start, int end) {
    for (int index = start; index < end; index++) {
      // Each node restores its own limit within a second.
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        accounts.cluster().getStore(nodeId, 0).setMarkByteLimit(1);
      }
      try (Transaction transaction = accounts.begin(1)) {
        transaction.acquireSnapshot().close();
        BatchBuilder deleted = new BatchBuilder(List.of(SqlType.BIGINT, SqlType.BIGINT));
        keys.subList(index * ROWS_PER_DELETE, (index + 1) * ROWS_PER_DELETE)
            .forEach(deleted::appendValues);
        transaction.deleteRows(accounts.table(), deleted.toBatch());
        transaction.commit();
      }
    }
  }
}
