package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ChangeStreamTest {
  @Test
  void treatsDuplicateRelationAsPermanent() {
    String message = "ERROR: unexpected duplicate for tablespace 0, relfilenode 16513";
    SqlException failure = ChangeStream.convertReadFailure(new SQLException(message, "XX000"));
    assertThat(Subscriber.isPermanent(failure)).isTrue();
    assertThat(failure).hasMessageContaining(message).hasMessageContaining("copy_all = true");
  }

  @Test
  void retriesOtherInternalError() {
    SQLException cause = new SQLException("ERROR: could not read from the log", "XX000");
    assertThat(Subscriber.isPermanent(ChangeStream.convertReadFailure(cause))).isFalse();
  }
}
