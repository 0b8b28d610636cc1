package dev.convoy.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PartialMessageTest {
  @Test
  void sendsNothingOfARowThatExhaustsTheHeap() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MessageWriter writer = new MessageWriter(output);
    writer.writeCopyData(content -> content.writeByte(7));
    assertThatThrownBy(
            () ->
                writer.writeCopyData(
                    content -> {
                      content.writeByte(8);
                      throw new OutOfMemoryError();
                    }))
        .isInstanceOf(OutOfMemoryError.class);
    writer.flush();
    assertThat(output.toByteArray()).containsExactly('d', 0, 0, 0, 5, 7);
  }
}
