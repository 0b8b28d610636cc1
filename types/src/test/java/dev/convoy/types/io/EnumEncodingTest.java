package dev.convoy.types.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Neither an encoding nor the heap has a copy of an enum's labels for each use. */
final class EnumEncodingTest {
  private static final int LABEL_COUNT = 2000;

  @Tag("Columns")
  record Columns(List<SqlType> types) {}

  private static SqlType createType() {
    List<String> labels = IntStream.range(0, LABEL_COUNT).mapToObj(i -> "label" + i).toList();
    return SqlType.createEnum(
        new EnumType(1, "public", "code", labels, EnumType.listInitialKeys(LABEL_COUNT)));
  }

  private static Columns createColumns() {
    return new Columns(
        Stream.generate(() -> List.of(SqlType.TEXT, SqlType.createArray(createType())))
            .limit(50)
            .flatMap(List::stream)
            .toList());
  }

  @Test
  void encodesEqualEnumsOnce() {
    Columns columns = createColumns();
    int typeBytes = RecordCodec.encode(createType()).length;
    for (byte[] bytes : List.of(RecordCodec.encode(columns), RecordCodec.encodeSharing(columns))) {
      assertThat(bytes.length).isLessThan(2 * typeBytes);
      assertThat(RecordCodec.decode(bytes, Columns.class)).isEqualTo(columns);
    }
    assertThat(RecordCodec.measureEach(columns.types()).sum()).isLessThan(2 * typeBytes);
  }

  @Test
  void sharesLabelsOfSeparatelyDecodedEnums() {
    byte[] bytes = RecordCodec.encode(createType());
    assertThat(RecordCodec.decode(bytes, SqlType.class).getEnumType().labels())
        .isSameAs(RecordCodec.decode(bytes, SqlType.class).getEnumType().labels());
  }

  @Test
  void expandsEachUseAsRelease030Does() {
    Columns columns = createColumns();
    ByteWriter expected = new ByteWriter();
    // The record's marker and tag, and the list's marker.
    expected.writeBytes(RecordCodec.encode(columns), 0, 6);
    expected.writeVarLong(columns.types().size());
    columns.types().forEach(type -> RecordCodec.write(type, expected));
    Hasher hasher = Hashing.sha256().newHasher();
    RecordCodec.writeExpanded(columns, hasher);
    assertThat(hasher.hash()).isEqualTo(Hashing.sha256().hashBytes(expected.toByteArray()));
    assertThat(RecordCodec.measureExpanded(columns)).isEqualTo(expected.getSize());
  }
}
