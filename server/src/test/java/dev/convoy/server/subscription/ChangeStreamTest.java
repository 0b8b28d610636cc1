package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlException;
import java.nio.ByteBuffer;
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
  void decodesNoRowBeyondTheSizeLimit() {
    assertThat(SourceMessage.readFrom(createUpdate(5, 5), 10))
        .isInstanceOf(SourceMessage.RowChange.class);
    assertThat(SourceMessage.readFrom(createUpdate(6, 5), 10))
        .isEqualTo(new SourceMessage.OversizedChange(7));
    assertThat(SourceMessage.readFrom(createUpdate(5, 6), 10))
        .isEqualTo(new SourceMessage.OversizedChange(7));
  }

  /** Returns an update of the table with OID 7, whose rows have two values of the given length. */
  private static ByteBuffer createUpdate(int oldLength, int newLength) {
    ByteBuffer message = ByteBuffer.allocate(100).put((byte) 'U').putInt(7);
    for (char kind : new char[] {'O', 'N'}) {
      int length = kind == 'O' ? oldLength : newLength;
      message.put((byte) kind).putShort((short) 2);
      for (int index = 0; index < 2; index++) {
        message.put((byte) 't').putInt(length).put(new byte[length]);
      }
    }
    return message.flip();
  }

  @Test
  void retriesOtherInternalError() {
    SQLException cause = new SQLException("ERROR: could not read from the log", "XX000");
    assertThat(Subscriber.isPermanent(ChangeStream.convertReadFailure(cause))).isFalse();
  }
}
