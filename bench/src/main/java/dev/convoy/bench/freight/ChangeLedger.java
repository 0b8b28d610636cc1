package dev.convoy.bench.freight;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The logged transactions of the live load of all drivers since the load, joined with their
 * commits.
 */
final class ChangeLedger {
  record Entry(Event.ChangeIntent intent, long version) {}

  private final List<Event.ChangeIntent> intents;
  private final Map<Long, Event.ChangeCommit> commitsBySeed;
  private final List<Event.ChangeCommit> repeatedCommits;
  private final long maxKnownVersion;

  ChangeLedger(List<Event> events) {
    intents = Event.selectKind(events, Event.ChangeIntent.class);
    commitsBySeed =
        Event.selectKind(events, Event.ChangeCommit.class).stream()
            .collect(Collectors.toMap(Event.ChangeCommit::seed, commit -> commit));
    repeatedCommits =
        commitsBySeed.values().stream()
            .filter(commit -> commit.minVersion() < commit.version())
            .toList();
    maxKnownVersion =
        listUnacknowledged().stream()
            .mapToLong(Event.ChangeIntent::precedingVersion)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  boolean isEmpty() {
    return intents.isEmpty();
  }

  /** Returns the transactions in commit order. */
  List<Entry> listCommitted() {
    return intents.stream()
        .flatMap(
            intent ->
                Stream.ofNullable(commitsBySeed.get(intent.seed()))
                    .map(commit -> new Entry(intent, commit.version())))
        .sorted(Comparator.comparingLong(Entry::version))
        .toList();
  }

  List<Event.ChangeIntent> listUnacknowledged() {
    return intents.stream().filter(intent -> !commitsBySeed.containsKey(intent.seed())).toList();
  }

  /** Returns whether the logs determine the rows at {@code version}. */
  boolean isStateKnown(long version) {
    return version <= maxKnownVersion
        && repeatedCommits.stream()
            .noneMatch(commit -> commit.minVersion() <= version && version < commit.version());
  }

  long getInsertCount(DriverPart part) {
    if (!isEmpty() && intents.getFirst().part().count() != part.count()) {
      throw new IllegalArgumentException(
          "--part "
              + part
              + ": the earlier runs since the load had "
              + intents.getFirst().part().count()
              + " driver(s)");
    }
    return intents.stream()
        .filter(intent -> intent.part().equals(part))
        .mapToLong(Event.ChangeIntent::getEndInsertIndex)
        .max()
        .orElse(0);
  }
}
