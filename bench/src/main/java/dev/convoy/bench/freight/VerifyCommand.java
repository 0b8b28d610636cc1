package dev.convoy.bench.freight;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks answers against the reference. */
@Command(
    name = "verify",
    description =
        "Checks the cluster's inserted rows against the logs, and the logged answers against DuckDB, which replays the logged writes. Exits with 1 if something is wrong, and with 3 if the logs are incomplete.")
public final class VerifyCommand implements Callable<Integer> {
  private static final int DEFAULT_LIVE_COUNT = 3;
  private static final int INCOMPLETE_LOG_STATUS = 3;
  private static final int PROBE_CONNECTION_COUNT = 8;
  private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(5);

  @Mixin private ConnectionOptions cluster = new ConnectionOptions();
  @Mixin private DataOptions dataOptions = new DataOptions();
  @Mixin private AnswerVerification verification = new AnswerVerification();

  @Option(
      names = "--live",
      description =
          "Runs each template this many times now, and checks those answers instead. Default without logs: 3.")
  private @Nullable Integer liveCount;

  @Option(
      names = "--templates",
      split = ",",
      description = "Restricts the check, for example to q01,q03.")
  private List<String> templatePrefixes = List.of();

  @Option(
      names = "--offline",
      description =
          "Does not connect to the cluster, so neither audits its rows nor resolves unknown outcomes.")
  private boolean isOffline;

  @Override
  public Integer call() throws Exception {
    DataSet data = dataOptions.getDataSet();
    List<QueryTemplate> templates = QueryTemplate.selectByPrefixes(templatePrefixes);
    List<Event> events =
        new ArrayList<>(RunLog.readAllEvents(dataOptions.getResultsDirectory(), data));
    boolean isLive = liveCount != null || events.isEmpty();
    verification.checkOptions();
    if (isLive && isOffline) {
      throw new IllegalArgumentException("--offline needs logs in --results and excludes --live");
    }
    List<String> defects = List.of();
    ChangeHistory changes = new ChangeHistory(data, new ChangeLedger(events));
    if (!isOffline && !changes.ledger().isEmpty()) {
      defects =
          ChangeAudit.findDefects(cluster, changes, events, verification.getScratchDirectory());
    } else if (!isOffline) {
      WriteAudit.Result audit = auditWrites(data, events);
      defects = audit.defects();
      AnswerVerification.printMismatches(defects);
      System.out.println(
          "audited "
              + audit.insertCount()
              + " committed inserts and the count of loaded shipments: "
              + defects.size()
              + " wrong");
      if (audit.unloggedBlockCount() > 0) {
        System.out.println(
            "INCOMPLETE LOGS: the cluster holds "
                + audit.unloggedBlockCount()
                + " inserts that no log in "
                + dataOptions.getResultsDirectory()
                + " mentions. Stop all drivers and copy every log since the load there, or load again. No answer was checked.");
        return defects.isEmpty() ? INCOMPLETE_LOG_STATUS : 1;
      }
    }
    List<Event.Answer> answers =
        isLive
            ? executeQueries(
                data, templates, Objects.requireNonNullElse(liveCount, DEFAULT_LIVE_COUNT))
            : Event.selectKind(events, Event.Answer.class).stream()
                .filter(answer -> templates.contains(answer.template()))
                .toList();
    WriteHistory history = WriteHistory.create(data, events);
    return verification.verifyAnswers(data, history, List.of(answers), isLive) && defects.isEmpty()
        ? 0
        : 1;
  }

  /**
   * Adds the outcomes that the logs lack to {@code events}, and compares the cluster's rows with
   * them.
   */
  private WriteAudit.Result auditWrites(DataSet data, List<Event> events)
      throws SQLException, ExecutionException, InterruptedException {
    try (ConnectionPool pool =
        new ConnectionPool(
            cluster,
            0,
            PROBE_CONNECTION_COUNT,
            ConnectionOptions.Protocol.SIMPLE,
            List.of(),
            AUDIT_TIMEOUT)) {
      events.addAll(
          new OutcomeResolver(data, pool)
              .resolveAll(new WriteLedger(events).getUnresolvedWrites()));
      return pool.runOperation(
          connection -> WriteAudit.auditCluster(connection, data, new WriteLedger(events)));
    }
  }

  /** Runs the templates while no driver writes, so their snapshots include every logged write. */
  private List<Event.Answer> executeQueries(DataSet data, List<QueryTemplate> templates, int count)
      throws SQLException {
    SplittableRandom random = new SplittableRandom();
    List<Event.Answer> answers = new ArrayList<>();
    try (Connection connection = cluster.openAvailableConnection(0)) {
      for (QueryTemplate template : templates) {
        StringBuilder times = new StringBuilder();
        for (int run = 0; run < count; run++) {
          QueryParameters parameters =
              QueryParameters.draw(random, data, data.getShipmentCount() + 1, 0);
          long startTime = System.nanoTime();
          answers.add(
              new Event.Answer(
                  template,
                  parameters,
                  Long.MAX_VALUE - 1,
                  Event.Answer.abbreviateRows(
                      Sql.queryText(connection, parameters.fillTemplate(template.sql())))));
          times.append(String.format(Locale.ROOT, " %9.1f", (System.nanoTime() - startTime) / 1e6));
        }
        System.out.printf("%-30s%s ms%n", template.name(), times);
      }
    }
    return answers;
  }
}
