package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The column histories of one table, which have begun with different labels of an enum. */
final class EnumHistoryTest {
  private static final EnumType STAGE =
      new EnumType(9, "public", "stage", List.of("new"), List.of(0L));
  private static final TableDescriptor ORIGINAL = createTable(STAGE);
  private static final TableDescriptor ALTERED =
      TestShard.addColumn(createTable(STAGE.insertLabel(1, "done", true)), SqlType.BIGINT, 7L);

  @TempDir Path directory;

  private static TableDescriptor createTable(EnumType type) {
    return TestShard.createTable(List.of(), List.of(), SqlType.BIGINT, SqlType.createEnum(type));
  }

  @Test
  void readsTableAfterRolledBackColumnChange() {
    try (TestShard shard = new TestShard(directory)) {
      TransactionId migration = shard.begin();
      shard.prepare(
          migration,
          TestShard.addColumn(ORIGINAL, SqlType.TEXT, ""),
          List.of(createRow(0L, 0L, "")));
      shard.write(ORIGINAL, List.of(createRow(1L, 0L)));
      shard.abort(migration);
      assertThat(shard.scan(requestAll(ALTERED))).containsExactly(createRow(1L, 0L, 7L));
    }
  }

  @Test
  void keepsSmallInsertsInMemoryFromVersion5() throws IOException {
    // Logged compactions name segments, so version 4 must create those that release 0.3.0 does.
    assertThat(countFilesAfterInserts(ClusterVersion.V4))
        .isEqualTo(countFilesAfterInserts(ClusterVersion.V5) + 20);
  }

  private int countFilesAfterInserts(ClusterVersion version) throws IOException {
    TableDescriptor withHistory =
        new TableDescriptor(
            ORIGINAL.tableId(),
            ORIGINAL.schema(),
            ORIGINAL.name(),
            ALTERED.columns().subList(0, 2),
            ORIGINAL.distribution(),
            0,
            List.of(),
            List.of(),
            ALTERED.getHistory().getPrefix(2));
    try (TestShard shard = new TestShard(directory.resolve("shard" + version.number()))) {
      shard.store.raiseClusterVersion(version);
      shard.write(ORIGINAL, List.of(createRow(0L, 0L)));
      for (long id = 1; id <= 20; id++) {
        shard.write(withHistory, List.of(createRow(id, 0L)));
      }
      assertThat(shard.scan(requestAll(withHistory))).hasSize(21);
      return shard.writeCheckpoint(directory.resolve("checkpoint" + version.number())).size();
    }
  }
}
