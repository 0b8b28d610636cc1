package dev.convoy.bench.freight;

import static java.util.Objects.requireNonNullElse;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.ConnectionOptions.Protocol;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Drives the query mix and the writes, and reports latencies. */
@Command(
    name = "run",
    description =
        "Sends the query mix and writes in an open loop, once for each cache setting and rate. After a live load, it checks answers and checksums. Exits with 1 if a statement failed or something is wrong.")
public final class RunCommand implements Callable<Integer> {
  private static final double DEFAULT_WRITE_RATE = 100;
  private static final double SAMPLED_PORTAL_QUERIES_PER_SECOND = 20;
  private static final double SAMPLED_SHARE_OF_SATURATED_PORTAL = 0.005;

  enum CacheSetting {
    OFF,
    ON
  }

  /** The settings that differ between the runs of one command. */
  private record Step(String cache, int queryRate, int changeRate) {}

  @Mixin private ConnectionOptions cluster = new ConnectionOptions();
  @Mixin private DataOptions dataOptions = new DataOptions();
  @Mixin private LiveOptions live = new LiveOptions();
  @Mixin private ReportOptions reportOptions = new ReportOptions();
  @Mixin private AnswerVerification verification = new AnswerVerification();

  @Option(names = "--rate", split = ",", description = "Queries a minute, over all drivers.")
  private List<Integer> rates = List.of(2000);

  @Option(
      names = "--write-rate",
      description =
          "Write statements a second, over all drivers. Default: 100, or none in a live load.")
  private @Nullable Double writeRate;

  @Option(names = "--duration", description = "Measured seconds of each run.")
  private int durationSeconds = 600;

  @Option(names = "--warm-up", description = "Unmeasured seconds before each run.")
  private int warmUpSeconds = 60;

  @Option(
      names = "--cache",
      split = ",",
      description =
          "The values of convoy.enable_cache to run with: off, on or both. Default: off, or on in a live load.")
  private @Nullable List<CacheSetting> cacheSettings;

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

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "When the first warm-up begins, so that several drivers measure one period.")
  private @Nullable Long startEpochSeconds;

  @Override
  public Integer call() throws Exception {
    if (durationSeconds < 1
        || timeoutSeconds < 1
        || connectionCount < 1
        || writeConnectionCount < 1
        || warmUpSeconds < 0
        || !(getWriteRate() >= 0)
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
    live.checkOptions();
    reportOptions.checkOptions();
    verification.checkOptions();
    if (live.hasChanges()) {
      ChangeGenerator.checkShape(dataOptions.getDataSet(), live.getChangeShape());
    }
    if (live.isSearch && part.count() > 1) {
      throw new IllegalArgumentException("--search needs a single driver, not --part " + part);
    }
    if (live.hasChanges() && getWriteRate() > 0) {
      throw new IllegalArgumentException("--change-rate excludes --write-rate " + writeRate);
    }
    boolean hasErrors = false;
    Map<Integer, Boolean> hasHeldByRate = new HashMap<>();
    List<List<Event.Answer>> answersByRun = new ArrayList<>();
    for (CacheSetting cacheSetting :
        requireNonNullElse(
            cacheSettings, List.of(live.isLive() ? CacheSetting.ON : CacheSetting.OFF))) {
      String cache = cacheSetting.name().toLowerCase(Locale.ROOT);
      int highestRate = 0;
      for (int queryRate : live.saturatedLoad == SaturatedLoad.TEMPLATES ? List.of(0) : rates) {
        RateSearch search = new RateSearch();
        Queue<Integer> changeRates =
            new ArrayDeque<>(live.changeRates.isEmpty() ? List.of(0) : live.changeRates);
        while (!changeRates.isEmpty()) {
          Step step = new Step(cache, queryRate, changeRates.remove());
          List<Event> events = RunLog.readEvents(executeRun(namePrefix, step));
          answersByRun.add(Event.selectKind(events, Event.Answer.class));
          Report report = reportOptions.printReport(events);
          // A search exceeds the capacity on purpose.
          hasErrors |= report.hasErrors() && !live.isSearch;
          highestRate = report.meetsTarget() ? Math.max(highestRate, queryRate) : highestRate;
          if (live.isLive() && live.saturatedLoad == null) {
            boolean hasHeld = reportOptions.checkLimits(report);
            hasHeldByRate.merge(step.changeRate(), hasHeld, Boolean::logicalAnd);
            search.addResult(step.changeRate(), hasHeld);
          }
          if (live.isSearch && changeRates.isEmpty()) {
            search.findNextRate().ifPresent(changeRates::add);
          }
        }
      }
      if (rates.size() > 1) {
        System.out.println(
            "highest rate with dashboard p99 under 2 s, cache "
                + cache
                + ": "
                + (highestRate == 0 ? "none" : highestRate + " queries a minute"));
      }
    }
    if (live.isLive()) {
      boolean isChecked = !live.isUnchecked && !live.isPostgres && part.count() == 1;
      boolean isWrong = isChecked && !verifyRuns(answersByRun);
      hasErrors |= isWrong;
      String check = isWrong ? "the check failed" : isChecked ? "checked" : "not checked";
      int sustainedRate =
          hasHeldByRate.keySet().stream()
              .filter(rate -> !isWrong && hasHeldByRate.getOrDefault(rate, false))
              .reduce(0, Math::max);
      System.out.println(
          live.saturatedLoad != null
              ? "saturated (" + check + ")"
              : String.format(
                  Locale.ROOT,
                  "sustained change rate: %d rows a second, beside %d queries a minute and %.0f portal queries a second (%s, %s)",
                  sustainedRate,
                  Collections.max(rates),
                  live.portalRate,
                  live.form.getName(),
                  check));
    }
    return hasErrors ? 1 : 0;
  }

  private double getWriteRate() {
    return requireNonNullElse(writeRate, live.isLive() ? 0 : DEFAULT_WRITE_RATE);
  }

  private boolean verifyRuns(List<List<Event.Answer>> answersByRun)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    DataSet data = dataOptions.getDataSet();
    List<Event> events = RunLog.readWriteEvents(dataOptions.getResultsDirectory(), data);
    ChangeHistory changes = new ChangeHistory(data, new ChangeLedger(events));
    boolean hasDefects =
        !changes.ledger().isEmpty()
            && !ChangeAudit.findDefects(
                    cluster, changes, events, verification.getScratchDirectory())
                .isEmpty();
    return (answersByRun.stream().allMatch(List::isEmpty)
            || verification.verifyAnswers(
                data, WriteHistory.create(data, events), answersByRun, false))
        && !hasDefects;
  }

  private Path executeRun(String namePrefix, Step step)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    DataSet data = dataOptions.getDataSet();
    List<QueryTemplate> templates = QueryTemplate.selectByPrefixes(templatePrefixes);
    List<Event> earlierEvents = RunLog.readWriteEvents(dataOptions.getResultsDirectory(), data);
    long startVersion = checkTables(data, earlierEvents);
    Event.Start start =
        new Event.Start(
            namePrefix
                + "-cache-"
                + step.cache()
                + "-rate-"
                + step.queryRate()
                + (live.hasChanges() ? "-" + live.form.getName() + "-" + step.changeRate() : ""),
            data,
            (double) step.queryRate() / part.count(),
            durationSeconds,
            (double) step.changeRate() / part.count());
    List<String> setupStatements =
        Stream.concat(
                live.isPostgres
                    ? Stream.empty()
                    : Stream.of("convoy.enable_cache = " + step.cache()),
                settings.stream())
            .map(setting -> "SET " + setting)
            .toList();
    try (ConnectionPool queryPool = createPool(connectionCount, Protocol.SIMPLE, setupStatements);
        ConnectionPool portalPool =
            createPool(
                live.hasPortalQueries() ? live.portalConnectionCount : 0,
                Protocol.EXTENDED,
                setupStatements);
        ConnectionPool writePool =
            live.hasChanges()
                ? createPool(
                    live.changeConnectionCount, Protocol.EXTENDED, live.form.listSetupStatements())
                : createPool(writeConnectionCount, Protocol.SIMPLE, List.of());
        RunLog log = new RunLog(dataOptions.getResultsDirectory(), start, part)) {
      WriteSender writes =
          live.hasChanges()
              ? createChangeSender(writePool, earlierEvents, log)
              : new StatementSender(data, part, writePool, earlierEvents, log);
      // Each run draws new parameters, so that none is answered from an earlier run's cache.
      SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
      double writesPerSecond =
          live.hasChanges()
              ? (double) step.changeRate() / live.getChangeShape().rowCount()
              : getWriteRate();
      List<ArrivalSchedule.Arrival> arrivals =
          ArrivalSchedule.drawArrivals(
              random,
              templates,
              new ArrivalSchedule.Rates(
                  start.queriesPerMinute() / 60,
                  live.portalRate / part.count(),
                  writesPerSecond / part.count()),
              -warmUpSeconds,
              durationSeconds);
      waitUntilStart();
      System.out.println(
          "running for %d + %d s, logging to %s"
              .formatted(warmUpSeconds, durationSeconds, log.getPath()));
      RunRecorder recorder =
          new RunRecorder(log, !live.isPostgres, startVersion, Duration.ofSeconds(warmUpSeconds));
      double portalSampleFraction =
          live.saturatedLoad == SaturatedLoad.PORTAL
              ? SAMPLED_SHARE_OF_SATURATED_PORTAL
              : SAMPLED_PORTAL_QUERIES_PER_SECOND / live.portalRate;
      LoadDriver driver =
          new LoadDriver(data, queryPool, portalPool, writes, recorder, portalSampleFraction);
      driver.runSchedule(arrivals, createLoops(driver, templates, random), random);
      return log.getPath();
    }
  }

  private void waitUntilStart() throws InterruptedException {
    if (startEpochSeconds != null) {
      Duration delay = Duration.between(Instant.now(), Instant.ofEpochSecond(startEpochSeconds));
      if (delay.isNegative()) {
        throw new IllegalArgumentException(
            "--start-at %d passed %d s before this driver was ready"
                .formatted(startEpochSeconds, -delay.toSeconds()));
      }
      Thread.sleep(delay);
      startEpochSeconds = null;
    }
  }

  /** Returns a loop for each connection of the saturated load. */
  private List<Callable<?>> createLoops(
      LoadDriver driver, List<QueryTemplate> templates, SplittableRandom random) {
    SaturatedLoad load = live.saturatedLoad;
    if (load == null) {
      return List.of();
    }
    int totalCount =
        switch (load) {
          case CHANGES -> live.changeConnectionCount;
          case PORTAL -> live.portalConnectionCount;
          case TEMPLATES -> connectionCount;
        };
    List<QueryTemplate> selected =
        templates.stream()
            .filter(
                template ->
                    load == (template.isPortal() ? SaturatedLoad.PORTAL : SaturatedLoad.TEMPLATES))
            .toList();
    if (selected.isEmpty() && load != SaturatedLoad.CHANGES) {
      throw new IllegalArgumentException(
          "--templates " + templatePrefixes + " has no query for --saturate");
    }
    return Stream.<Callable<?>>generate(
            () -> driver.createLoop(selected, durationSeconds, random.split()))
        .limit(Math.ceilDiv(totalCount, part.count()))
        .toList();
  }

  private ChangeSender createChangeSender(
      ConnectionPool pool, List<Event> earlierEvents, RunLog log)
      throws SQLException, InterruptedException {
    ChangeLedger ledger = new ChangeLedger(earlierEvents);
    if (ledger.isEmpty() && !live.isPostgres) {
      ChangeAudit.readTableStates(cluster).forEach(log::appendEvent);
    }
    return new ChangeSender(
        dataOptions.getDataSet(),
        part,
        live.form,
        live.getChangeShape(),
        pool,
        ledger,
        new RunRecorder(log, !live.isPostgres, 0, Duration.ZERO));
  }

  private ConnectionPool createPool(int totalSize, Protocol protocol, List<String> setupStatements)
      throws ExecutionException, InterruptedException {
    int size = Math.ceilDiv(totalSize, part.count());
    return new ConnectionPool(
        cluster,
        part.index() * size,
        size,
        protocol,
        setupStatements,
        Duration.ofSeconds(timeoutSeconds));
  }

  /**
   * Throws unless the tables hold {@code data} and suit this run's writes. Returns a current
   * version.
   */
  private long checkTables(DataSet data, List<Event> earlierEvents) throws SQLException {
    boolean isChanged = earlierEvents.stream().anyMatch(Event.ChangeIntent.class::isInstance);
    if (live.hasChanges()
        ? earlierEvents.stream().anyMatch(Event.Intent.class::isInstance)
        : isChanged && getWriteRate() > 0) {
      throw new IllegalArgumentException(
          "--change-rate and --write-rate insert the same ids; load the data again between them");
    }
    try (Connection connection = cluster.openAvailableConnection(0)) {
      long firstId = data.getFirstId(DataSet.LAST_DAY);
      long rowCount =
          Sql.queryLong(
              connection,
              "SELECT count(*) FROM shipments WHERE ship_date = DATE '%s' AND shipment_id BETWEEN %d AND %d"
                  .formatted(
                      LocalDate.ofEpochDay(DataSet.LAST_DAY), firstId, data.getShipmentCount()));
      if (!isChanged
          && rowCount != data.listSampledIds(firstId, data.getShipmentCount() + 1).count()) {
        throw new IllegalArgumentException(
            "the tables do not hold "
                + data
                + "; pass the --size, --days and --shipments-per-day of the load, and the --results of the runs since");
      }
      return live.isPostgres ? 0 : StatementCounters.read(connection).snapshotVersion();
    }
  }
}
