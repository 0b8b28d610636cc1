package dev.convoy.bench.freight;

import dev.convoy.bench.ConnectionOptions;
import dev.convoy.bench.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks answers against the reference. */
@Command(
    name = "verify",
    description =
        "Checks the logged answers against DuckDB, which replays the logged writes. Exits with 1 if one is wrong.")
public final class VerifyCommand implements Callable<Integer> {
  private static final int MAX_SMALL_SHIPMENTS_PER_DAY = 10_000;
  private static final int DEFAULT_SAMPLE_SIZE = 10;
  private static final int DEFAULT_LIVE_COUNT = 3;
  private static final int MAX_LISTED_MISMATCH_COUNT = 20;

  @Mixin private ConnectionOptions cluster = new ConnectionOptions();
  @Mixin private DataOptions dataOptions = new DataOptions();

  @Option(
      names = "--sample",
      description =
          "Checks this many random answers of each template. Default: all up to 10000 shipments a day, else 10.")
  private @Nullable Integer sampleSize;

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

  @Option(names = "--scratch", description = "The directory for the reference's temporary files.")
  private Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    DataSet data = dataOptions.getDataSet();
    List<QueryTemplate> templates = QueryTemplate.selectByPrefixes(templatePrefixes);
    List<Event> events = readEvents(data);
    List<Event.Answer> answers =
        liveCount != null || events.isEmpty()
            ? executeQueries(
                data, templates, Objects.requireNonNullElse(liveCount, DEFAULT_LIVE_COUNT))
            : Event.selectKind(events, Event.Answer.class).stream()
                .filter(answer -> templates.contains(answer.template()))
                .toList();
    AnswerChecker checker =
        new AnswerChecker(data, Event.selectKind(events, Event.Commit.class), scratchDirectory);
    List<Event.Answer> checkable =
        new ArrayList<>(answers.stream().filter(checker::canCheck).toList());
    Collections.shuffle(checkable);
    int limit =
        Objects.requireNonNullElse(
            sampleSize,
            data.shipmentsPerDay() <= MAX_SMALL_SHIPMENTS_PER_DAY
                ? Integer.MAX_VALUE
                : DEFAULT_SAMPLE_SIZE);
    List<Event.Answer> sample =
        templates.stream()
            .flatMap(
                template ->
                    checkable.stream()
                        .filter(answer -> answer.template().equals(template))
                        .limit(limit))
            .toList();
    List<String> mismatches = checker.findMismatches(sample);
    mismatches.stream()
        .limit(MAX_LISTED_MISMATCH_COUNT)
        .forEach(mismatch -> System.out.println("WRONG: " + mismatch));
    System.out.println(
        "checked "
            + sample.size()
            + " of "
            + answers.size()
            + " answers ("
            + (sample.size() == checkable.size()
                ? "every answer"
                : "a random sample of up to " + limit + " per template")
            + (checkable.size() < answers.size()
                ? ", without "
                    + (answers.size() - checkable.size())
                    + " concurrent with a write of unknown version"
                : "")
            + "): "
            + mismatches.size()
            + " wrong");
    return mismatches.isEmpty() && !sample.isEmpty() ? 0 : 1;
  }

  private List<Event> readEvents(DataSet data) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path log : RunLog.listLogs(dataOptions.getResultsDirectory())) {
      List<Event> logEvents = RunLog.readEvents(log);
      DataSet loggedData = ((Event.Start) logEvents.getFirst()).data();
      if (!loggedData.equals(data)) {
        throw new IllegalArgumentException(
            log + " is a run on " + loggedData + ", but the options say " + data);
      }
      events.addAll(logEvents);
    }
    return events;
  }

  /** Runs the templates while no driver writes, so their snapshots include every logged write. */
  private List<Event.Answer> executeQueries(DataSet data, List<QueryTemplate> templates, int count)
      throws SQLException {
    SplittableRandom random = new SplittableRandom();
    List<Event.Answer> answers = new ArrayList<>();
    try (Connection connection = cluster.openConnection(0, Duration.ZERO)) {
      for (QueryTemplate template : templates) {
        StringBuilder times = new StringBuilder();
        for (int run = 0; run < count; run++) {
          QueryParameters parameters = QueryParameters.draw(random, data, 0);
          long startTime = System.nanoTime();
          answers.add(
              new Event.Answer(
                  template,
                  parameters,
                  Long.MAX_VALUE - 1,
                  Sql.queryText(connection, parameters.fillTemplate(template.sql()))));
          times.append(String.format(Locale.ROOT, " %9.1f", (System.nanoTime() - startTime) / 1e6));
        }
        System.out.printf("%-30s%s ms%n", template.name(), times);
      }
    }
    return answers;
  }
}
