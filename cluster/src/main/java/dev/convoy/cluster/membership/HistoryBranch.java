package dev.convoy.cluster.membership;

import com.google.common.collect.Lists;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The history of the metadata log in which a node has last taken part. An unnoticed restore forks
 * the history, and both branches then allocate the same table ids, versions and shard terms.
 *
 * @param terms the last {@link #MAX_TERM_COUNT}, oldest first
 * @param end the last entry that the node has seen, which is in the last term
 * @param version the commit version at {@code end}
 */
@Tag("HistoryBranch")
public record HistoryBranch(List<Term> terms, LogPosition end, long version) {
  public static final int MAX_TERM_COUNT = 256;
  public static final HistoryBranch NONE = new HistoryBranch(List.of(), LogPosition.START, 0);

  /**
   * The entries from {@code start} on, until the next term, have the random {@code termId}.
   *
   * @param version the commit version before {@code start}; null below cluster version 6
   */
  @Tag("Term")
  public record Term(long termId, LogPosition start, @Appended @Nullable Long version) {}

  /** Returns 0 if there is no term. */
  public long getLastTermId() {
    return terms.isEmpty() ? 0 : terms.getLast().termId();
  }

  /**
   * Returns whether the data of the two branches must not meet: they have forked, and in one era
   * both have committed or may have written the log of a common shard. A branch that has only begun
   * terms allocates nothing, and different eras have different numbers.
   *
   * @param sharesShard whether the nodes of the two branches have replicas of one shard
   */
  public boolean conflictsWith(HistoryBranch other, boolean sharesShard) {
    Set<Long> otherIds = new HashSet<>(Lists.transform(other.terms, Term::termId));
    for (Term term : terms.reversed()) {
      if (otherIds.contains(term.termId())) {
        return removeTermsBefore(term).conflictsAfter(other.removeTermsBefore(term), sharesShard);
      }
    }
    return false;
  }

  private HistoryBranch removeTermsBefore(Term first) {
    int index = Lists.transform(terms, Term::termId).indexOf(first.termId());
    return new HistoryBranch(terms.subList(index, terms.size()), end, version);
  }

  /** Both branches begin with their last common term. */
  private boolean conflictsAfter(HistoryBranch other, boolean sharesShard) {
    if (other.getSecondTermIndex() < getSecondTermIndex()) {
      return other.conflictsAfter(this, sharesShard);
    }
    // This branch has left the common term first, and the other may just be behind it.
    if (other.terms.size() == 1 && other.end.index() < getSecondTermIndex()) {
      return false;
    }
    Long forkVersion = terms.get(1).version();
    return (sharesShard && end.getEra() == other.end.getEra())
        || (forkVersion != null
            && !Collections.disjoint(
                listErasWithCommit(forkVersion), other.listErasWithCommit(forkVersion)));
  }

  private long getSecondTermIndex() {
    return terms.size() > 1 ? terms.get(1).start().index() : Long.MAX_VALUE;
  }

  private Set<Long> listErasWithCommit(long forkVersion) {
    Set<Long> eras = new HashSet<>();
    long endVersion = version;
    for (Term term : terms.reversed()) {
      long startVersion = Math.max(forkVersion, term.version() == null ? 0 : term.version());
      if (endVersion > startVersion) {
        eras.add(term.start().getEra());
      }
      endVersion = startVersion;
    }
    return eras;
  }
}
