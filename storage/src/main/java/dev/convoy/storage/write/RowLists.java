package dev.convoy.storage.write;

import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.List;

/** Combines the payloads that {@link PayloadEncoder} has encoded as row lists. */
public final class RowLists {
  private RowLists() {}

  public static boolean canConcatenate(byte[] payload) {
    return payload.length == 0 || !PayloadEncoder.isSegment(payload);
  }

  /** The {@code payloads} must have the same columns. */
  public static byte[] concatenatePayloads(List<byte[]> payloads) {
    List<byte[]> parts = payloads.stream().filter(payload -> payload.length > 0).toList();
    if (parts.size() < 2) {
      return parts.isEmpty() ? new byte[0] : parts.getFirst();
    }
    ByteWriter output = new ByteWriter(parts.stream().mapToInt(part -> part.length).sum());
    output.writeVarLong(parts.stream().mapToInt(part -> new ByteReader(part).readLength()).sum());
    for (byte[] part : parts) {
      ByteReader input = new ByteReader(part);
      var _ = input.readLength();
      output.writeBytes(part, input.getPosition(), part.length - 1 - input.getPosition());
    }
    output.writeByte(parts.getFirst()[parts.getFirst().length - 1]);
    return output.toByteArray();
  }
}
