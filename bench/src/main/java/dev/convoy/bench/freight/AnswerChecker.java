package dev.convoy.bench.freight;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** Compares logged answers with the reference at their snapshot versions. */
final class AnswerChecker {
  /**
   * One reference holds at most this many days, or {@link #MAX_REFERENCE_SHIPMENT_COUNT} shipments
   * if that is more.
   */
  private static final int MAX_REFERENCE_DAY_COUNT = 45;

  private static final long MAX_REFERENCE_SHIPMENT_COUNT = 50_000_000;

  private final DataSet data;
  private final WriteHistory history;
  private final Path scratchDirectory;

  AnswerChecker(DataSet data, WriteHistory history, Path scratchDirectory) {
    this.history = history;
    this.data = data;
    this.scratchDirectory = scratchDirectory;
  }

  /**
   * Returns a description of each wrong answer. Answers about neighboring days share a reference.
   */
  List<String> findMismatches(List<Event.Answer> answers)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    long maxDayCount =
        Math.max(MAX_REFERENCE_DAY_COUNT, MAX_REFERENCE_SHIPMENT_COUNT / data.shipmentsPerDay());
    List<String> mismatches = new ArrayList<>();
    List<Event.Answer> remaining =
        answers.stream().sorted(Comparator.comparingLong(Event.Answer::snapshotVersion)).toList();
    while (!remaining.isEmpty()) {
      int lastDay =
          remaining.stream()
              .mapToInt(answer -> Math.min(DataSet.LAST_DAY, answer.parameters().day()))
              .max()
              .orElseThrow();
      Map<Boolean, List<Event.Answer>> partition =
          remaining.stream()
              .collect(
                  Collectors.partitioningBy(answer -> lastDay - getFirstDay(answer) < maxDayCount));
      mismatches.addAll(checkBatch(requireNonNull(partition.get(true)), lastDay));
      remaining = requireNonNull(partition.get(false));
    }
    return mismatches;
  }

  private int getFirstDay(Event.Answer answer) {
    return Math.clamp(
        answer.parameters().day() - answer.template().historyDayCount(),
        data.getFirstDay(),
        DataSet.LAST_DAY);
  }

  private List<String> checkBatch(List<Event.Answer> answers, int lastDay)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    int firstDay = answers.stream().mapToInt(this::getFirstDay).min().orElseThrow();
    System.out.println(
        "checking "
            + answers.size()
            + " answers against the days "
            + LocalDate.ofEpochDay(firstDay)
            + " to "
            + LocalDate.ofEpochDay(lastDay));
    List<String> mismatches = new ArrayList<>();
    try (Reference reference = new Reference(scratchDirectory)) {
      reference.loadDays(
          data,
          firstDay,
          answers.stream()
              .filter(answer -> answer.template().readsInvoices())
              .mapToInt(this::getFirstDay)
              .min()
              .orElse(lastDay + 1),
          lastDay);
      WriteHistory.Replay replay = history.startReplay(reference);
      Progress progress = new Progress("answers checked", answers.size());
      for (Event.Answer answer : answers) {
        replay.advanceTo(answer);

        String expectedRows =
            Event.Answer.abbreviateRows(
                reference.queryRows(answer.template(), answer.parameters()));
        if (!expectedRows.equals(answer.rows())) {
          mismatches.add(describeMismatch(answer, expectedRows));
        }
        progress.recordCompletion();
      }
    }
    return mismatches;
  }

  private static String describeMismatch(Event.Answer answer, String expectedRows) {
    String[] expected = (expectedRows + "no row").split(";", -1);
    String[] actual = (answer.rows() + "no row").split(";", -1);
    int index = Arrays.mismatch(expected, actual);
    return answer.template().name()
        + " with "
        + answer.parameters()
        + " at version "
        + answer.snapshotVersion()
        + ", row "
        + (index + 1)
        + ": expected "
        + expected[index]
        + ", got "
        + actual[index];
  }
}
