package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ByteString;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica rejects every duplicate key with a short error. */
final class KeyErrorTest {
  @TempDir Path directory;

  private void assertRejectsDuplicate(SqlType type, Object key) {
    TableDescriptor table = TestShard.createTable(List.of(0, 1), List.of(), SqlType.BIGINT, type);
    try (TestShard shard = new TestShard(directory)) {
      shard.write(table, List.of(createRow(7L, key)));
      assertThat(shard.prepare(shard.begin(), table, List.of(createRow(7L, key))))
          .isInstanceOfSatisfying(
              CommandResult.Failed.class,
              failure -> {
                assertThat(failure.state()).isEqualTo(SqlState.UNIQUE_VIOLATION);
                assertThat(failure.message().endsWith("(c0, c1)=(7, ...) already exists")).isTrue();
              });
    }
  }

  @Test
  void omitsWideValue() {
    assertRejectsDuplicate(SqlType.BYTEA, new ByteString(new byte[500_000]));
  }

  @Test
  void omitsShortValueWithLongText() {
    assertRejectsDuplicate(
        SqlType.createArray(SqlType.NUMERIC), Collections.nCopies(20, new BigDecimal("1e-16000")));
  }

  @Test
  void omitsUnknownEnumValue() {
    assertRejectsDuplicate(
        SqlType.createEnum(new EnumType(1, "public", "stage", List.of("new"), List.of(0L))), 5L);
  }
}
