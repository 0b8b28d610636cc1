package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static dev.convoy.storage.TestShard.requestMatches;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummary;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads a checkpoint and a log that format version 1 wrote. Never regenerate that fixture: for a
 * new format version, add another with {@link #main}.
 */
class ReleasedFormatTest {
  private static final TableDescriptor TABLE = ScanTest.createTableOfAllTypes();
  private static final String LOG_FILE_NAME = "log";
  private static final int ROW_COUNT = 3900;

  record Log(List<ShardCommand> commands) {}

  interface Format1 {
    record Log(List<LegacyCommand> commands) {}
  }

  /** Writes a fixture to the file {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("fixture");
    try (TestShard shard = new TestShard(directory.resolve("live"))) {
      for (int remainder = 0; remainder < 4; remainder++) {
        int first = remainder;
        shard.write(TABLE, createRows(0, 600, i -> ScanTest.createRowOfAllTypes(4 * i + first)));
      }
      shard.compactFully();
      shard.write(TABLE, createRows(2400, 3000, ScanTest::createRowOfAllTypes));
      shard.write(
          TABLE,
          createRows(3000, 3100, ScanTest::createRowOfAllTypes),
          shard.readRowIds(TABLE).get(7L));
      TransactionId pending = shard.begin();
      shard.prepare(
          pending,
          TABLE,
          createRows(3100, 3200, ScanTest::createRowOfAllTypes),
          shard.readRowIds(TABLE).get(3007L));
      shard.writeCheckpoint(directory.resolve("checkpoint"));
      shard.log.clear();
      shard.commit(pending);
      shard.write(
          TABLE,
          createRows(3200, 3300, ScanTest::createRowOfAllTypes),
          shard.readRowIds(TABLE).get(1007L));
      shard.write(TABLE, createRows(3300, ROW_COUNT, ScanTest::createRowOfAllTypes));
      Files.write(
          directory.resolve("checkpoint").resolve(LOG_FILE_NAME),
          RecordCodec.encode(new Log(shard.log)));
    }
    try (ZipOutputStream archive =
            new ZipOutputStream(Files.newOutputStream(Path.of(arguments[0])));
        Stream<Path> files = Files.list(directory.resolve("checkpoint"))) {
      for (Path file : files.sorted().toList()) {
        archive.putNextEntry(new ZipEntry(file.getFileName().toString()));
        Files.copy(file, archive);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1.zip", "format-1-packed-uuids.zip"})
  void readsFormatVersion1(String fixtureName, @TempDir Path checkpoint, @TempDir Path live)
      throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(requireNonNull(getClass().getResourceAsStream(fixtureName)))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Files.copy(archive, checkpoint.resolve(entry.getName()));
      }
    }
    try (TestShard shard = new TestShard(live)) {
      shard.store.restoreCheckpoint(checkpoint);
      assertSameRows(
          readRows(shard.startScan(requestAll(TABLE), 1)),
          createRows(0, 600, i -> ScanTest.createRowOfAllTypes(4 * i)));
      for (LegacyCommand command :
          RecordCodec.decode(
                  Files.readAllBytes(checkpoint.resolve(LOG_FILE_NAME)), Format1.Log.class)
              .commands()) {
        CommandResult result =
            shard.store.replayLegacyEntry(replay -> replay.applyCommand(command));
        assertThat(result).isEqualTo(CommandResult.ACCEPTED);
      }
      shard.version = shard.store.getResolvedVersion();
      assertSameRows(
          shard.scan(requestAll(TABLE)),
          IntStream.range(0, ROW_COUNT)
              .filter(id -> id != 7 && id != 1007 && id != 3007)
              .mapToObj(ScanTest::createRowOfAllTypes)
              .toList());
      // Stored Bloom filters depend on the hash function.
      for (int ordinal : List.of(8, 10, 12)) {
        List<Object> expected =
            IntStream.range(0, 7)
                .mapToObj(ScanTest::createRowOfAllTypes)
                .filter(row -> row.get(ordinal) != null)
                .findFirst()
                .orElseThrow();
        Constant key = new Constant(TABLE.columns().get(ordinal).type(), expected.get(ordinal));
        assertThat(
                shard.scan(
                    requestMatches(
                        TABLE,
                        columns ->
                            new Comparison(ComparisonOperator.EQUAL, columns.get(ordinal), key))))
            .contains(expected);
      }
      assertThat(
              TableSummary.merge(
                      TABLE, List.of(shard.store.summarizeTable(TABLE, SummaryScope.WHOLE_TABLE)))
                  .columns()
                  .get(7)
                  .distinctCount())
          .isEqualTo(4);
    }
  }
}
