package dev.convoy.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.junit.jupiter.api.Test;

final class ErrorRedactionTest {
  @Test
  void removesTheByteCountOfAMemoryError() {
    SqlException redacted =
        ErrorRedaction.removeRowValues(
            new SqlException(SqlState.OUT_OF_MEMORY, "an operator needs 987654 bytes"));
    assertThat(redacted.getState()).isEqualTo(SqlState.OUT_OF_MEMORY);
    assertThat(redacted.getMessage()).startsWith("out of memory").doesNotContain("987654");
  }
}
