package dev.convoy.server.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.types.SqlException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A message of version 1 of the pgoutput protocol, which sends each transaction after its commit.
 */
sealed interface SourceMessage {
  /** PostgreSQL counts from the year 2000. */
  long EPOCH_MILLIS = 946_684_800_000L;

  /** {@code commitLsn} is the start of the commit record. */
  record Begin(long commitLsn, long timeMillis, long transactionId) implements SourceMessage {}

  record Commit(long endLsn) implements SourceMessage {}

  /** Comes between transactions. All that committed below {@code lsn} precede it. */
  record Keepalive(long lsn) implements SourceMessage {}

  record Field(String name, long typeOid, int typeModifier) {}

  /** Describes the tuples of the following changes. */
  record Relation(long oid, List<Field> fields, Set<String> identityNames)
      implements SourceMessage {}

  /**
   * An insert, an update or a delete.
   *
   * @param oldRow has at least the replica identity, and is {@code newRow} if an update has kept
   *     that
   */
  record RowChange(long oid, @Nullable Tuple oldRow, @Nullable Tuple newRow)
      implements SourceMessage {}

  /** A change with a row that is too large to decode. */
  record OversizedChange(long oid) implements SourceMessage {}

  record Truncate(List<Long> oids) implements SourceMessage {}

  /** Returns null for a description of a type or an origin. */
  static @Nullable SourceMessage readFrom(ByteBuffer input, long maxRowBytes) {
    byte kind = input.get();
    return switch (kind) {
      case 'B' ->
          new Begin(
              input.getLong(),
              EPOCH_MILLIS + input.getLong() / 1000,
              Integer.toUnsignedLong(input.getInt()));
      case 'C' -> {
        input.position(input.position() + 1 + Long.BYTES);
        yield new Commit(input.getLong());
      }
      case 'R' -> readRelation(input);
      case 'I', 'U', 'D' -> readRowChange(kind, input, maxRowBytes);
      case 'T' -> {
        int relationCount = input.getInt();
        input.get();
        yield new Truncate(Stream.generate(() -> readOid(input)).limit(relationCount).toList());
      }
      case 'Y', 'O' -> null;
      default -> throw SqlException.createUnsupported("the pgoutput message " + (char) kind);
    };
  }

  private static SourceMessage readRowChange(byte kind, ByteBuffer input, long maxRowBytes) {
    long oid = readOid(input);
    boolean isNew = input.get() == 'N';
    Tuple first = Tuple.readFrom(input, maxRowBytes);
    if (first == null) {
      return new OversizedChange(oid);
    }
    if (isNew) {
      return new RowChange(oid, kind == 'U' ? first : null, first);
    }
    if (kind != 'U' || input.get() != 'N') {
      return new RowChange(oid, first, null);
    }
    Tuple second = Tuple.readFrom(input, maxRowBytes);
    return second == null ? new OversizedChange(oid) : new RowChange(oid, first, second);
  }

  private static Relation readRelation(ByteBuffer input) {
    long oid = readOid(input);
    var _ = readString(input);
    var _ = readString(input);
    input.get();
    List<Field> fields = new ArrayList<>();
    Set<String> identityNames = new HashSet<>();
    for (int remainingCount = input.getShort(); remainingCount > 0; remainingCount--) {
      boolean isIdentity = (input.get() & 1) != 0;
      fields.add(new Field(readString(input), readOid(input), input.getInt()));
      if (isIdentity) {
        identityNames.add(fields.getLast().name());
      }
    }
    return new Relation(oid, fields, identityNames);
  }

  private static long readOid(ByteBuffer input) {
    return Integer.toUnsignedLong(input.getInt());
  }

  private static String readString(ByteBuffer input) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (byte next = input.get(); next != 0; next = input.get()) {
      bytes.write(next);
    }
    return bytes.toString(UTF_8);
  }
}
