package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.convoy.bench.client.Sql;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreightBenchmarkTest {
  private static final DataSet DATA = new DataSet(45, 2000, 1);

  private static List<String[]> generateRows(DataSet data, Chunk chunk) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    chunk.writeCsv(data, output);
    return output.toString(UTF_8).lines().map(line -> line.split(",", -1)).toList();
  }

  private static double getFraction(List<String[]> rows, Predicate<String[]> predicate) {
    return (double) rows.stream().filter(predicate).count() / rows.size();
  }

  @Test
  void generatesTheSpecifiedDistributions() throws IOException {
    List<String[]> shipments =
        generateRows(DATA, new Chunk(FreightTable.SHIPMENTS, 1, DATA.getShipmentCount() + 1));
    assertThat(getFraction(shipments, row -> row[1].equals("1"))).isCloseTo(0.4, within(0.01));
    assertThat(getFraction(shipments, row -> Integer.parseInt(row[1]) > 190)).isZero();
    assertThat(getFraction(shipments, row -> row[2].isEmpty())).isCloseTo(0.01, within(0.002));
    assertThat(getFraction(shipments, row -> row[11].isEmpty())).isCloseTo(0.02, within(0.003));
    assertThat(shipments.size() - shipments.stream().map(row -> row[12]).distinct().count())
        .isBetween(1L, 25L);
    assertThat(shipments.getLast()[5]).isEqualTo("2026-12-31 23:59:16.800");
  }

  @Test
  void generatesAnyRangeOfTheFullSizeByItself() throws IOException {
    DataSet full = new DataSet(1900, 5_000_000, 1);
    long id = full.getShipmentCount();
    String[] row = generateRows(full, new Chunk(FreightTable.SHIPMENTS, id, id + 1)).getFirst();
    assertThat(row)
        .isEqualTo(generateRows(full, new Chunk(FreightTable.SHIPMENTS, id - 9, id + 1)).getLast());
    assertThat(row[12])
        .isEqualTo(
            "VF%012d",
            BigInteger.valueOf(id)
                .multiply(BigInteger.valueOf(618_033_988_749L))
                .mod(BigInteger.TEN.pow(12)));
  }

  @Test
  void schedulesBurstsAndWritesAtTheirRates() {
    List<ArrivalSchedule.Arrival> arrivals =
        ArrivalSchedule.drawArrivals(
            new SplittableRandom(1),
            QueryTemplate.ALL,
            new ArrivalSchedule.Rates(50, 0, 100),
            0,
            1000);
    List<QueryTemplate> queries =
        arrivals.stream().flatMap(arrival -> arrival.templates().stream()).toList();
    assertThat(queries.size()).isCloseTo(50_000, within(1500));
    assertThat(arrivals.stream().filter(arrival -> arrival.templates().isEmpty()).count())
        .isCloseTo(100_000, within(1500L));
    assertThat(Collections.frequency(queries, QueryTemplate.findByPrefix("q01")))
        .isCloseTo(10_000, within(500));
  }

  @Test
  void countsAnErrorAsInfiniteLatency() {
    List<Event> events = new ArrayList<>(List.of(new Event.Start("test", DATA, 60, 50, 0)));
    IntStream.range(0, 49)
        .forEach(
            second -> events.add(new Event.Timing("q01", second, 5, StatementCounters.NONE, "")));
    assertThat(new Report(events).meetsTarget()).isTrue();
    events.add(
        new Event.Timing(
            "q01", 49, Double.POSITIVE_INFINITY, StatementCounters.NONE, "57014 timeout"));
    assertThat(new Report(events).meetsTarget()).isFalse();
    assertThat(new Report(events).listExceededLimits(LiveLimits.CLUSTER))
        .contains("1 statements failed");
  }

  @Test
  void reportsEachExceededLimitAndNoErrorForAnUnsampledQuery() {
    Report report =
        new Report(
            List.of(
                new Event.Start("test", DATA, 60, 50, 0),
                new Event.Timing("q01", 1, 499, StatementCounters.NONE, ""),
                new Event.Timing("p01", 1, 201, StatementCounters.NONE, ""),
                new Event.Timing(Event.Timing.CHANGE_KIND, 1, 2001, StatementCounters.NONE, "")));
    assertThat(report.listExceededLimits(LiveLimits.MACHINE))
        .containsExactly("portal p99 201 ms exceeds 200 ms", "lag p99 2001 ms exceeds 2000 ms");
    assertThat(report.listExceededLimits(LiveLimits.CLUSTER)).isEmpty();
    assertThat(report.formatText()).containsPattern("portal +1 +0 ");
  }

  @Test
  void addsTheRatesOfSeveralDrivers() {
    List<Event> events =
        List.of(
            new Event.Start("test", DATA, 0, 20, 100),
            new Event.ChangeCommit(1, 1, 1, 2000, 1, 3),
            new Event.Timing(Event.Timing.CHANGE_KIND, 2.9, 100, StatementCounters.NONE, ""),
            new Event.Start("test", DATA, 0, 20, 100),
            new Event.ChangeCommit(2, 2, 2, 1000, 1, 15));
    assertThat(new Report(events).listExceededLimits(LiveLimits.CLUSTER))
        .containsExactly("only 150 rows a second changed");
    assertThat(TimeSeries.formatTable(events, 10).lines().skip(1))
        .map(line -> line.strip().replaceAll(" +", " "))
        .containsExactly("0 200 100 - - 0", "10 100 - - - 0");
  }

  private static final WriteGenerator WRITES = new WriteGenerator(DATA);

  /** Returns the log of {@code count} writes whose seeds and commit versions count from 1. */
  private static List<Event> createCommits(int count) {
    long firstBlock = WriteGenerator.getFirstBlock(DriverPart.WHOLE, DATA.getShipmentCount());
    return LongStream.rangeClosed(1, count)
        .boxed()
        .<Event>flatMap(
            version ->
                Stream.of(
                    new Event.Intent(version, firstBlock + version, version - 1),
                    new Event.Commit(version, version, version)))
        .toList();
  }

  private static Write createWrite(Event.Intent intent) {
    return WRITES.createWrite(intent.seed(), intent.idBlock());
  }

  /** Loads all days, and executes the SQL of the logged writes one by one. */
  private static Reference createDatabase(Path directory, List<Event> events) throws Exception {
    Reference database = new Reference(directory);
    database.loadDays(DATA, DATA.getFirstDay(), DATA.getFirstDay(), DataSet.LAST_DAY);
    for (Event.Intent intent : Event.selectKind(events, Event.Intent.class)) {
      Sql.executeStatement(database.getConnection(), createWrite(intent).getSql());
    }
    return database;
  }

  @Test
  void checksAnswersAtTheirSnapshotsWithOnlyTheDaysTheyRead(@TempDir Path directory)
      throws Exception {
    List<Event.Answer> answers = new ArrayList<>();
    try (Reference whole = createDatabase(directory, createCommits(100))) {
      QueryParameters parameters =
          new QueryParameters(DataSet.LAST_DAY, "1.1", "DE", "north", 1, DATA.getShipmentCount());
      for (QueryTemplate template : QueryTemplate.ALL) {
        answers.add(
            new Event.Answer(
                template,
                parameters,
                100,
                Event.Answer.abbreviateRows(whole.queryRows(template, parameters))));
      }
    }
    AnswerChecker checker =
        new AnswerChecker(DATA, WriteHistory.create(DATA, createCommits(200)), directory);
    for (Event.Answer answer : answers) {
      assertThat(checker.findMismatches(List.of(answer))).isEmpty();
    }
    Event.Answer first = answers.getFirst();
    assertThat(
            checker.findMismatches(
                List.of(new Event.Answer(first.template(), first.parameters(), 200, first.rows()))))
        .hasSize(1);
  }

  @Test
  void skipsAnswersAfterWriteWithoutOutcome() {
    List<Event> events = new ArrayList<>(createCommits(10));
    events.removeLast();
    QueryParameters parameters =
        new QueryParameters(DataSet.LAST_DAY, "1.1", "DE", "north", 1, DATA.getShipmentCount());
    LongFunction<Event.Answer> answerAt =
        version -> new Event.Answer(QueryTemplate.ALL.getFirst(), parameters, version, "");
    WriteHistory unresolved = WriteHistory.create(DATA, events);
    assertThat(LongStream.of(9, 10, 15).mapToObj(answerAt).map(unresolved::canCheck))
        .containsExactly(true, false, false);
    events.add(new Event.Commit(10, 10, 15));
    WriteHistory resolved = WriteHistory.create(DATA, events);
    assertThat(LongStream.of(9, 10, 15).mapToObj(answerAt).map(resolved::canCheck))
        .containsExactly(true, false, true);
  }

  @Test
  void ignoresTruncatedLastLine(@TempDir Path directory) throws IOException {
    Path log = Files.writeString(directory.resolve("log"), "intent\t1\t2\t3\ncommitted\t1\t4");
    assertThat(RunLog.readEvents(log)).containsExactly(new Event.Intent(1, 2, 3));
  }

  @Test
  void separatesIncompleteLogsFromWrongRows(@TempDir Path directory) throws Exception {
    List<Event> events = createCommits(20);
    Event.Intent insert =
        Event.selectKind(events, Event.Intent.class).stream()
            .filter(intent -> createWrite(intent) instanceof Write.Insert)
            .findFirst()
            .orElseThrow();
    List<Event> withoutInsert =
        events.stream().filter(event -> !event.getFields().get(1).equals(insert.seed())).toList();
    try (Reference database = createDatabase(directory, withoutInsert)) {
      Connection connection = database.getConnection();
      assertThat(WriteAudit.auditCluster(connection, DATA, new WriteLedger(events)).defects())
          .singleElement()
          .asString()
          .endsWith("which are missing");

      Sql.executeStatement(connection, createWrite(insert).getSql());
      WriteAudit.Result complete =
          WriteAudit.auditCluster(connection, DATA, new WriteLedger(events));
      assertThat(complete).isEqualTo(new WriteAudit.Result(complete.insertCount(), List.of(), 0));
      assertThat(WriteAudit.auditCluster(connection, DATA, new WriteLedger(withoutInsert)))
          .isEqualTo(new WriteAudit.Result(complete.insertCount() - 1, List.of(), 1));
      List<Event> aborted =
          Stream.concat(withoutInsert.stream(), Stream.of(insert, new Event.Abort(insert.seed())))
              .toList();
      assertThat(WriteAudit.auditCluster(connection, DATA, new WriteLedger(aborted)).defects())
          .singleElement()
          .asString()
          .contains("logged as aborted");

      Sql.executeStatement(connection, createWrite(insert).getSql());
      assertThat(WriteAudit.auditCluster(connection, DATA, new WriteLedger(events)).defects())
          .singleElement()
          .asString()
          .contains("has duplicates");
    }
  }
}
