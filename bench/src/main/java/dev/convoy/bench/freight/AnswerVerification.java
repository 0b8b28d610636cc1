package dev.convoy.bench.freight;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a check of answers, and that check on a sample. */
final class AnswerVerification {
  private static final int MAX_SMALL_SHIPMENTS_PER_DAY = 10_000;
  private static final int DEFAULT_SAMPLE_SIZE = 10;
  private static final int DEFAULT_RECENT_DAY_COUNT = 3;
  private static final int MAX_LISTED_MISMATCH_COUNT = 20;

  @Option(
      names = "--sample",
      description =
          "Checks this many random answers of each template. Default: all up to 10000 shipments a day, else 10.")
  private @Nullable Integer sampleSize;

  @Option(names = "--scratch", description = "The directory for the reference's temporary files.")
  private Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--recent-days",
      description =
          "Checks only answers about this many last days, which share one reference. Default: all up to 10000 shipments a day, else 3.")
  private @Nullable Integer recentDayCount;

  @Option(
      names = "--older",
      description =
          "Also checks this many random answers about days before --recent-days. Each can need a reference of its own.")
  private int olderCount = 2;

  Path getScratchDirectory() {
    return scratchDirectory;
  }

  void checkOptions() {
    if (olderCount < 0) {
      throw new IllegalArgumentException("--older " + olderCount + " must not be negative");
    }
  }

  /**
   * Prints the wrong ones among a sample of each of {@code answerGroups}, or with {@code checksAll}
   * among all. Returns whether some were checked and none is wrong.
   */
  boolean verifyAnswers(
      DataSet data, WriteHistory history, List<List<Event.Answer>> answerGroups, boolean checksAll)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    AnswerChecker checker = new AnswerChecker(data, history, scratchDirectory);
    List<Event.Answer> answers = answerGroups.stream().flatMap(List::stream).toList();
    List<Event.Answer> checkable = answers.stream().filter(history::canCheck).toList();
    List<Event.Answer> sample =
        checksAll
            ? checkable
            : answerGroups.stream()
                .flatMap(
                    group ->
                        drawSample(data, group.stream().filter(history::canCheck).toList())
                            .stream())
                .toList();
    List<String> mismatches = checker.findMismatches(sample);
    printMismatches(mismatches);
    System.out.println(
        "checked "
            + sample.size()
            + " of "
            + answers.size()
            + " answers ("
            + (sample.size() == checkable.size()
                ? "every answer"
                : "a random sample of "
                    + sample.stream().map(Event.Answer::template).distinct().count()
                    + " templates")
            + (checkable.size() < answers.size()
                ? ", without "
                    + (answers.size() - checkable.size())
                    + " concurrent with a write of unknown version"
                : "")
            + "): "
            + mismatches.size()
            + " wrong");
    return mismatches.isEmpty() && !sample.isEmpty();
  }

  static void printMismatches(List<String> mismatches) {
    mismatches.stream()
        .limit(MAX_LISTED_MISMATCH_COUNT)
        .forEach(mismatch -> System.out.println("WRONG: " + mismatch));
  }

  private List<Event.Answer> drawSample(DataSet data, List<Event.Answer> answers) {
    boolean isSmall = data.shipmentsPerDay() <= MAX_SMALL_SHIPMENTS_PER_DAY;
    int limit = requireNonNullElse(sampleSize, isSmall ? Integer.MAX_VALUE : DEFAULT_SAMPLE_SIZE);
    int lastOlderDay =
        DataSet.LAST_DAY
            - requireNonNullElse(
                recentDayCount, isSmall ? data.dayCount() : DEFAULT_RECENT_DAY_COUNT);
    List<Event.Answer> shuffled = new ArrayList<>(answers);
    Collections.shuffle(shuffled);
    return Stream.concat(
            answers.stream()
                .map(Event.Answer::template)
                .distinct()
                .flatMap(
                    template ->
                        shuffled.stream()
                            .filter(
                                answer ->
                                    answer.template().equals(template)
                                        && answer.parameters().day() > lastOlderDay)
                            .limit(limit)),
            shuffled.stream()
                .filter(answer -> answer.parameters().day() <= lastOlderDay)
                .limit(olderCount))
        .toList();
  }
}
