package dev.convoy.cluster.gateway;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.lock.NodeLockTable;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.metadata.MetadataUpdate;
import dev.convoy.cluster.raft.Futures;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the metadata for this node's statements, and tracks which versions they still use. */
final class MetadataReader {
  private final MetadataClient client;
  private final TopologyCache topology;
  private final NodeLockTable locks;
  private final Batcher<Boolean, MetadataSnapshot> reads = new Batcher<>(this::readFor, _ -> 0, 1);
  private final Set<Pin> pins = ConcurrentHashMap.newKeySet();

  /** No read that starts from now on returns a lower version. */
  private final AtomicLong knownVersion = new AtomicLong();

  private volatile MetadataSnapshot metadata = MetadataSnapshot.EMPTY;

  /** The era of the metadata group in which {@link #metadata} was read. */
  private volatile long metadataEra;

  /** The greatest result of {@link #getOldestVersion}. */
  @GuardedBy("this")
  private long releasedVersion;

  /** Keeps the horizon at or below a version. */
  final class Pin implements AutoCloseable {
    private final long version;

    private Pin(long version) {
      this.version = version;
      pins.add(this);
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
    try (Pin _ = new Pin(knownVersion.get())) {
      return pin(Futures.await(read()));
    }
  }

  /** Pins {@code pinned} once more; another pin must cover it during the call. */
  synchronized PinnedMetadata pin(MetadataSnapshot pinned) {
    return new PinnedMetadata(pinned, new Pin(pinned.version()));
  }

  /** Pins {@code earlier}, unless this node has allowed the horizon to pass it. */
  synchronized Optional<PinnedMetadata> tryPin(MetadataSnapshot earlier) {
    return earlier.version() >= releasedVersion ? Optional.of(pin(earlier)) : Optional.empty();
  }

  MetadataSnapshot getLatestMetadata() {
    return metadata;
  }

  void observeVersion(long version) {
    knownVersion.accumulateAndGet(version, Math::max);
  }

  /** Excludes {@link #pin}, so that the scan cannot miss both a pin and its replacement. */
  synchronized long getOldestVersion() {
    long oldestVersion = knownVersion.get();
    for (Pin pin : pins) {
      oldestVersion = Math.min(oldestVersion, pin.version);
    }
    releasedVersion = Math.max(releasedVersion, oldestVersion);
    return oldestVersion;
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
