package dev.convoy.history;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Builds indexes, compares them with their tables, and drops them, through one client. */
record IndexClient(WorkloadClient client, History history) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * Returns whether {@code index} became ready. A build must also finish after its statement has
   * lost the connection, or has reported that it no longer waits for the build.
   */
  boolean buildIndex(RandomIndex index) throws InterruptedException {
    if (!client.ensureConnected()) {
      return false;
    }
    if (client.executeAll("CREATE INDEX", index.formatCreate())) {
      return true;
    }
    long startTime = System.nanoTime();
    String query = "SELECT is_ready::text FROM convoy.indexes WHERE name = '" + index.name() + "'";
    long lastFailureTime = startTime;
    long lastAnswerTime = startTime;
    while (Math.abs(lastAnswerTime - lastFailureTime) < FaultInjector.RECOVERY_TIMEOUT.toNanos()) {
      Optional<String> state = queryAll("read of convoy.indexes", query).map(List::getFirst);
      if (state.isEmpty()) {
        lastFailureTime = System.nanoTime();
      } else if (state.get().equals("false;")) {
        lastAnswerTime = System.nanoTime();
      } else {
        return state.get().equals("true;");
      }
      Thread.sleep(POLL_INTERVAL);
    }
    if (lastAnswerTime - lastFailureTime > 0) {
      client.reportViolation(Promise.INDEX_BUILD, startTime, index.formatCreate() + " never ended");
    }
    return false;
  }

  /** Returns whether {@code index} is gone. */
  boolean dropIndex(RandomIndex index) {
    return client.ensureConnected() && client.executeAll("DROP INDEX", index.formatDrop());
  }

  /** Checks that a ready index has exactly the rows of its table. Returns false after an error. */
  boolean compareRows(RandomIndex index) {
    long startTime = System.nanoTime();
    Optional<List<String>> results =
        queryAll(
            "comparison of " + index.name(),
            "SET convoy.enable_indexes = off",
            index.formatComparison());
    results.ifPresent(
        counts -> {
          history.indexComparisonCount.incrementAndGet();
          if (!counts.equals(List.of("0;"))) {
            client.reportViolation(
                Promise.ATOMICITY,
                startTime,
                counts + " rows differ from the table after " + index.formatCreate());
          }
        });
    return results.isPresent();
  }

  /**
   * Checks that a query has the same answer with and without indexes, at one snapshot. Returns
   * false after an error.
   */
  boolean compareAnswers(RandomIndex index) {
    long startTime = System.nanoTime();
    String query = index.formatGroupingQuery();
    Optional<List<String>> results =
        queryAll(
            "query through " + index.name(),
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "SET convoy.enable_indexes = off",
            query,
            "SET convoy.enable_indexes = on",
            query,
            "EXPLAIN " + query,
            "COMMIT");
    results.ifPresent(
        answers -> {
          if (answers.getLast().contains("Scan history_index_")) {
            history.indexPlanCount.incrementAndGet();
          }
          if (!index.predicate().isEmpty()
              && answers.getLast().contains("Scan " + index.name() + " ")) {
            history.partialIndexPlanCount.incrementAndGet();
          }
          if (!answers.get(0).equals(answers.get(1))) {
            client.reportViolation(
                Promise.CORRECT_ANSWER,
                startTime,
                index.formatCreate() + " changes the answer of " + query + ": " + answers);
          }
        });
    return results.isPresent();
  }

  private Optional<List<String>> queryAll(String operation, String... statements) {
    return client.ensureConnected()
        ? client.queryAll(operation, List.of(statements))
        : Optional.empty();
  }
}
