package dev.convoy.types.format;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.time.EvaluationContext;
import org.junit.jupiter.api.Test;

final class ParsedElementsTest {
  @Test
  void checksCancellationAfterAWideNumeric() {
    SqlException timeout = new SqlException(SqlState.QUERY_CANCELED, "timeout");
    Runnable check =
        () -> {
          throw timeout;
        };
    assertThatThrownBy(() -> Cancellation.callWithCheck(check, () -> parseWideNumerics(2)))
        .isSameAs(timeout);
  }

  @Test
  void limitsTheMemoryOfWideNumerics() {
    assertThatThrownBy(() -> ValueMemory.callWithLimit(1 << 20, () -> parseWideNumerics(30)))
        .hasMessageContaining("out of memory");
  }

  private static Object parseWideNumerics(int count) {
    return TextFormat.parse(
        SqlType.createArray(SqlType.NUMERIC),
        "{" + "1e130000,".repeat(count) + "1}",
        EvaluationContext.DEFAULT);
  }
}
