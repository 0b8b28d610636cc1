package dev.convoy.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.Option;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.server.settings.RowSizeLimit;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.input.InfiniteCircularInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyLoaderTest {
  private static final Option CSV = option("format", "csv");
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "t",
          List.of(
              new ColumnDescriptor("id", SqlType.INTEGER, false, null),
              new ColumnDescriptor("note", SqlType.TEXT, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  @TempDir Path spillDirectory;
  private long memoryBytes = 1 << 30;

  @Test
  void readsCsvQuotesAndNulls() throws IOException {
    assertThat(loadRows("1,\"a,\"\"b\"\"\nc\"\n2,\n3,\"\"\n4,x\"y,z\"w", CSV))
        .containsExactly(row(1, "a,\"b\"\nc"), row(2, null), row(3, ""), row(4, "xy,zw"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void readsPlainRowsBetweenOthers(String lineBreak) throws IOException {
    Random random = new Random(1);
    StringBuilder input = new StringBuilder();
    List<List<Object>> expected = new ArrayList<>();
    for (int id = 0; id < 100_000; id++) {
      boolean isQuoted = random.nextInt(20) == 0;
      String note = isQuoted ? "a,\nb" : "¬¢".repeat(id % 5000 == 0 ? 9000 : random.nextInt(4));
      input
          .append(id)
          .append(',')
          .append(isQuoted ? '"' + note + '"' : note)
          .append(lineBreak.repeat(id % 777 == 0 ? 2 : 1));
      expected.add(row(id, note.isEmpty() ? null : note));
    }
    assertThat(loadRows(input.toString(), CSV)).isEqualTo(expected);
  }

  @Test
  void reportsTheFirstErrorAmongPlainRows() {
    String validRows = "1,note\n".repeat(50);
    assertThatThrownBy(() -> loadRows(validRows + "2,\0\nx,note\n" + validRows, CSV))
        .hasMessageContainingAll("line 51", "column note");
    assertThatThrownBy(() -> loadRows(validRows + ",note\n" + validRows, CSV))
        .hasMessageContainingAll("line 51", "not-null");
    assertThatThrownBy(() -> loadRows(validRows + "1,a,b\n2\n" + validRows, CSV))
        .hasMessageContainingAll("line 51", "extra data");
  }

  @Test
  void readsTextEscapes() throws IOException {
    assertThat(loadRows("1\ta\\tb\\\\\\101\\x42\\\nc\n2\t\\N\n3\t\\\\N\n4\t\n\\.\n"))
        .containsExactly(row(1, "a\tb\\AB\nc"), row(2, null), row(3, "\\N"), row(4, ""));
  }

  @Test
  void appliesCsvOptions() throws IOException {
    assertThat(
            loadRows(
                "1;'a\\'b'\n2;NA\n3;'NA'\n",
                CSV,
                option("delimiter", ";"),
                option("quote", "'"),
                option("escape", "\\"),
                option("null", "NA")))
        .containsExactly(row(1, "a'b"), row(2, null), row(3, "NA"));
    assertThat(loadRows("1,\n", CSV, option("force_not_null", "note"))).containsExactly(row(1, ""));
    assertThat(loadRows("1,\"\"\n", CSV, option("force_null", "note")))
        .containsExactly(row(1, null));
    assertThat(
            loadRows(
                "1,Köln\n".getBytes(StandardCharsets.ISO_8859_1),
                CSV,
                option("encoding", "latin1")))
        .containsExactly(row(1, "Köln"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void ignoresByteOrderMarkAndBlankLines(String lineBreak) throws IOException {
    assertThat(
            loadRows(
                "\uFEFFID,Note\n1,a\n\n2,b\n\n".replace("\n", lineBreak), CSV, option("header")))
        .containsExactly(row(1, "a"), row(2, "b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "text"})
  void readsWhatTheFormatterWritesAcrossChunks(String format) throws IOException {
    Random random = new Random(1);
    String alphabet = "ab\"\\,\t\r\n.Né";
    BatchBuilder rows = new BatchBuilder(TABLE.getColumnTypes());
    List<List<Object>> expected = new ArrayList<>();
    for (int id = 0; id < 100_000; id++) {
      int length = id == 500 ? 2 * Chunk.INITIAL_CAPACITY : random.nextInt(40);
      expected.add(
          row(
              id,
              id % 9 == 0
                  ? null
                  : random
                      .ints(length, 0, alphabet.length())
                      .mapToObj(index -> alphabet.substring(index, index + 1))
                      .collect(Collectors.joining())));
      rows.appendValues(expected.getLast());
    }
    CopyFormatter formatter =
        CopyFormatter.create(
            List.of(option("format", format)),
            List.of("id", "note"),
            TABLE.getColumnTypes(),
            ObjectNames.NONE,
            EvaluationContext.DEFAULT);
    ByteWriter output = new ByteWriter();
    for (int row = 0; row < expected.size(); row++) {
      formatter.writeRow(new FlatVector[] {rows.getVector(0), rows.getVector(1)}, row, output);
    }
    assertThat(loadRows(output.toByteArray(), option("format", format))).isEqualTo(expected);
  }

  @Test
  void reportsTheFirstBadRowWithItsPhysicalLine() {
    String goodRows = "1,\"two\nlines\"\r\n".repeat(200_000);
    assertFails(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "COPY t, line 400001, column id: \"x7\"",
        goodRows + "x7,a\n" + goodRows + "y,b\n",
        CSV);
  }

  @Test
  void namesTheCauseOfMalformedInput() {
    assertFails(SqlState.NOT_NULL_VIOLATION, "line 2, column id", "1,a\n,b\n", CSV);
    assertFails(
        SqlState.BAD_COPY_FILE_FORMAT, "separated by ';', set the option DELIMITER", "1;a\n", CSV);
    assertFails(
        SqlState.BAD_COPY_FILE_FORMAT,
        "extra data after last expected column: \"c\"",
        "1,b,c\n",
        CSV);
    assertFails(
        SqlState.BAD_COPY_FILE_FORMAT,
        "unterminated CSV quoted field (COPY t, line 2)",
        "1,a\n2,\"b\n3,c\n",
        CSV);
    assertFails(
        SqlState.INVALID_TEXT_REPRESENTATION, "set the option HEADER", "id,note\n1,a\n", CSV);
    assertFails(
        SqlState.BAD_COPY_FILE_FORMAT,
        "the header names the columns [note, id]",
        "note,id\n7,1\n",
        CSV,
        option("header"));
    assertFails(
        SqlState.BAD_COPY_FILE_FORMAT, "data follows the end-of-copy marker", "1\ta\n\\.\n2\tb\n");
  }

  @ParameterizedTest
  @CsvSource({"1024, PROGRAM_LIMIT_EXCEEDED", "16, OUT_OF_MEMORY"})
  void refusesAnEndlessRow(long memoryMegabytes, SqlState expectedState) {
    memoryBytes = memoryMegabytes << 20;
    InputStream endlessRow =
        new SequenceInputStream(
            new ByteArrayInputStream("1,a\n2,\"".getBytes(UTF_8)),
            new InfiniteCircularInputStream(new byte[] {'x'}));
    assertThatThrownBy(() -> loadRows(endlessRow, CSV))
        .hasMessageContaining("unterminated quote (COPY t, line 2)")
        .isInstanceOfSatisfying(
            SqlException.class,
            exception -> assertThat(exception.getState()).isEqualTo(expectedState));
  }

  @Test
  void reservesMemoryForWideRows() throws IOException {
    memoryBytes = 8 << 20;
    String note = "x".repeat(3 << 20);
    assertThat(loadRows("1,a\n", CSV)).containsExactly(row(1, "a"));
    assertFails(SqlState.OUT_OF_MEMORY, "query memory", "1," + note, CSV);
    byte[] binary =
        ByteBuffer.allocate(note.length() + 33)
            .put(BinaryCopyFormatter.SIGNATURE)
            .putLong(0)
            .putShort((short) 2)
            .putInt(Integer.BYTES)
            .putInt(1)
            .putInt(note.length())
            .put(note.getBytes(UTF_8))
            .array();
    assertThatThrownBy(() -> loadRows(binary, option("format", "binary")))
        .hasMessageContaining("query memory");
    memoryBytes = 32 << 20;
    assertThat(loadRows(binary, option("format", "binary"))).containsExactly(row(1, note));
  }

  @Test
  void movesToTheBackgroundAfterTenMillisecondsOfCpuTime() throws InterruptedException {
    try (QueryResources query =
        CopyLoader.openQuery(new NodeResources(1, memoryBytes, spillDirectory, 0))) {
      assertThat(query.isBackground()).isFalse();
      TaskContext task = query.createTask();
      task.acquirePermit();
      Thread.sleep(11);
      task.releasePermit();
      assertThat(query.isBackground()).isTrue();
    }
  }

  private void assertFails(SqlState state, String messagePart, String input, Option... options) {
    assertThatThrownBy(() -> loadRows(input, options))
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            SqlException.class, exception -> assertThat(exception.getState()).isEqualTo(state));
  }

  private List<List<Object>> loadRows(String input, Option... options) throws IOException {
    return loadRows(input.getBytes(UTF_8), options);
  }

  private List<List<Object>> loadRows(byte[] input, Option... options) throws IOException {
    return loadRows(new ByteArrayInputStream(input), options);
  }

  private List<List<Object>> loadRows(InputStream input, Option... options) throws IOException {
    Queue<List<Object>> rows = new ConcurrentLinkedQueue<>();
    CopyLoader loader =
        new CopyLoader(
            new BoundStatement.CopyFrom(TABLE, List.of(0, 1), Map.of(), List.of(options)),
            ObjectNames.NONE,
            EvaluationContext.DEFAULT,
            new NodeResources(4, memoryBytes, spillDirectory, 0),
            batch ->
                IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow).forEach(rows::add));
    assertThat(loader.loadRows(input, RowSizeLimit.DEFAULT_BYTES)).isEqualTo(rows.size());
    return rows.stream().sorted(Comparator.comparing(row -> (Long) row.getFirst())).toList();
  }

  private static Option option(String name, String... values) {
    return new Option(name, List.of(values));
  }

  private static List<Object> row(long id, @Nullable String note) {
    return Arrays.asList(id, note);
  }
}
