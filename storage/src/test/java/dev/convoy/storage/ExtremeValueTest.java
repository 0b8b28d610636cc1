package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Released builds have logged values outside the range of their type. */
final class ExtremeValueTest {
  static Stream<Arguments> listUnprintableKeys() {
    return Stream.of(
        Arguments.of(SqlType.DATE, 200_000_000L),
        Arguments.of(SqlType.DATE, -3_000_000L),
        Arguments.of(SqlType.TIMESTAMP, Long.MAX_VALUE - 1),
        Arguments.of(SqlType.TIMESTAMPTZ, Long.MIN_VALUE + 1));
  }

  @ParameterizedTest
  @MethodSource("listUnprintableKeys")
  void rejectsDuplicateKeyThatCannotBeFormatted(SqlType type, long key, @TempDir Path directory) {
    TableDescriptor table = createTable(List.of(0), List.of(), type);
    try (TestShard shard = new TestShard(directory)) {
      shard.write(table, List.of(createRow(key)));
      assertThat(shard.prepare(shard.begin(), table, List.of(createRow(key))))
          .isInstanceOfSatisfying(
              CommandResult.Failed.class,
              failed -> assertThat(failed.state()).isEqualTo(SqlState.UNIQUE_VIOLATION));
    }
  }
}
