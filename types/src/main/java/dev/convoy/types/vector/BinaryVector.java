package dev.convoy.types.vector;

import dev.convoy.types.ByteString;
import dev.convoy.types.Jsonb;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.Arrays;

/** Values of bytea, or the encodings of jsonb values, whose order is not that of their bytes. */
public final class BinaryVector extends BytesVector {
  private final boolean isJsonb;

  public BinaryVector(SqlType type) {
    super(type);
    isJsonb = type.kind() == TypeKind.JSONB;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    BinaryVector values = (BinaryVector) other;
    int order =
        Arrays.compareUnsigned(
            bytes,
            offsets[row],
            offsets[row + 1],
            values.bytes,
            values.offsets[otherRow],
            values.offsets[otherRow + 1]);
    return isJsonb && order != 0 ? borrowJsonb(row).compareTo(values.borrowJsonb(otherRow)) : order;
  }

  /** Returns a view of a non-NULL row, which is valid until this vector changes. */
  public Jsonb borrowJsonb(int row) {
    return new Jsonb(bytes, offsets[row], offsets[row + 1]);
  }

  @Override
  Object box(int row) {
    byte[] copy = Arrays.copyOfRange(bytes, offsets[row], offsets[row + 1]);
    return isJsonb ? new Jsonb(copy) : new ByteString(copy);
  }

  @Override
  void unbox(int row, Object value) {
    if (value instanceof Jsonb jsonb) {
      storeBytes(row, jsonb.getBuffer(), jsonb.getOffset(), jsonb.getByteCount());
    } else {
      byte[] source = ((ByteString) value).getBytes();
      storeBytes(row, source, 0, source.length);
    }
  }
}
