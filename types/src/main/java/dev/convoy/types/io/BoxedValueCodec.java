package dev.convoy.types.io;

import dev.convoy.types.ByteString;
import dev.convoy.types.Interval;
import dev.convoy.types.Jsonb;
import dev.convoy.types.PaddedText;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes boxed SQL values, each with a tag. */
public final class BoxedValueCodec {
  private static final int NULL = 0;
  private static final int BOOLEAN = 1;
  private static final int LONG = 2;
  private static final int DOUBLE = 3;
  private static final int DECIMAL = 4;
  private static final int STRING = 5;
  private static final int INTERVAL = 6;
  private static final int UNIQUE_ID = 7;
  private static final int LIST = 8;
  private static final int PADDED_TEXT = 9;
  private static final int JSONB = 10;
  private static final int BYTE_STRING = 11;

  private BoxedValueCodec() {}

  public static void write(@Nullable Object value, ByteWriter output) {
    switch (value) {
      case null -> output.writeByte(NULL);
      case Boolean flag -> {
        output.writeByte(BOOLEAN);
        output.writeBoolean(flag);
      }
      case Long number -> {
        output.writeByte(LONG);
        output.writeVarLong(number);
      }
      case Double number -> {
        output.writeByte(DOUBLE);
        output.writeLong(Double.doubleToRawLongBits(number));
      }
      case BigDecimal decimal -> {
        output.writeByte(DECIMAL);
        output.writeByteArray(decimal.unscaledValue().toByteArray());
        output.writeVarLong(decimal.scale());
      }
      case String text -> {
        output.writeByte(STRING);
        output.writeString(text);
      }
      case PaddedText padded -> {
        output.writeByte(PADDED_TEXT);
        output.writeString(padded.text());
        output.writeVarLong(padded.spaceCount());
      }
      case Interval interval -> {
        output.writeByte(INTERVAL);
        output.writeVarLong(interval.months());
        output.writeVarLong(interval.days());
        output.writeVarLong(interval.microseconds());
      }
      case Jsonb jsonb -> {
        output.writeByte(JSONB);
        output.writeByteArray(
            Arrays.copyOfRange(
                jsonb.getBuffer(), jsonb.getOffset(), jsonb.getOffset() + jsonb.getByteCount()));
      }
      case ByteString bytes -> {
        output.writeByte(BYTE_STRING);
        output.writeByteArray(bytes.getBytes());
      }
      case UUID uuid -> {
        output.writeByte(UNIQUE_ID);
        output.writeLong(uuid.getMostSignificantBits());
        output.writeLong(uuid.getLeastSignificantBits());
      }
      case List<?> elements -> {
        output.writeByte(LIST);
        output.writeVarLong(elements.size());
        elements.forEach(element -> write(element, output));
      }
      default -> throw new IllegalArgumentException("not a boxed value: " + value.getClass());
    }
  }

  public static @Nullable Object read(ByteReader input) {
    return readTagged(input.readByte(), input);
  }

  /** Reads a value and appends it to {@code vector}. The most frequent kinds are not boxed. */
  public static void readInto(ByteReader input, FlatVector vector) {
    int tag = input.readByte();
    if (tag == LONG && vector instanceof LongVector longs) {
      longs.appendLong(input.readVarLong());
    } else if (tag == STRING && vector instanceof TextVector text) {
      int length = input.readLength();
      text.appendBytes(input.getBuffer(), input.skip(length), length);
    } else {
      vector.appendValue(readTagged(tag, input));
    }
  }

  static @Nullable Object readTagged(int tag, ByteReader input) {
    return switch (tag) {
      case NULL -> null;
      case BOOLEAN -> input.readBoolean();
      case LONG -> input.readVarLong();
      case DOUBLE -> Double.longBitsToDouble(input.readLong());
      case DECIMAL -> new BigDecimal(new BigInteger(input.readByteArray()), input.readVarInt());
      case STRING -> input.readString();
      case PADDED_TEXT -> new PaddedText(input.readString(), input.readVarInt());
      case INTERVAL -> new Interval(input.readVarInt(), input.readVarInt(), input.readVarLong());
      case JSONB -> new Jsonb(input.readByteArray());
      case BYTE_STRING -> new ByteString(input.readByteArray());
      case UNIQUE_ID -> new UUID(input.readLong(), input.readLong());
      case LIST -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
          elements.add(read(input));
        }
        yield elements;
      }
      default -> throw new SqlException(SqlState.DATA_CORRUPTED, "unknown value tag " + tag);
    };
  }
}
