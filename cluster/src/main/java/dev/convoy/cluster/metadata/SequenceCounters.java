package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link MetadataState} that hands out the values of sequences. It is outside the
 * catalog, whose changes invalidate plans.
 */
final class SequenceCounters {
  /** More values than the lost end of a log can have allocated: 30 hours at 10 million a second. */
  private static final long VALUES_PER_ERA = 1L << 40;

  private static final int MAX_NONCE_COUNT = 16;

  private static final int MAX_REWIND_COUNT = 16;

  static final int MAX_DROPPED_COUNT = 10_000;

  private final NavigableMap<Key, Counter> counters =
      new TreeMap<>(Comparator.comparingLong(Key::relationId).thenComparingLong(Key::restartId));

  @Tag("SequenceKey")
  record Key(long relationId, long restartId) {
    static Key of(RelationDescriptor.Sequence sequence) {
      return new Key(sequence.relationId(), sequence.options().restartId());
    }
  }

  /** The counter was at {@code position} until setval moved it back, at {@code version}. */
  @Tag("SequenceRewind")
  record Rewind(long version, SequencePosition position) {}

  /**
   * The state of a sequence since one restart.
   *
   * @param isUncertain whether lost entries may have allocated the values after {@code position}
   * @param nonces those of the last {@link MetadataCommand.SetSequencePosition} entries
   * @param dropIndex the entry that has dropped the sequence; null below cluster version 5
   * @param reservationIndex the entry that has reserved the values up to {@code position}, if it
   *     was the last change
   * @param rewinds the oldest first, and each beyond the later ones; null if there is none, as is
   *     the case below cluster version 5
   */
  @Tag("SequenceCounter")
  record Counter(
      Key key,
      SequencePosition position,
      boolean isUncertain,
      List<Long> nonces,
      @Appended @Nullable Long dropIndex,
      @Appended @Nullable Long reservationIndex,
      @Appended @Nullable List<Rewind> rewinds) {
    Counter withPosition(SequencePosition newPosition, boolean isNowUncertain) {
      return new Counter(key, newPosition, isNowUncertain, nonces, null, null, rewinds);
    }

    List<Rewind> listRewinds() {
      return Objects.requireNonNullElse(rewinds, List.of());
    }
  }

  MetadataReply allocateValues(RelationDescriptor.Sequence sequence, long maxCount) {
    Counter counter = getCounter(sequence);
    if (maxCount == 0) {
      return new MetadataReply.AllocatedValues(counter.position(), 0);
    }
    if (counter.isUncertain()) {
      throw Sequences.createUnknownPosition(sequence);
    }
    SequenceOptions options = sequence.options();
    long firstValue = counter.position().advance(sequence, 1).lastValue();
    long furtherCount = Math.min(maxCount, options.getMaxBlockSize(firstValue)) - 1;
    SequencePosition position =
        new SequencePosition(firstValue + furtherCount * options.increment(), true);
    putCounter(counter.withPosition(position, false));
    return new MetadataReply.AllocatedValues(position, furtherCount + 1);
  }

  /**
   * Returns the furthest position since {@code snapshotVersion}, or nothing if lost entries may
   * have allocated later values.
   */
  Optional<SequencePosition> findCertainPosition(
      RelationDescriptor.Sequence sequence, long snapshotVersion) {
    Counter counter = getCounter(sequence);
    if (counter.isUncertain()) {
      return Optional.empty();
    }
    return Stream.concat(
            Stream.of(counter.position()),
            counter.listRewinds().stream()
                .filter(rewind -> rewind.version() > snapshotVersion)
                .map(Rewind::position))
        .max(SequencePosition.getOrder(sequence.options().increment() > 0));
  }

  /**
   * Unlike a block, a reservation can span the end of a cycle, and half of the remaining values.
   */
  MetadataReply reserveValues(MetadataCommand.ReserveValues command, long index) {
    RelationDescriptor.Sequence sequence = command.sequence();
    Counter counter = getCounter(sequence);
    if (counter.isUncertain()) {
      throw Sequences.createUnknownPosition(sequence);
    }
    SequenceOptions options = sequence.options();
    long firstValue = counter.position().advance(sequence, 1).lastValue();
    long count =
        options.isCyclic()
            ? command.maxCount()
            : Math.min(command.maxCount(), options.countValuesAfter(firstValue) / 2 + 1);
    putCounter(
        new Counter(
            counter.key(),
            counter.position().advance(sequence, count),
            false,
            counter.nonces(),
            null,
            index,
            counter.rewinds()));
    return new MetadataReply.ReservedValues(counter.position(), count, index);
  }

  void releaseValues(MetadataCommand.ReleaseValues command) {
    Counter counter = getCounter(command.sequence());
    if (Objects.equals(counter.reservationIndex(), command.reservationIndex())) {
      putCounter(counter.withPosition(command.position(), false));
    }
  }

  /**
   * Returns false for a repeated command.
   *
   * @param version the first commit version whose snapshots follow {@code command}
   */
  boolean setPosition(
      MetadataCommand.SetSequencePosition command, long version, ClusterVersion clusterVersion) {
    Counter counter = getCounter(command.sequence());
    if (counter.nonces().contains(command.nonce())) {
      return false;
    }
    Comparator<SequencePosition> order =
        SequencePosition.getOrder(command.sequence().options().increment() > 0);
    putCounter(
        new Counter(
            counter.key(),
            command.position(),
            false,
            Stream.concat(Stream.of(command.nonce()), counter.nonces().stream())
                .limit(MAX_NONCE_COUNT)
                .toList(),
            null,
            null,
            clusterVersion.isAtLeast(ClusterVersion.V5)
                    && order.compare(command.position(), counter.position()) < 0
                ? addRewind(counter, version, order)
                : counter.rewinds()));
    return true;
  }

  /** Beyond the limit, the oldest position also stands for the next one, which precedes it. */
  private static List<Rewind> addRewind(
      Counter counter, long version, Comparator<SequencePosition> order) {
    List<Rewind> rewinds = new ArrayList<>(counter.listRewinds());
    rewinds.removeIf(rewind -> order.compare(rewind.position(), counter.position()) <= 0);
    rewinds.add(new Rewind(version, counter.position()));
    if (rewinds.size() > MAX_REWIND_COUNT) {
      SequencePosition furthest = rewinds.removeFirst().position();
      rewinds.set(0, new Rewind(rewinds.getFirst().version(), furthest));
    }
    return List.copyOf(rewinds);
  }

  /**
   * Skips the values that lost entries of earlier eras may have allocated. A sequence with too few
   * values stops instead, if {@code isLossAccepted}.
   */
  void skipEras(CatalogContents contents, long eraCount, boolean isLossAccepted) {
    long skippedCount = eraCount * VALUES_PER_ERA;
    for (RelationDescriptor relation : contents.getMap(CatalogMap.RELATIONS).values()) {
      if (relation instanceof RelationDescriptor.Sequence sequence
          && !sequence.options().isCyclic()) {
        Counter counter = getCounter(sequence);
        long lastValue = counter.position().lastValue();
        boolean canSkip = sequence.options().countValuesAfter(lastValue) / 2 > skippedCount;
        putCounter(
            counter.withPosition(
                canSkip
                    ? new SequencePosition(
                        lastValue + skippedCount * sequence.options().increment(), true)
                    : counter.position(),
                counter.isUncertain() || (isLossAccepted && !canSkip)));
      }
    }
  }

  /**
   * From cluster version 5 on, the counters of the latest drops stay, because a backup reads the
   * positions of its snapshot's sequences later.
   */
  void removeCounters(long relationId, long index, ClusterVersion version) {
    NavigableMap<Key, Counter> dropped =
        counters.subMap(
            new Key(relationId, Long.MIN_VALUE), true, new Key(relationId, Long.MAX_VALUE), true);
    if (dropped.isEmpty() || !version.isAtLeast(ClusterVersion.V5)) {
      dropped.clear();
      return;
    }
    dropped.replaceAll(
        (key, counter) ->
            new Counter(
                key,
                counter.position(),
                counter.isUncertain(),
                List.of(),
                index,
                null,
                counter.rewinds()));
    List<Counter> kept =
        counters.values().stream().filter(counter -> counter.dropIndex() != null).toList();
    // The sort is stable, so the keys order the counters of one entry.
    if (kept.size() > MAX_DROPPED_COUNT) {
      kept.stream()
          .sorted(Comparator.comparing(counter -> requireNonNull(counter.dropIndex())))
          .limit(kept.size() - MAX_DROPPED_COUNT / 2)
          .forEach(counter -> counters.remove(counter.key()));
    }
  }

  private Counter getCounter(RelationDescriptor.Sequence sequence) {
    Key key = Key.of(sequence);
    return counters.getOrDefault(
        key,
        new Counter(
            key,
            new SequencePosition(sequence.options().restartValue(), false),
            false,
            List.of(),
            null,
            null,
            null));
  }

  private void putCounter(Counter counter) {
    counters.put(counter.key(), counter);
  }

  List<Counter> capture() {
    return List.copyOf(counters.values());
  }

  void restore(List<Counter> image) {
    counters.clear();
    image.forEach(this::putCounter);
  }
}
