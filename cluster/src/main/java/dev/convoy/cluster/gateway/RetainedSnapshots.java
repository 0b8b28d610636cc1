package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogLimit;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.RetainedSnapshot;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates, reads and releases {@link RetainedSnapshot}s. */
public record RetainedSnapshots(Gateway gateway) {
  private static final Duration LIFETIME = Duration.ofHours(6);

  /** An extension changes the catalog, so a snapshot gets at most one in this time. */
  private static final Duration EXTENSION_INTERVAL = Duration.ofMinutes(10);

  /** A backup reads its snapshot in a statement for each table. */
  private static final LoadingCache<RetainedSnapshot, DecodedState> DECODED_STATES =
      CacheBuilder.newBuilder()
          .weakKeys()
          .softValues()
          .build(CacheLoader.from(snapshot -> DecodedState.of(snapshot.decodeState())));

  private record DecodedState(CatalogContents contents, Map<Long, Long> tableVersions) {
    static DecodedState of(RetainedSnapshot.State state) {
      return new DecodedState(
          CatalogContents.EMPTY.withEntries(state.entries()), state.tableVersions());
    }
  }

  /**
   * Retains the latest state as {@code snapshotId}, or extends the life of the snapshot with that
   * id.
   */
  public void retainSnapshot(int snapshotId) {
    MetadataReader.PinnedMetadata pinned = gateway.getMetadataReader().readPinned();
    try (var _ = pinned.pin()) {
      CatalogContents schema = pinned.metadata().catalog().schema();
      long expiryMillis = System.currentTimeMillis() + LIFETIME.toMillis();
      RetainedSnapshot retained = schema.getMap(CatalogMap.RETAINED_SNAPSHOTS).get(snapshotId);
      if (retained == null) {
        CatalogLimit.checkSnapshotCapacity(schema);
        TableDamage.requireIntactTables(schema);
        // Throws 57P03 for a table under repair, which the snapshot could never read.
        for (TableDescriptor table : schema.listTables()) {
          var _ = pinned.metadata().catalog().findTable(table.schema(), table.name());
        }
        putSnapshot(
            snapshotId,
            RetainedSnapshot.create(
                pinned.metadata().version(),
                expiryMillis,
                schema,
                pinned.metadata().tableVersions()));
      } else if (expiryMillis - retained.expiryMillis() > EXTENSION_INTERVAL.toMillis()) {
        putSnapshot(snapshotId, retained.withExpiry(expiryMillis));
      }
    }
  }

  private void putSnapshot(int snapshotId, @Nullable RetainedSnapshot snapshot) {
    gateway.changeSchema(
        new SchemaChange.Put(CatalogMap.RETAINED_SNAPSHOTS.createEntry(snapshotId, snapshot)));
  }

  public void releaseSnapshot(int snapshotId) {
    putSnapshot(snapshotId, null);
  }

  /**
   * Returns the retained state for the session {@code processId}, which closes it. Throws 72000 if
   * there is none.
   */
  public Snapshot acquireSnapshot(int snapshotId, int processId) {
    MetadataSnapshot latest = Futures.await(gateway.readMetadata());
    CatalogContents schema = latest.catalog().schema();
    RetainedSnapshot snapshot = schema.getMap(CatalogMap.RETAINED_SNAPSHOTS).get(snapshotId);
    if (snapshot == null) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "snapshot "
              + snapshotId
              + " is not retained: it was released, has expired, or filled the disk or the memory of a node");
    }
    DecodedState state = DECODED_STATES.getUnchecked(snapshot);
    SchemaCatalog catalog =
        new SchemaCatalog(state.contents(), selectStatistics(state.contents(), latest.catalog()));
    // The catalog version is unique, so that no cached plan has it.
    MetadataSnapshot metadata =
        new MetadataSnapshot(
            latest.index(),
            snapshot.version(),
            -gateway.allocateIds(1),
            catalog,
            state.tableVersions(),
            latest.clusterVersion(),
            gateway
                .getTopology()
                .getLayout()
                .findRetiredMap(snapshot.version())
                .orElse(latest.shardMap()),
            latest.shards());
    return new GatewaySnapshot(
        gateway, gateway.getMetadataReader().pin(metadata, new SnapshotOwner(processId)), null);
  }

  /** The statistics of a table that has lost a column have a placeholder of another type for it. */
  private static Map<Long, Supplier<TableStatistics>> selectStatistics(
      CatalogContents retained, SchemaCatalog latest) {
    return Maps.transformEntries(
        latest.statistics(),
        (tableId, stored) ->
            hasLostColumn(requireNonNull(tableId), retained, latest.schema())
                ? () -> new TableStatistics(requireNonNull(stored).get().rowCount(), List.of())
                : stored);
  }

  private static boolean hasLostColumn(
      long tableId, CatalogContents retained, CatalogContents latest) {
    TableDescriptor table = retained.findTable(tableId).orElse(null);
    TableDescriptor latestTable = latest.findTable(tableId).orElse(null);
    return table != null
        && latestTable != null
        && IntStream.range(0, table.columns().size())
            .anyMatch(ordinal -> latestTable.findOrdinal(table, ordinal) < 0);
  }

  /** Releases the snapshots in {@code schema} that have expired, or that {@code horizon} ends. */
  public void releaseExpiredSnapshots(CatalogContents schema, HorizonStatus horizon) {
    Predicate<RetainedSnapshot> isObsolete =
        snapshot ->
            snapshot.expiryMillis() < System.currentTimeMillis()
                || (horizon.endsRetainedSnapshots() && snapshot.version() <= horizon.version());
    if (schema.getMap(CatalogMap.RETAINED_SNAPSHOTS).values().stream().noneMatch(isObsolete)) {
      return;
    }
    gateway
        .readSchema()
        .getMap(CatalogMap.RETAINED_SNAPSHOTS)
        .forEach(
            (snapshotId, snapshot) -> {
              if (isObsolete.test(snapshot)) {
                releaseSnapshot(snapshotId);
              }
            });
  }
}
