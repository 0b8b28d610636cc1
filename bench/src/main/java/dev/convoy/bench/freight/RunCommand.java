package dev.convoy.bench.freight;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drives the query mix and the writes, and reports latencies. */
@Command(
    name = "run",
    description =
        "Sends the query mix and writes in an open loop, once for each cache setting and rate. Exits with 1 if a statement failed.")
public final class RunCommand implements Callable<Integer> {
  enum CacheSetting {
    OFF,
    ON
  }

  @Mixin private ConnectionOptions cluster = new ConnectionOptions();
  @Mixin private DataOptions dataOptions = new DataOptions();

  @Option(names = "--rate", split = ",", description = "Queries a minute, over all drivers.")
  private List<Integer> rates = List.of(2000);

  @Option(names = "--write-rate", description = "Write statements a second, over all drivers.")
  private double writeRate = 100;

  @Option(names = "--duration", description = "Measured seconds of each run.")
  private int durationSeconds = 600;

  @Option(names = "--warm-up", description = "Unmeasured seconds before each run.")
  private int warmUpSeconds = 60;

  @Option(
      names = "--cache",
      split = ",",
      description = "The values of convoy.enable_cache to run with: off, on or both.")
  private List<CacheSetting> cacheSettings = List.of(CacheSetting.OFF);

  @Option(names = "--connections", description = "Query connections, over all drivers.")
  private int connectionCount = 400;

  @Option(names = "--write-connections", description = "Write connections, over all drivers.")
  private int writeConnectionCount = 100;

  @Option(names = "--timeout", description = "Seconds after which a statement counts as an error.")
  private int timeoutSeconds = 30;

  @Option(
      names = "--templates",
      split = ",",
      description = "Restricts the mix, for example to q01,q03.")
  private List<String> templatePrefixes = List.of();

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting for the query connections.")
  private List<String> settings = List.of();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      converter = DriverPart.Converter.class,
      description = "Sends share I of N, for several driver machines.")
  private DriverPart part = DriverPart.WHOLE;

  @Option(
      names = "--name",
      description =
          "Names the runs. The drivers of one run must use the same name. Default: the time.")
  private @Nullable String name;

  @Override
  public Integer call() throws Exception {
    if (durationSeconds < 1
        || timeoutSeconds < 1
        || connectionCount < 1
        || writeConnectionCount < 1
        || warmUpSeconds < 0
        || !(writeRate >= 0)
        || Collections.min(rates) < 0) {
      throw new IllegalArgumentException(
          "--duration, --timeout and the connection counts must be positive, and --warm-up and the rates not negative");
    }
    String namePrefix =
        Objects.requireNonNullElseGet(
            name,
            () ->
                DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss", Locale.ROOT)
                    .format(LocalDateTime.now(ZoneOffset.UTC)));
    boolean hasErrors = false;
    for (CacheSetting cacheSetting : cacheSettings) {
      String cache = cacheSetting.name().toLowerCase(Locale.ROOT);
      int highestRate = 0;
      for (int rate : rates) {
        Event.Start start =
            new Event.Start(
                namePrefix + "-cache-" + cache + "-rate-" + rate,
                dataOptions.getDataSet(),
                (double) rate / part.count(),
                durationSeconds);
        Report report = new Report(RunLog.readEvents(executeRun(start, cache)));
        System.out.println(report.formatText());
        hasErrors |= report.hasErrors();
        highestRate = report.meetsTarget() ? Math.max(highestRate, rate) : highestRate;
      }
      if (rates.size() > 1) {
        System.out.println(
            "highest rate with dashboard p99 under 2 s, cache "
                + cache
                + ": "
                + (highestRate == 0 ? "none" : highestRate + " queries a minute"));
      }
    }
    return hasErrors ? 1 : 0;
  }

  private Path executeRun(Event.Start start, String cache)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    List<QueryTemplate> templates = QueryTemplate.selectByPrefixes(templatePrefixes);
    try (ConnectionPool queryPool =
            createPool(
                connectionCount,
                Stream.concat(Stream.of("convoy.enable_cache = " + cache), settings.stream())
                    .toList());
        ConnectionPool writePool = createPool(writeConnectionCount, List.of())) {
      // Resolving what a killed driver left bounds those versions below the snapshots of this run.
      List<Event> earlierOutcomes =
          new OutcomeResolver(start.data(), writePool)
              .resolveAll(
                  new WriteLedger(
                          RunLog.readAllEvents(dataOptions.getResultsDirectory(), start.data()))
                      .getUnresolvedWrites());
      long firstBlock =
          WriteGenerator.getFirstBlock(
              part, writePool.runOperation(connection -> findMaxUsedId(connection, start.data())));
      long startVersion =
          writePool.runOperation(
              connection -> {
                Sql.queryLong(connection, "SELECT count(*) FROM carriers");
                return StatementCounters.read(connection).snapshotVersion();
              });
      // Each run draws new parameters, so that none is answered from what an earlier run left in a
      // cache.
      SplittableRandom random = new SplittableRandom(new java.security.SecureRandom().nextLong());
      List<ArrivalSchedule.Arrival> arrivals =
          ArrivalSchedule.drawArrivals(
              random,
              templates,
              start.queriesPerMinute() / 60,
              writeRate / part.count(),
              -warmUpSeconds,
              durationSeconds);
      try (RunLog log = new RunLog(dataOptions.getResultsDirectory(), start, part)) {
        System.out.println(
            "running for "
                + warmUpSeconds
                + " + "
                + durationSeconds
                + " s, logging to "
                + log.getPath());
        earlierOutcomes.forEach(log::appendEvent);
        new LoadDriver(
                start.data(),
                queryPool,
                writePool,
                log,
                startVersion,
                Duration.ofSeconds(warmUpSeconds))
            .runSchedule(
                arrivals,
                LongStream.iterate(firstBlock, block -> block + part.count()).iterator(),
                random);
        return log.getPath();
      }
    }
  }

  private ConnectionPool createPool(int totalSize, List<String> poolSettings)
      throws ExecutionException, InterruptedException {
    int size = Math.ceilDiv(totalSize, part.count());
    return new ConnectionPool(
        cluster, part.index() * size, size, poolSettings, Duration.ofSeconds(timeoutSeconds));
  }

  /** Returns the highest id that the base data or an earlier run has used. */
  private static long findMaxUsedId(java.sql.Connection connection, DataSet data)
      throws SQLException {
    String onLastDay = " = DATE '" + LocalDate.ofEpochDay(DataSet.LAST_DAY) + "'";
    if (Sql.queryLong(
            connection,
            "SELECT count(*) FROM shipments WHERE ship_date"
                + onLastDay
                + " AND shipment_id BETWEEN "
                + data.getFirstId(DataSet.LAST_DAY)
                + " AND "
                + data.getShipmentCount())
        != data.listSampledIds(data.getFirstId(DataSet.LAST_DAY), data.getShipmentCount() + 1)
            .count()) {
      throw new IllegalArgumentException(
          "the tables do not hold "
              + data
              + "; pass the --size, --days and --shipments-per-day of the load");
    }
    return Math.max(
        Sql.queryLong(
            connection, "SELECT max(shipment_id) FROM shipments WHERE ship_date" + onLastDay),
        Sql.queryLong(
                connection, "SELECT max(invoice_id) FROM invoices WHERE issued_on" + onLastDay)
            / 2);
  }
}
