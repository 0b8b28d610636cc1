package dev.convoy.bench.freight;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The logged writes of all drivers since the load, joined with their outcomes. */
final class WriteLedger {
  /**
   * A write whose commit version is in the inclusive range. If it may not have committed at all,
   * the range has no end.
   */
  record Entry(Event.Intent intent, long minVersion, long maxVersion) {}

  private final List<Entry> commits = new ArrayList<>();
  private final List<Event.Intent> abortedWrites = new ArrayList<>();
  private final List<Event.Intent> unresolvedWrites = new ArrayList<>();

  WriteLedger(List<Event> events) {
    // The driver that sent a write and a later one can both have logged its outcome.
    Map<Long, Event.Commit> commitsBySeed =
        Event.selectKind(events, Event.Commit.class).stream()
            .collect(
                Collectors.toMap(
                    Event.Commit::seed,
                    commit -> commit,
                    (first, second) ->
                        first.maxVersion() - first.minVersion()
                                <= second.maxVersion() - second.minVersion()
                            ? first
                            : second));
    Set<Long> abortedSeeds =
        Event.selectKind(events, Event.Abort.class).stream()
            .map(Event.Abort::seed)
            .collect(Collectors.toSet());
    for (Event.Intent intent : Event.selectKind(events, Event.Intent.class)) {
      Event.Commit commit = commitsBySeed.get(intent.seed());
      if (commit != null) {
        commits.add(new Entry(intent, commit.minVersion(), commit.maxVersion()));
      } else if (abortedSeeds.contains(intent.seed())) {
        abortedWrites.add(intent);
      } else {
        unresolvedWrites.add(intent);
      }
    }
  }

  List<Entry> getCommits() {
    return commits;
  }

  List<Event.Intent> getAbortedWrites() {
    return abortedWrites;
  }

  /** Returns the writes that were sent and have no logged outcome. */
  List<Event.Intent> getUnresolvedWrites() {
    return unresolvedWrites;
  }

  /** Returns the writes whose exact version is unknown, including the unresolved ones. */
  List<Entry> listUncertainWrites() {
    return Stream.concat(
            commits.stream().filter(commit -> commit.minVersion() < commit.maxVersion()),
            unresolvedWrites.stream()
                .map(intent -> new Entry(intent, intent.precedingVersion() + 1, Long.MAX_VALUE)))
        .toList();
  }
}
