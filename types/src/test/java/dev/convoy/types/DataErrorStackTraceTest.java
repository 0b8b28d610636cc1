package dev.convoy.types;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DataErrorStackTraceTest {
  @Test
  void omitsTheStackTraceOfDataErrorsOnly() {
    assertThat(new SqlException(SqlState.DIVISION_BY_ZERO, "test").getStackTrace()).isEmpty();
    assertThat(new SqlException(SqlState.INTERNAL_ERROR, "test").getStackTrace()).isNotEmpty();
  }
}
