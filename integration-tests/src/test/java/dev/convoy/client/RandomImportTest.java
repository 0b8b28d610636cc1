package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes known rows in random CSV dialects into several files, of which one may be faulty. The
 * table must then hold exactly the rows of the files that are reported as loaded.
 */
class RandomImportTest {
  private static final List<String> COLUMNS =
      List.of(
          "id",
          "note",
          "unit_price",
          "due_on",
          "seen_at",
          "zip",
          "phase",
          "details",
          "raw_details",
          "token",
          "opens_at",
          "fee",
          "paid_on",
          "stops");

  /** The columns after {@code zip} have types that import does not infer. */
  private static final int INFERRED_COLUMN_COUNT = 6;

  private static final String CREATE_TABLE =
      """
      CREATE TYPE random_phase AS ENUM ('open', 'NA', ' on, hold', 'on, hold', '', '1,5');
      CREATE DOMAIN random_amount AS numeric(14, 4); CREATE DOMAIN random_fee AS random_amount NOT NULL;
      CREATE DOMAIN random_day AS date CHECK (VALUE > '2000-01-01');
      CREATE TABLE random_import (id integer PRIMARY KEY, note text, unit_price numeric(14, 4), due_on date, seen_at timestamp, zip text,
        phase random_phase, details jsonb, raw_details json, token bytea, opens_at time, fee random_fee, paid_on random_day, stops random_day[])""";

  private static final List<String> NOTE_PIECES =
      List.of("Köln", "x", ",", ", ", ";", "\t", "|", "\"", "\n", "\r\n", " ", "\\", "NA", "note");
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);

  private enum Mode {
    NEW_TABLE,
    EXISTING_TABLE,
    UPSERT
  }

  private record Row(
      int id,
      @Nullable String note,
      BigDecimal price,
      @Nullable LocalDate day,
      LocalDateTime time,
      String zip,
      String phase,
      String token) {
    String formatDocument() {
      return "{\"id\": %d, \"tags\": [\"a;b|c\", null, 1.50]}".formatted(id);
    }

    String formatResult(Mode mode) {
      String inferred =
          "%d|%s|%s|%s|%s|%s"
              .formatted(id, note, price.setScale(4), day, TIMESTAMP_FORMAT.format(time), zip);
      return inferred
          + (mode == Mode.NEW_TABLE
              ? ""
              : "|%s|%s| %2$s |%s|%s|%s|%s|{%s,NULL}"
                  .formatted(
                      phase,
                      formatDocument(),
                      token,
                      DateTimeFormatter.ISO_LOCAL_TIME.format(time),
                      price.setScale(4),
                      day,
                      time.toLocalDate()));
    }
  }

  private final TestCluster cluster = TestCluster.getShared();
  private Random random;
  private Mode mode;
  private List<String> columns;
  private boolean usesDecimalComma;
  private boolean isDayFirst;
  private String nullText;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("random.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.importCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesExactlyTheFilesThatItReportsAsLoaded(long seed, @TempDir Path directory)
      throws Exception {
    random = new Random(seed);
    random.nextLong();
    mode = chooseElement(List.of(Mode.values()));
    columns = mode == Mode.NEW_TABLE ? COLUMNS.subList(0, INFERRED_COLUMN_COUNT) : COLUMNS;
    usesDecimalComma = random.nextBoolean();
    isDayFirst = random.nextBoolean();
    nullText = chooseElement(List.of("", "NA"));
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--table=random_import",
                usesDecimalComma ? "--decimal-comma" : "--decimal-point",
                "--date-order=" + (isDayFirst ? "dmy" : "mdy"),
                "--null=" + nullText,
                "--jobs=" + (1 + random.nextInt(4))));
    if (mode == Mode.UPSERT) {
      arguments.add("--upsert");
    }
    int fileCount = 1 + random.nextInt(4);
    int faultyIndex = random.nextInt(3 * fileCount);
    Map<Path, List<Row>> rowsByFile = new LinkedHashMap<>();
    for (int index = 0; index < fileCount; index++) {
      List<Row> rows = createRows(mode == Mode.UPSERT ? 1 : 1000 * index, index == fileCount - 1);
      Path file = directory.resolve(index + chooseElement(List.of(".csv", ".csv.gz")));
      writeFile(file, rows, index == faultyIndex);
      rowsByFile.put(file, rows);
      arguments.add(file);
    }

    try (SqlClient client = new SqlClient(cluster.connect(2))) {
      if (mode != Mode.NEW_TABLE) {
        client.execute(CREATE_TABLE);
      }
      try {
        CommandResult result = TransferCommands.runCommand(cluster, arguments.toArray());
        String description = "seed " + seed + ", " + arguments + "\n" + result.output();
        Map<Integer, String> expectedRows = new TreeMap<>();
        boolean hasStartedLoads = result.output().contains(" loaded");
        rowsByFile.forEach(
            (file, rows) -> {
              if (result.output().contains(file + ": " + rows.size() + " rows loaded")) {
                assertThat(file.getFileName().toString())
                    .as(description)
                    .doesNotStartWith(faultyIndex + ".");
                rows.forEach(row -> expectedRows.put(row.id(), row.formatResult(mode)));
              } else {
                assertThat(faultyIndex).as(description).isLessThan(fileCount);
                assertThat(description)
                    .contains(
                        hasStartedLoads
                            ? file + ": not loaded"
                            : "convoy: " + directory.resolve(faultyIndex + "."));
              }
            });
        assertThat(result.exitStatus()).as(description).isEqualTo(faultyIndex < fileCount ? 1 : 0);
        assertThat(readRows(client))
            .as(description)
            .containsExactlyElementsOf(expectedRows.values());
      } finally {
        client.execute(
            "DROP TABLE IF EXISTS random_import; DROP TYPE IF EXISTS random_phase; DROP DOMAIN IF EXISTS random_fee, random_amount, random_day");
      }
    }
  }

  private List<String> readRows(SqlClient client) throws SQLException {
    return client.queryRows("SELECT 1 FROM pg_tables WHERE tablename = 'random_import'").isEmpty()
        ? List.of()
        : client.queryRows(
            "SELECT id, note, unit_price::numeric(14, 4), due_on::text, seen_at::timestamp::text, zip%s FROM random_import ORDER BY id"
                .formatted(
                    mode == Mode.NEW_TABLE
                        ? ""
                        : ", phase, details, raw_details, convert_from(token, 'UTF8'), opens_at::text, fee, paid_on::text, stops::text"));
  }

  /** Each file has its own precision, and only the last one codes with a leading zero. */
  private List<Row> createRows(int firstId, boolean hasLeadingZeros) {
    int scale = random.nextInt(5);
    boolean hasTimes = random.nextBoolean();
    List<Row> rows = new ArrayList<>();
    for (int index = random.nextInt(60); index >= 0; index--) {
      LocalDate day = LocalDate.of(2026, 1 + random.nextInt(12), 1 + random.nextInt(14));
      String note =
          IntStream.range(0, random.nextInt(4))
              .mapToObj(_ -> chooseElement(NOTE_PIECES))
              .collect(Collectors.joining());
      rows.add(
          new Row(
              firstId + index,
              random.nextInt(6) == 0 ? null : note,
              BigDecimal.valueOf(random.nextInt(-9_000_000, 9_000_000), scale),
              random.nextInt(6) == 0 ? null : day,
              day.atStartOfDay().plusSeconds(hasTimes ? random.nextInt(86_400) : 0),
              (hasLeadingZeros ? "0" : "1") + random.nextInt(1000, 10_000),
              chooseElement(List.of("open", "NA", " on, hold", "", "1,5")),
              chooseElement(List.of("", " a ", "1,5", "Köln"))));
    }
    return rows;
  }

  private void writeFile(Path file, List<Row> rows, boolean isFaulty) throws IOException {
    String delimiter = chooseElement(List.of(",", ";", "\t", "|"));
    List<Integer> order = new ArrayList<>(IntStream.range(0, columns.size()).boxed().toList());
    Collections.shuffle(order, random);
    boolean quotesAll = random.nextInt(4) == 0;
    Function<List<@Nullable String>, String> lineFormatter =
        fields ->
            order.stream()
                .map(fields::get)
                .map(field -> formatField(field, delimiter, quotesAll))
                .collect(Collectors.joining(delimiter));
    Function<Row, List<@Nullable String>> rowFormatter = createRowFormatter();
    List<String> lines =
        new ArrayList<>(rows.stream().map(rowFormatter.andThen(lineFormatter)).toList());
    String header =
        lineFormatter.apply(
            random.nextBoolean()
                ? columns
                : columns.stream()
                    .map(name -> name.toUpperCase(Locale.ROOT).replace('_', ' '))
                    .toList());
    if (isFaulty) {
      List<@Nullable String> invalidDay = rowFormatter.apply(rows.getFirst());
      invalidDay.set(0, "999999");
      invalidDay.set(3, "2026-02-30");
      List<@Nullable String> invalidValue = rowFormatter.apply(rows.getFirst());
      Map.Entry<String, String> fault =
          chooseElement(
              List.of(
                  Map.entry("phase", "Open"),
                  Map.entry("details", "{"),
                  Map.entry("opens_at", "10:00+02"),
                  Map.entry("fee", usesDecimalComma ? "0,00001" : "0.00001"),
                  Map.entry("paid_on", "1999-12-31"),
                  Map.entry("stops", "{2026-01-01 10:00}")));
      invalidValue.set(0, "999999");
      invalidValue.set(COLUMNS.indexOf(fault.getKey()), fault.getValue());
      lines.add(
          chooseElement(
              List.of(
                  header,
                  "1" + delimiter + "x",
                  "\"open",
                  lineFormatter.apply(invalidDay),
                  lineFormatter.apply(mode == Mode.NEW_TABLE ? invalidDay : invalidValue))));
    }
    lines.add(
        random.nextInt(lines.size()),
        chooseElement(List.of("", " ", delimiter.repeat(columns.size() - 1))));
    lines.addFirst(header);
    lines.addFirst(
        chooseElement(
            List.of("", "Price list", "Price list" + delimiter.repeat(columns.size() - 1))));
    Charset charset =
        chooseElement(
            List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_8, StandardCharsets.UTF_16LE));
    String lineBreak = chooseElement(List.of("\n", "\r\n", "\r"));
    String text =
        (!charset.equals(StandardCharsets.UTF_8) || random.nextBoolean() ? "\uFEFF" : "")
            + String.join(lineBreak, lines).stripLeading()
            + (random.nextBoolean() ? lineBreak : "");
    try (OutputStream stream = Files.newOutputStream(file);
        OutputStream output =
            file.toString().endsWith(".gz") ? new GZIPOutputStream(stream) : stream) {
      output.write(text.getBytes(charset));
    }
  }

  private Function<Row, List<@Nullable String>> createRowFormatter() {
    String dayAndMonth =
        isDayFirst
            ? chooseElement(List.of("dd/MM/", "d.M.", "dd. MM. ", "EEE dd-MM-"))
            : chooseElement(List.of("MM/dd/", "M-d-"));
    String datePattern =
        chooseElement(
            List.of(
                "uuuu-MM-dd",
                "uuuu/MM/dd",
                "d MMM uuuu",
                dayAndMonth + "uuuu",
                dayAndMonth + "uuuu"));
    String timePattern =
        chooseElement(
            List.of(
                " HH:mm:ss",
                " h:mm:ss a",
                datePattern.startsWith(dayAndMonth) ? ", HH:mm:ss" : " H:mm:ss"));
    DateTimeFormatter dateFormat = DateTimeFormatter.ofPattern(datePattern, Locale.ENGLISH);
    DateTimeFormatter timeFormat =
        DateTimeFormatter.ofPattern(datePattern + timePattern, Locale.ENGLISH);
    String numberPattern = random.nextBoolean() ? "%%,.%df" : "%%.%df";
    DateTimeFormatter timeOfDayFormat =
        DateTimeFormatter.ofPattern(
            chooseElement(List.of("HH:mm:ss", "h:mm:ss a")), Locale.ENGLISH);
    return row -> {
      String price =
          String.format(
              usesDecimalComma ? Locale.GERMANY : Locale.US,
              numberPattern.formatted(row.price().scale()),
              row.price());
      String day = row.day() == null ? null : dateFormat.format(row.day());
      return Arrays.asList(
          Integer.toString(row.id()),
          row.note(),
          price,
          day,
          (row.time().toLocalTime().toSecondOfDay() == 0 ? dateFormat : timeFormat)
              .format(row.time()),
          row.zip(),
          row.phase(),
          row.formatDocument(),
          " " + row.formatDocument() + " ",
          row.token(),
          timeOfDayFormat.format(row.time()),
          price,
          day,
          "{\"" + dateFormat.format(row.time()) + "\",NULL}");
    };
  }

  private String formatField(@Nullable String value, String delimiter, boolean isQuoteForced) {
    if (value == null) {
      return nullText;
    }
    return isQuoteForced
            || value.isEmpty()
            || value.equals(nullText)
            || value.contains(delimiter)
            || value.matches("(?s).*[\"\r\n].*")
        ? '"' + value.replace("\"", "\"\"") + '"'
        : value;
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
