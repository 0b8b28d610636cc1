package dev.convoy.storage.segment;

import dev.convoy.types.SqlException;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The frame of a header in {@link SegmentFormat#SECTIONED}. A <em>section</em> is a tag, a length
 * and the entries of one kind. A section without entries is omitted.
 *
 * <p>A reader refuses a segment with an unknown odd tag, and skips a section with an unknown even
 * one. So only derived data gets an even tag, and no reader may draw a conclusion from its absence.
 * The entries of a released kind never change: another layout takes another tag.
 */
final class HeaderSections {
  enum Kind {
    LAYOUT(1),
    COLUMNS(3),
    INVERSIONS(2),
    KEY_SUMMARY(4),
    SUBKEY_SUMMARIES(6),
    POSITION_INDEXES(8),
    WHOLE_KEY_INDEXES(10);

    private final int tag;

    Kind(int tag) {
      this.tag = tag;
    }
  }

  private final Map<Kind, ByteReader> readers = new EnumMap<>(Kind.class);

  /** Raises 0A000 if {@code header} has a required section that this build does not know. */
  HeaderSections(byte[] header) {
    for (int offset = 0; offset < header.length; ) {
      ByteReader input = new ByteReader(header, offset, header.length - offset);
      int tag = input.readVarInt();
      int length = input.readLength();
      int start = header.length - input.getRemaining();
      Kind kind = Arrays.stream(Kind.values()).filter(k -> k.tag == tag).findFirst().orElse(null);
      if (kind != null) {
        readers.put(kind, new ByteReader(header, start, length));
      } else if (tag % 2 != 0) {
        throw SqlException.createUnsupported("section " + tag + " of a segment");
      }
      offset = start + length;
    }
  }

  <T> List<T> readEntries(Kind kind, Function<ByteReader, T> readEntry) {
    List<T> entries = new ArrayList<>(0);
    for (ByteReader input = readers.get(kind); input != null && input.getRemaining() > 0; ) {
      entries.add(readEntry.apply(input));
    }
    return entries;
  }

  static <T> void writeSection(
      Kind kind, List<T> entries, BiConsumer<T, ByteWriter> writeEntry, ByteWriter output) {
    if (entries.isEmpty()) {
      return;
    }
    ByteWriter body = new ByteWriter();
    entries.forEach(entry -> writeEntry.accept(entry, body));
    output.writeVarLong(kind.tag);
    output.writeVarLong(body.getSize());
    output.writeBytes(body.getBuffer(), 0, body.getSize());
  }
}
