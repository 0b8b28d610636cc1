package dev.convoy.cluster.metadata;

import dev.convoy.cluster.membership.HistoryBranch;
import dev.convoy.cluster.membership.HistoryBranch.Term;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The identity of the metadata log's history, and the eras of the shards. */
final class Lineage {
  private static final int MAX_TERM_COUNT = 1024;

  private final List<Term> terms = new ArrayList<>();
  private final Map<Integer, Long> shardEras = new TreeMap<>();
  private long clusterId;
  private LogPosition position = LogPosition.START;
  private long acceptedEra;
  private long lastShardEra;
  private @Nullable String loss;

  @Tag("Image")
  record Image(
      long clusterId,
      LogPosition position,
      List<Term> terms,
      long acceptedEra,
      @Nullable String loss,
      long lastShardEra,
      Map<Integer, Long> shardEras) {
    static final Image EMPTY = new Lineage().capture();
  }

  void advanceTo(LogPosition appliedPosition) {
    position = appliedPosition;
  }

  /** Returns the index of the entry that is being applied, or else of the last one. */
  long getIndex() {
    return position.index();
  }

  /** Returns the last term that a leader has begun, or 0. */
  long getTerm() {
    return terms.isEmpty() ? 0 : terms.getLast().start().term();
  }

  /**
   * Starts a term at the current position. Returns whether it brings a new acceptance of a loss.
   */
  boolean beginTerm(MetadataCommand.BeginTerm command, @Nullable Long version) {
    clusterId = clusterId == 0 ? command.clusterId() : clusterId;
    terms.add(new Term(command.termId(), position, version));
    if (terms.size() > MAX_TERM_COUNT) {
      terms.removeFirst();
    }
    if (command.acceptedEra() <= acceptedEra || command.acceptedEra() > position.getEra()) {
      return false;
    }
    acceptedEra = command.acceptedEra();
    loss = null;
    return true;
  }

  HistoryMark getMark() {
    return new HistoryMark(clusterId, terms.isEmpty() ? 0 : terms.getLast().termId(), position);
  }

  List<Term> listLastTerms() {
    return List.copyOf(
        terms.subList(Math.max(0, terms.size() - HistoryBranch.MAX_TERM_COUNT), terms.size()));
  }

  boolean hasAcceptedLoss() {
    return acceptedEra > 0;
  }

  /** Returns whether this history has {@code mark}, or an operator has accepted its loss. */
  boolean covers(HistoryMark mark) {
    long index = mark.position().index();
    if (index == 0 || mark.position().getEra() < acceptedEra) {
      return true;
    }
    for (Term term : terms.reversed()) {
      if (term.start().index() <= index) {
        return term.termId() == mark.termId() && index <= position.index();
      }
    }
    return terms.size() == MAX_TERM_COUNT;
  }

  /** Returns the evidence that this history lacks committed entries. */
  Optional<String> findLoss() {
    return Optional.ofNullable(loss);
  }

  void recordLoss(String evidence) {
    loss = evidence;
  }

  long allocateShardEra() {
    return ++lastShardEra;
  }

  void skipShardEras(long count) {
    lastShardEra += count;
  }

  void fenceShard(int shardId, long era) {
    shardEras.merge(shardId, era, Math::max);
  }

  long getShardEra(int shardId) {
    return shardEras.getOrDefault(shardId, 0L);
  }

  /** Returns whether the shard may have dropped the entry at {@code shardPosition}. */
  boolean isFenced(int shardId, LogPosition shardPosition) {
    return shardPosition.getEra() < getShardEra(shardId);
  }

  Image capture() {
    return new Image(
        clusterId,
        position,
        List.copyOf(terms),
        acceptedEra,
        loss,
        lastShardEra,
        new TreeMap<>(shardEras));
  }

  void restore(Image image) {
    clusterId = image.clusterId();
    position = image.position();
    terms.clear();
    terms.addAll(image.terms());
    acceptedEra = image.acceptedEra();
    loss = image.loss();
    lastShardEra = image.lastShardEra();
    shardEras.clear();
    shardEras.putAll(image.shardEras());
  }
}
