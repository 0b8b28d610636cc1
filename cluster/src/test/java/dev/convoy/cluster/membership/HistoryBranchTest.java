package dev.convoy.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.LogPosition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HistoryBranchTest {
  /** A term is id/era/index/version. The last item is the end of the branch. */
  @ParameterizedTest
  @CsvSource({
    "one term,                1/0/1/0 1/0/9/5,           1/0/1/0 1/0/50/30,                   false, false",
    "a lagging node,          1/0/1/0 1/0/9/5,           1/0/1/0 2/0/10/5 2/0/50/30,          false, false",
    "no common term,          1/0/1/0 1/0/9/5,           7/0/80/60 7/0/90/70,                 false, false",
    "an image of a live node, 1/0/1/0 1/0/20/9,          1/0/1/0 2/0/10/5 2/0/12/6,           true,  true",
    "equal positions,         1/0/1/0 3/0/10/5 3/0/12/6, 1/0/1/0 2/0/10/5 2/0/12/6,           true,  true",
    "an idle restored branch, 1/0/1/0 1/0/20/9,          1/0/1/0 2/0/10/5 2/0/12/5,           false, true",
    "an idle lost branch,     1/0/1/0 3/0/11/5 3/0/12/5, 1/0/1/0 2/0/10/5 2/0/40/9,           false, true",
    "confirm-disks,           1/0/1/0 1/0/20/9,          1/0/1/0 2/1/10/5 2/1/40/1000,        false, false",
    "accepted while idle,     1/0/1/0 1/0/20/9,          1/0/1/0 2/0/10/5 3/1/14/5 3/1/40/99, false, false",
    "accepted after commits,  1/0/1/0 1/0/20/9,          1/0/1/0 2/0/10/5 3/1/14/6 3/1/40/99, true,  true",
  })
  void conflictsOnlyIfBothBranchesHaveWrittenInOneEra(
      String name,
      String firstText,
      String secondText,
      boolean expected,
      boolean expectedWithShard) {
    HistoryBranch first = parseBranch(firstText);
    HistoryBranch second = parseBranch(secondText);

    assertThat(List.of(first.conflictsWith(second, false), second.conflictsWith(first, false)))
        .as(name)
        .containsOnly(expected);
    assertThat(List.of(first.conflictsWith(second, true), second.conflictsWith(first, true)))
        .as(name)
        .containsOnly(expectedWithShard);
  }

  private static HistoryBranch parseBranch(String text) {
    List<HistoryBranch.Term> items =
        Splitter.on(' ').splitToStream(text).map(HistoryBranchTest::parseTerm).toList();
    return new HistoryBranch(
        items.subList(0, items.size() - 1), items.getLast().start(), items.getLast().version());
  }

  private static HistoryBranch.Term parseTerm(String text) {
    List<Long> numbers = Splitter.on('/').splitToStream(text).map(Long::valueOf).toList();
    return new HistoryBranch.Term(
        numbers.getFirst(),
        new LogPosition(Eras.getFirstTerm(numbers.get(1)) + 1, numbers.get(2)),
        numbers.get(3));
  }
}
