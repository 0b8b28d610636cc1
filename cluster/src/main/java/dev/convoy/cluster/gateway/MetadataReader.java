package dev.convoy.cluster.gateway;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.lock.NodeLockTable;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.metadata.MetadataUpdate;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.RetentionLimit;
import dev.convoy.types.SqlException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the metadata for this node's statements, and tracks which versions they still use. */
final class MetadataReader {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataReader.class);

  private final MetadataClient client;
  private final TopologyCache topology;
  private final NodeLockTable locks;
  private final Batcher<Boolean, MetadataSnapshot> reads = new Batcher<>(this::readFor, _ -> 0, 1);
  private final Set<Pin> pins = ConcurrentHashMap.newKeySet();
  private final SnapshotOwner localOwner = new SnapshotOwner(0);
  private final LongAdder endedCount = new LongAdder();

  /** No read that starts from now on returns a lower version. */
  private final AtomicLong knownVersion = new AtomicLong();

  private volatile MetadataSnapshot metadata = MetadataSnapshot.EMPTY;

  /** The era of the metadata group in which {@link #metadata} was read. */
  private volatile long metadataEra;

  /** The greatest version in a result of {@link #describeOldestSnapshot}. */
  @GuardedBy("this")
  private long releasedVersion;

  /** Keeps the horizon at or below a version, until it is closed or its owner is ended. */
  final class Pin implements AutoCloseable {
    private final long version;
    private final SnapshotOwner owner;
    private final long creationNanos = System.nanoTime();
    private final CompletableFuture<Void> endFuture = new CompletableFuture<>();

    private Pin(long version, SnapshotOwner owner) {
      this.version = version;
      this.owner = owner;
      pins.add(this);
    }

    private Duration getAge() {
      return Duration.ofNanos(System.nanoTime() - creationNanos);
    }

    void addEndListener(Consumer<SqlException> listener) {
      var _ = endFuture.thenRun(() -> listener.accept(SnapshotOwner.createFailure()));
    }

    @Override
    public void close() {
      pins.remove(this);
    }
  }

  /** Metadata whose row versions are retained until {@code pin} is closed. */
  record PinnedMetadata(MetadataSnapshot metadata, Pin pin) {}

  MetadataReader(MetadataClient client, TopologyCache topology, NodeLockTable locks) {
    this.client = client;
    this.locks = locks;
    this.topology = topology;
  }

  /** Returns metadata that has every commit published before this call. */
  CompletableFuture<MetadataSnapshot> read() {
    return reads.submit(true);
  }

  /** As {@link #read}, but blocks and pins the result. */
  PinnedMetadata readPinned() {
    return readPinned(localOwner);
  }

  /** Raises 72000 if {@code owner} is ended. */
  PinnedMetadata readPinned(SnapshotOwner owner) {
    try (Pin _ = new Pin(knownVersion.get(), localOwner)) {
      return pin(Futures.await(read()), owner);
    }
  }

  /** Pins {@code pinned} once more; another pin must cover it during the call. */
  PinnedMetadata pin(MetadataSnapshot pinned) {
    return pin(pinned, localOwner);
  }

  /** Raises 72000 if {@code owner} is ended. */
  synchronized PinnedMetadata pin(MetadataSnapshot pinned, SnapshotOwner owner) {
    owner.requireNotEnded();
    return new PinnedMetadata(pinned, new Pin(pinned.version(), owner));
  }

  /** Pins the last result of a read, unless this node has allowed the horizon to pass it. */
  synchronized Optional<PinnedMetadata> tryPinLatest(SnapshotOwner owner) {
    MetadataSnapshot latest = metadata;
    return metadataEra == client.getEra() && latest.version() >= releasedVersion
        ? Optional.of(pin(latest, owner))
        : Optional.empty();
  }

  MetadataSnapshot getLatestMetadata() {
    return metadata;
  }

  void observeVersion(long version) {
    knownVersion.accumulateAndGet(version, Math::max);
  }

  /** Excludes {@link #pin}, so that the scan cannot miss both a pin and its replacement. */
  synchronized Heartbeat.OldestSnapshot describeOldestSnapshot() {
    long version = knownVersion.get();
    Pin oldest = null;
    for (Pin pin : pins) {
      if (pin.version < version
          || (pin.version == version
              && (oldest == null || pin.creationNanos - oldest.creationNanos < 0))) {
        version = pin.version;
        oldest = pin;
      }
    }
    releasedVersion = Math.max(releasedVersion, version);
    return oldest == null
        ? Heartbeat.OldestSnapshot.ofVersion(version)
        : new Heartbeat.OldestSnapshot(
            version, true, oldest.getAge().toMillis(), oldest.owner.getProcessId());
  }

  /**
   * Ends the sessions' snapshots through {@code version} that are old enough, with the others of
   * their transactions. A read that escapes the cancellation is still right, or fails: a replica
   * starts no scan below its horizon, and a running scan keeps its files.
   */
  void endSnapshots(long version) {
    if (version == RetentionLimit.NO_VERSION) {
      return;
    }
    List<Pin> ended;
    synchronized (this) {
      for (Pin pin : pins) {
        if (pin.version <= version
            && pin.owner.getProcessId() != 0
            && !pin.owner.isEnded()
            && pin.getAge().compareTo(HorizonStatus.MIN_ENDED_AGE) >= 0) {
          pin.owner.markEnded();
          endedCount.increment();
          LOG.warn(
              "Ending the snapshot of session {} after {} s: it fills the disk or the memory of a node",
              pin.owner.getProcessId(),
              pin.getAge().toSeconds());
        }
      }
      ended = pins.stream().filter(pin -> pin.owner.isEnded()).toList();
    }
    for (Pin pin : ended) {
      pin.endFuture.complete(null);
      pin.close();
    }
  }

  long getEndedCount() {
    return endedCount.sum();
  }

  int getPinCount() {
    return pins.size();
  }

  private CompletableFuture<List<MetadataSnapshot>> readFor(List<Boolean> readers) {
    long era = client.getEra();
    // A new era may have dropped entries that the metadata has.
    MetadataSnapshot base = era == metadataEra ? metadata : MetadataSnapshot.EMPTY;
    return client
        .read(
            new MetadataUpdate.Request(
                base.index(), base.version(), topology.getTopology().version()))
        .thenCompose(
            update -> {
              if (client.getEra() != era) {
                return readFor(readers);
              }
              topology.offer(update.topology());
              metadata = base.applyUpdate(update);
              metadataEra = era;
              // A request that this grants must find the commits of its predecessors in metadata.
              locks.applyUpdate(update.locks(), update.index());
              observeVersion(update.version());
              return CompletableFuture.completedFuture(
                  Collections.nCopies(readers.size(), metadata));
            });
  }
}
