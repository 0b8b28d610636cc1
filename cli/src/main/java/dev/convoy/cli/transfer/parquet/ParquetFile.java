package dev.convoy.cli.transfer.parquet;

import com.google.common.base.Utf8;
import com.google.common.collect.Streams;
import dev.convoy.cli.transfer.client.ProgressBar;
import dev.convoy.cli.transfer.table.CopyRowWriter;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.TableFile;
import dev.convoy.cli.transfer.table.TypeInference;
import dev.convoy.cli.transfer.table.ValueOptions;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** A Parquet file without nested columns. */
public record ParquetFile(Path path, ValueOptions valueOptions) implements TableFile {
  /**
   * The reader logs its SIMD support at level INFO. The field keeps the logger, and so its level,
   * alive.
   */
  private static final String BINARY_PREFIX = "\\x";

  private static final Logger READER_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    READER_LOGGER.setLevel(Level.WARNING);
  }

  private static final int PROGRESS_ROW_COUNT = 10_000;

  /** PostgreSQL's spelling of a date or timestamp: unlike in ISO 8601, the year has no sign. */
  private static final DateTimeFormatter DATE_TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 10, SignStyle.NORMAL)
          .appendPattern("-MM-dd[ HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .appendPattern("][x]")
          .appendText(ChronoField.ERA, Map.of(0L, " BC", 1L, ""))
          .toFormatter(Locale.ROOT);

  /** The SQL type of a column, and the function that returns a non-NULL value as text. */
  private record Conversion(String type, BiFunction<RowReader, Integer, Object> getter) {}

  @Override
  public List<String> readColumnNames() throws IOException {
    return readSchema().stream().map(column -> TableColumn.createName(column.name())).toList();
  }

  @Override
  public List<TableColumn> matchColumns(List<TableColumn> tableColumns, boolean ignoresExtraColumns)
      throws IOException {
    return TableColumn.resolveNames(
        tableColumns, readSchema().stream().map(ColumnSchema::name).toList(), ignoresExtraColumns);
  }

  @Override
  public List<TypeInference> inferTypes(List<TableColumn> columns) throws IOException {
    List<TypeInference> inferences = new ArrayList<>();
    for (ColumnSchema column : readSchema()) {
      inferences.add(new TypeInference());
      if (!(column.logicalType() instanceof LogicalType.NullType)) {
        inferences.getLast().addDeclaredType(getConversion(column).type());
      }
    }
    return inferences;
  }

  /** The file declares its types. */
  @Override
  public void checkInferredColumns(List<TableColumn> columns) {}

  @Override
  public void writeRows(List<TableColumn> columns, CopyRowWriter writer, ProgressBar progress)
      throws IOException {
    List<Conversion> conversions = readSchema().stream().map(ParquetFile::getConversion).toList();
    List<UnaryOperator<String>> converters =
        Streams.zip(conversions.stream(), columns.stream(), this::createConverter).toList();
    @Nullable String[] values = new String[conversions.size()];
    try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(path));
        RowReader rows = file.rowReader()) {
      long expectedRowCount = file.getFileMetaData().numRows();
      long progressBytes = Files.size(path) * PROGRESS_ROW_COUNT / Math.max(1, expectedRowCount);
      long rowCount = 0;
      while (rows.hasNext()) {
        rows.next();
        rowCount++;
        for (int index = 0; index < values.length; index++) {
          TableColumn column = columns.get(index);
          if (rows.isNull(index) || column.equals(TableColumn.IGNORED)) {
            values[index] = null;
            continue;
          }
          String text = "";
          try {
            text = conversions.get(index).getter().apply(rows, index).toString();
            values[index] = converters.get(index).apply(text);
          } catch (IllegalArgumentException failure) {
            throw new IOException(
                CopyRowWriter.formatLocation(rowCount, column.name(), text)
                    + ": "
                    + failure.getMessage(),
                failure);
          }
        }
        writer.writeRow(values, rowCount);
        if (rowCount % PROGRESS_ROW_COUNT == 0) {
          progress.addBytes(progressBytes);
        }
      }
      // The reader reports an interrupt as the end of the file.
      if (rowCount != expectedRowCount) {
        throw new IOException(
            "%d rows were read, but the file declares %d".formatted(rowCount, expectedRowCount));
      }
    } catch (RuntimeException failure) {
      throw createUnreadableFile(failure);
    }
  }

  private List<ColumnSchema> readSchema() throws IOException {
    try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(path))) {
      if (!file.getFileSchema().isFlatSchema()) {
        throw new IllegalArgumentException(
            "lists, maps and structs are not supported; flatten the file first");
      }
      return file.getFileSchema().getColumns();
    } catch (RuntimeException failure) {
      throw createUnreadableFile(failure);
    }
  }

  /** The reader reports corrupt files and unsupported encodings with unchecked exceptions. */
  private static IllegalArgumentException createUnreadableFile(RuntimeException failure) {
    return new IllegalArgumentException(
        "cannot read the Parquet file: " + failure.getMessage(), failure);
  }

  /** The reader's own conversion replaces invalid bytes. */
  private static CharSequence getText(RowReader rows, int index) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(rows.getBinary(index)));
    } catch (CharacterCodingException failure) {
      throw new IllegalArgumentException("the text is not valid UTF-8", failure);
    }
  }

  private static TemporalAccessor getUtcTimestamp(RowReader rows, int index) {
    return rows.getTimestamp(index).atOffset(ZoneOffset.UTC);
  }

  /** Binary values are hexadecimal text here. Older writers do not mark their strings as such. */
  private UnaryOperator<String> createConverter(Conversion conversion, TableColumn column) {
    boolean isBinary = conversion.type().equals("bytea");
    if (isBinary == column.isBinary()) {
      return valueOptions.createConverter(column);
    }
    if (column.isBinary()) {
      return text -> formatBinary(text.getBytes(StandardCharsets.UTF_8));
    }
    UnaryOperator<String> converter = valueOptions.createConverter(column);
    return hex -> {
      byte[] bytes = HexFormat.of().parseHex(hex, BINARY_PREFIX.length(), hex.length());
      if (!Utf8.isWellFormed(bytes)) {
        throw new IllegalArgumentException("the value is not UTF-8; load it into a bytea column");
      }
      return converter.apply(new String(bytes, StandardCharsets.UTF_8));
    };
  }

  private static String formatBinary(byte[] bytes) {
    return BINARY_PREFIX + HexFormat.of().formatHex(bytes);
  }

  /** DuckDB stores infinity as the largest value of the physical type. */
  private static Conversion createTemporalConversion(
      ColumnSchema column, String type, BiFunction<RowReader, Integer, TemporalAccessor> getter) {
    if (column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      throw createUnsupportedType(column, type + " in a byte array");
    }
    return new Conversion(
        type,
        (rows, index) -> {
          long infinitySign =
              switch (column.type()) {
                case INT32 -> rows.getInt(index) / Integer.MAX_VALUE;
                case INT64 -> rows.getLong(index) / Long.MAX_VALUE;
                default -> 0;
              };
          return infinitySign == 0
              ? DATE_TIME_FORMAT.format(getter.apply(rows, index))
              : infinitySign > 0 ? "infinity" : "-infinity";
        });
  }

  private static Conversion getConversion(ColumnSchema column) {
    return switch (column.logicalType()) {
      case LogicalType.StringType _, LogicalType.EnumType _ ->
          new Conversion("text", ParquetFile::getText);
      case LogicalType.JsonType _ -> new Conversion("json", ParquetFile::getText);
      case LogicalType.DateType _ -> createTemporalConversion(column, "date", RowReader::getDate);
      case LogicalType.TimeType _ ->
          new Conversion(
              "time",
              (rows, index) -> DateTimeFormatter.ISO_LOCAL_TIME.format(rows.getTime(index)));
      case LogicalType.UuidType _ -> new Conversion("uuid", RowReader::getUuid);
      case LogicalType.NullType _ -> new Conversion("text", RowReader::getValue);
      case LogicalType.DecimalType decimal ->
          new Conversion(
              "numeric(" + decimal.precision() + "," + decimal.scale() + ")",
              (rows, index) -> rows.getDecimal(index).toPlainString());
      case LogicalType.TimestampType timestamp ->
          timestamp.isAdjustedToUTC()
              ? createTemporalConversion(column, "timestamptz", ParquetFile::getUtcTimestamp)
              : createTemporalConversion(column, "timestamp", RowReader::getLocalTimestamp);
      case LogicalType.IntType integer when !integer.isSigned() ->
          integer.bitWidth() == Long.SIZE
              ? new Conversion(
                  "numeric(20,0)", (rows, index) -> Long.toUnsignedString(rows.getLong(index)))
              : new Conversion(
                  "bigint", (rows, index) -> Integer.toUnsignedString(rows.getInt(index)));
      case LogicalType.IntType _ -> getPhysicalConversion(column);
      case null -> getPhysicalConversion(column);
      default -> throw createUnsupportedType(column, column.logicalType());
    };
  }

  private static Conversion getPhysicalConversion(ColumnSchema column) {
    return switch (column.type()) {
      case BOOLEAN -> new Conversion("boolean", RowReader::getBoolean);
      case INT32 -> new Conversion("integer", RowReader::getInt);
      case INT64 -> new Conversion("bigint", RowReader::getLong);
      case INT96 -> createTemporalConversion(column, "timestamptz", ParquetFile::getUtcTimestamp);
      case FLOAT -> new Conversion("real", RowReader::getFloat);
      case DOUBLE -> new Conversion("double precision", RowReader::getDouble);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          new Conversion("bytea", (rows, index) -> formatBinary(rows.getBinary(index)));
    };
  }

  private static IllegalArgumentException createUnsupportedType(ColumnSchema column, Object type) {
    return new IllegalArgumentException(
        "column " + column.name() + " has the unsupported type " + type);
  }
}
