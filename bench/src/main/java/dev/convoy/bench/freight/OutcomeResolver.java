package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Finds out whether a write without an acknowledgement committed, and between which versions, by
 * looking for its effect.
 */
final class OutcomeResolver {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /**
   * A write counts as aborted once it has stayed invisible in this many probes. {@link WriteAudit}
   * detects a later commit of an insert.
   */
  private static final int MAX_NEGATIVE_PROBE_COUNT = 30;

  private static final int MAX_PROBE_COUNT = 300;

  private record Probe(boolean isVisible, long snapshotVersion) {}

  private final WriteGenerator generator;
  private final ConnectionPool pool;

  OutcomeResolver(DataSet data, ConnectionPool pool) {
    generator = new WriteGenerator(data);
    this.pool = pool;
  }

  /** Returns the outcomes of those {@code intents} that can be resolved. */
  List<Event> resolveAll(List<Event.Intent> intents)
      throws InterruptedException, ExecutionException {
    List<Event> outcomes = new ArrayList<>();
    if (intents.isEmpty()) {
      return outcomes;
    }
    System.out.println("resolving " + intents.size() + " logged writes that have no outcome");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Optional<Event>> outcome :
          executor.invokeAll(
              intents.stream()
                  .<Callable<Optional<Event>>>map(intent -> () -> resolveOutcome(intent))
                  .toList())) {
        outcome.get().ifPresent(outcomes::add);
      }
    }
    return outcomes;
  }

  /** Returns a commit or an abort, or nothing if the probes kept failing. */
  Optional<Event> resolveOutcome(Event.Intent intent) throws InterruptedException {
    String probeSql = generator.createWrite(intent.seed(), intent.idBlock()).getProbeSql();
    long invisibleVersion = intent.precedingVersion();
    int negativeCount = 0;
    String lastError = "";
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      try {
        Probe probe =
            pool.runOperation(
                connection ->
                    new Probe(
                        Sql.queryLong(connection, probeSql) > 0,
                        StatementCounters.read(connection).snapshotVersion()));
        if (probe.isVisible()) {
          return Optional.of(
              new Event.Commit(
                  intent.seed(),
                  Math.min(invisibleVersion + 1, probe.snapshotVersion()),
                  probe.snapshotVersion()));
        }
        invisibleVersion = probe.snapshotVersion();
        if (++negativeCount == MAX_NEGATIVE_PROBE_COUNT) {
          return Optional.of(new Event.Abort(intent.seed()));
        }
      } catch (SQLException failure) {
        lastError = failure.toString();
      }
      Thread.sleep(PROBE_INTERVAL);
    }
    System.err.println(
        "the outcome of a write stays unknown after " + MAX_PROBE_COUNT + " probes: " + lastError);
    return Optional.empty();
  }
}
