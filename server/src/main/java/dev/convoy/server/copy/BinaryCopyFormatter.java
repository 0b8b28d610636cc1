package dev.convoy.server.copy;

import dev.convoy.types.SqlType;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.FlatVector;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Formats the rows of COPY TO in the binary format. Drivers expect the header in the same message
 * as what follows it.
 */
final class BinaryCopyFormatter implements CopyFormatter {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  static final int TRAILER = -1;

  private final ValueWriter[] writers;
  private boolean isHeaderPending;

  BinaryCopyFormatter(List<SqlType> types) {
    writers = types.stream().map(BinaryFormat::createWriter).toArray(ValueWriter[]::new);
  }

  @Override
  public void startOutput(MessageSink sink) {
    isHeaderPending = true;
  }

  @Override
  public void writeRow(FlatVector[] vectors, int row, ByteWriter output) {
    writePendingHeader(output);
    Tuples.writeTuple(vectors, writers, row, output);
  }

  @Override
  public void finishOutput(MessageSink sink) {
    sink.writeCopyData(
        output -> {
          writePendingHeader(output);
          Tuples.writeShort(TRAILER, output);
        });
  }

  private void writePendingHeader(ByteWriter output) {
    if (isHeaderPending) {
      isHeaderPending = false;
      output.writeBytes(SIGNATURE, 0, SIGNATURE.length);
      output.writeInt(0); // flags
      output.writeInt(0); // length of the header extension
    }
  }
}
