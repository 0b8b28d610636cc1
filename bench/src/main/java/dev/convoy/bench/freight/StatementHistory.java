package dev.convoy.bench.freight;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The history of the statements in a {@link WriteLedger}. */
final class StatementHistory implements WriteHistory {
  private final WriteGenerator generator;
  private final List<WriteLedger.Entry> commits;
  private final List<WriteLedger.Entry> uncertainCommits;

  StatementHistory(DataSet data, WriteLedger ledger) {
    generator = new WriteGenerator(data);
    commits =
        ledger.getCommits().stream()
            .sorted(Comparator.comparingLong(WriteLedger.Entry::maxVersion))
            .toList();
    uncertainCommits = ledger.listUncertainWrites();
  }

  private static boolean readsWrittenDays(Event.Answer answer) {
    return answer.parameters().day() > DataSet.LAST_DAY - WriteGenerator.RECENT_DAY_COUNT;
  }

  @Override
  public boolean canCheck(Event.Answer answer) {
    return !readsWrittenDays(answer)
        || uncertainCommits.stream()
            .noneMatch(
                commit ->
                    commit.minVersion() <= answer.snapshotVersion()
                        && answer.snapshotVersion() < commit.maxVersion());
  }

  @Override
  public Replay startReplay(Reference reference) {
    ArrayDeque<WriteLedger.Entry> remaining = new ArrayDeque<>(commits);
    return answer -> {
      List<Event.Intent> visible = new ArrayList<>();
      while (readsWrittenDays(answer)
          && !remaining.isEmpty()
          && remaining.getFirst().maxVersion() <= answer.snapshotVersion()) {
        visible.add(remaining.removeFirst().intent());
      }
      reference.applyWrites(
          visible.stream()
              .map(intent -> generator.createWrite(intent.seed(), intent.idBlock()))
              .iterator());
    };
  }
}
