package dev.convoy.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.format.ValueParser;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses one chunk after another into batches of a table's columns. */
final class ChunkParser {
  private static final int MAX_SHOWN_VALUE_LENGTH = 100;

  private final Chunk chunk = new Chunk();
  private final CopyOptions options;
  private final RowTokenizer tokenizer;
  private final PlainRowScanner plainRows;
  private final TableDescriptor table;
  private final List<ColumnDescriptor> fieldColumns;
  private final boolean hasColumnList;
  private final ValueParser[] parsers;
  private final FlatVector[] fieldVectors;
  private final RowAssembler rows;
  private boolean scansPlainRows;

  /** Whether the tokenizer's current row is a data row that has not been parsed. */
  private boolean hasPendingRow;

  ChunkParser(
      BoundStatement.CopyFrom copy,
      CopyOptions options,
      ObjectNames objectNames,
      EvaluationContext context,
      CopyMemory memory) {
    this.options = options;
    tokenizer = new RowTokenizer(options);
    table = copy.table();
    fieldColumns = copy.ordinals().stream().map(copy.table().columns()::get).toList();
    plainRows = new PlainRowScanner(options, fieldColumns.size());
    hasColumnList = !fieldColumns.equals(copy.table().columns());
    parsers =
        fieldColumns.stream()
            .map(
                column ->
                    memory.addBudget(
                        column.type(), objectNames.createParser(column.type(), context)))
            .toArray(ValueParser[]::new);
    rows = new RowAssembler(copy, context);
    fieldVectors = rows.getFieldVectors();
  }

  Chunk getChunk() {
    return chunk;
  }

  void startChunk() {
    tokenizer.reset(chunk);
    plainRows.reset();
    // With one column, a line can also be the end-of-copy marker.
    scansPlainRows =
        parsers.length > 1 && options.encoding().equals(UTF_8) && options.forceNotNull().isEmpty();
    if (chunk.isFirst && options.header() != CopyOptions.Header.ABSENT) {
      checkHeader();
    }
  }

  /**
   * Returns the next rows of the chunk, which are valid until the next call, or null at its end.
   */
  @Nullable Batch readBatch() {
    rows.clearFields();
    int rowCount = 0;
    while (rowCount < Batch.MAX_ROW_COUNT) {
      int plainRowCount = scansPlainRows ? parsePlainRows(Batch.MAX_ROW_COUNT - rowCount) : 0;
      if (plainRowCount > 0) {
        rowCount += plainRowCount;
        continue;
      }
      if (!readRow()) {
        break;
      }
      if (tokenizer.getFieldCount() != parsers.length) {
        throw createFieldCountError();
      }
      for (int field = 0; field < parsers.length; field++) {
        parseField(field);
      }
      rowCount++;
    }
    return rowCount == 0 ? null : rows.createBatch(rowCount);
  }

  int getLineCount() {
    return tokenizer.getLineCount();
  }

  /**
   * Parses the next plain rows column by column, and returns their count. If one has an invalid
   * value it returns 0, and parsing row by row then raises the first error, with its line.
   */
  private int parsePlainRows(int maxRowCount) {
    int rowCount = plainRows.scanRows(chunk, tokenizer.getPosition(), maxRowCount);
    try {
      for (int field = 0; rowCount > 0 && field < parsers.length; field++) {
        parsePlainColumn(field, rowCount);
      }
    } catch (SqlException _) {
      scansPlainRows = false;
      return 0;
    }
    tokenizer.skipRows(rowCount, plainRows.getEndPosition());
    return rowCount;
  }

  private void parsePlainColumn(int field, int rowCount) {
    ValueParser parser = parsers[field];
    FlatVector vector = fieldVectors[field];
    for (int row = 0; row < rowCount; row++) {
      int start = plainRows.getStart(row, field);
      int end = plainRows.getEnd(row, field);
      if (tokenizer.isNullText(start, end)) {
        appendNull(field);
      } else {
        parser.parseValue(chunk.bytes, start, end - start, vector);
      }
    }
  }

  private void appendNull(int field) {
    if (!fieldColumns.get(field).isNullable()) {
      throw NotNullConstraint.createViolation(table, fieldColumns.get(field));
    }
    fieldVectors[field].appendNull();
  }

  /** Skips blank lines, except for a single column, where a blank line is a value. */
  private boolean readRow() {
    if (hasPendingRow) {
      hasPendingRow = false;
      return true;
    }
    while (tokenizer.readRow()) {
      if (parsers.length == 1 || !tokenizer.isBlankLine()) {
        return true;
      }
    }
    return false;
  }

  private void parseField(int field) {
    try {
      if (isNull(field)) {
        appendNull(field);
      } else {
        parsers[field].parseValue(
            tokenizer.getBytes(),
            tokenizer.getStart(field),
            tokenizer.getLength(field),
            fieldVectors[field]);
      }
    } catch (SqlException exception) {
      String hint = "";
      if (exception.getState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE) {
        hint = "; if the input is not UTF-8, set the option ENCODING";
      } else if (chunk.isFirst
          && tokenizer.getRowLine() == 1
          && tokenizer.getText(field).equalsIgnoreCase(fieldColumns.get(field).name())) {
        hint = "; if the first line is a header, set the option HEADER";
      }
      throw new CopyException(
          SqlException.createDetailed(
              exception.getState(), exception.getMessage() + hint, exception.getDetail()),
          tokenizer.getRowLine(),
          "column " + fieldColumns.get(field).name() + ": " + showField(field));
    }
  }

  private boolean isNull(int field) {
    return tokenizer.isNull(field)
        ? !options.forceNotNull().contains(fieldColumns.get(field).name())
        : !options.forceNull().isEmpty()
            && options.forceNull().contains(fieldColumns.get(field).name())
            && tokenizer.isQuotedNullText(field);
  }

  /**
   * PostgreSQL ignores the header. A header that contradicts the column order is refused instead.
   */
  private void checkHeader() {
    if (!readRow()) {
      return;
    }
    List<String> actual =
        IntStream.range(0, tokenizer.getFieldCount()).mapToObj(tokenizer::getText).toList();
    List<String> expected = fieldColumns.stream().map(ColumnDescriptor::name).toList();
    boolean namesColumns =
        Set.copyOf(normalizeNames(actual)).equals(Set.copyOf(normalizeNames(expected)));
    if (tokenizer.getRowLine() > 1
        && !namesColumns
        && options.header() != CopyOptions.Header.MATCH) {
      // As in PostgreSQL, the blank first line was the header.
      hasPendingRow = true;
      scansPlainRows = false;
      return;
    }
    boolean isReordered =
        !hasColumnList && namesColumns && !normalizeNames(actual).equals(normalizeNames(expected));
    if (isReordered || (options.header() == CopyOptions.Header.MATCH && !actual.equals(expected))) {
      throw new CopyException(
          SqlState.BAD_COPY_FILE_FORMAT,
          tokenizer.getRowLine(),
          null,
          "the header names the columns "
              + actual
              + ", but "
              + expected
              + " are expected; list the columns after the table name in the order of the input");
    }
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.stream().map(name -> name.strip().toLowerCase(Locale.ROOT)).toList();
  }

  private CopyException createFieldCountError() {
    int fieldCount = tokenizer.getFieldCount();
    String message =
        fieldCount > parsers.length
            ? "extra data after last expected column: " + showField(parsers.length)
            : "missing data for column \"" + fieldColumns.get(fieldCount).name() + "\"";
    String firstField = tokenizer.getText(0);
    for (String delimiter : List.of(";", "\t", "|", ",")) {
      if (firstField.contains(delimiter)) {
        message +=
            "; if fields are separated by '%s', set the option DELIMITER"
                .formatted(delimiter.replace("\t", "\\t"));
        break;
      }
    }
    return new CopyException(SqlState.BAD_COPY_FILE_FORMAT, tokenizer.getRowLine(), null, message);
  }

  private String showField(int field) {
    String text = tokenizer.getText(field);
    return '"'
        + (text.length() > MAX_SHOWN_VALUE_LENGTH
            ? text.substring(0, MAX_SHOWN_VALUE_LENGTH) + "..."
            : text)
        + '"';
  }
}
