package dev.convoy.cluster.gateway;

import com.google.common.collect.Maps;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogLimit;
import dev.convoy.cluster.schema.RetainedSnapshot;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Creates, reads and releases {@link RetainedSnapshot}s. */
public record RetainedSnapshots(Gateway gateway) {
  private static final Duration LIFETIME = Duration.ofHours(6);

  /** An extension changes the catalog, so a snapshot gets at most one in this time. */
  private static final Duration EXTENSION_INTERVAL = Duration.ofMinutes(10);

  /**
   * Retains the latest state as {@code snapshotId}, or extends the life of the snapshot with that
   * id.
   */
  public void retainSnapshot(int snapshotId) {
    MetadataReader.PinnedMetadata pinned = gateway.getMetadataReader().readPinned();
    try (var _ = pinned.pin()) {
      CatalogContents schema = pinned.view().catalog().schema();
      String key = RetainedSnapshot.getPropertyKey(snapshotId);
      if (!schema.properties().containsKey(key)) {
        CatalogLimit.checkSnapshotCapacity(schema);
        // Throws 57P03 for a table under repair, which the snapshot could never read.
        for (CatalogContents.Name name : schema.tables().keySet()) {
          var _ = pinned.view().catalog().findTable(name.schema(), name.name());
        }
      }
      RetainedSnapshot snapshot =
          RetainedSnapshot.listAll(schema)
              .getOrDefault(
                  key,
                  new RetainedSnapshot(
                      pinned.view().version(),
                      0,
                      RetainedSnapshot.removeSnapshots(schema),
                      pinned.view().tableVersions()));
      long expiryMillis = System.currentTimeMillis() + LIFETIME.toMillis();
      if (expiryMillis - snapshot.expiryMillis() > EXTENSION_INTERVAL.toMillis()) {
        gateway.changeSchema(
            new SchemaChange.SetProperty(
                key,
                new RetainedSnapshot(
                        snapshot.version(),
                        expiryMillis,
                        snapshot.schema(),
                        snapshot.tableVersions())
                    .toPropertyValue()));
      }
    }
  }

  public void releaseSnapshot(int snapshotId) {
    gateway.changeSchema(
        new SchemaChange.SetProperty(RetainedSnapshot.getPropertyKey(snapshotId), null));
  }

  /** Returns the retained state, which the caller closes. Throws 72000 if there is none. */
  public Snapshot acquireSnapshot(int snapshotId) {
    MetadataSnapshot latest = Futures.await(gateway.readMetadata());
    CatalogContents schema = latest.catalog().schema();
    RetainedSnapshot snapshot =
        RetainedSnapshot.listAll(schema).get(RetainedSnapshot.getPropertyKey(snapshotId));
    if (snapshot == null) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "snapshot " + snapshotId + " is not retained: it was released, or has expired");
    }
    SchemaCatalog catalog =
        new SchemaCatalog(snapshot.schema(), selectStatistics(snapshot.schema(), latest.catalog()));
    // The catalog version is unique, so that no cached plan has it.
    MetadataSnapshot view =
        new MetadataSnapshot(
            latest.index(),
            snapshot.version(),
            -gateway.allocateIds(1),
            catalog,
            snapshot.tableVersions(),
            latest.shards());
    return new GatewaySnapshot(gateway, gateway.getMetadataReader().pin(view), null);
  }

  /** The statistics of a table that has lost a column have a placeholder of another type for it. */
  private static Map<Long, Supplier<TableStatistics>> selectStatistics(
      CatalogContents retained, SchemaCatalog latest) {
    Map<Long, TableDescriptor> latestTables =
        Maps.uniqueIndex(latest.schema().tables().values(), TableDescriptor::tableId);
    Map<Long, Supplier<TableStatistics>> statistics = new HashMap<>(latest.statistics());
    for (TableDescriptor table : retained.tables().values()) {
      TableDescriptor latestTable = latestTables.getOrDefault(table.tableId(), table);
      if (IntStream.range(0, table.columns().size())
          .anyMatch(ordinal -> latestTable.findOrdinal(table, ordinal) < 0)) {
        statistics.computeIfPresent(
            table.tableId(),
            (_, stored) -> () -> new TableStatistics(stored.get().rowCount(), List.of()));
      }
    }
    return statistics;
  }

  public void releaseExpiredSnapshots() {
    RetainedSnapshot.listAll(gateway.readSchema())
        .forEach(
            (key, snapshot) -> {
              if (snapshot.expiryMillis() < System.currentTimeMillis()) {
                gateway.changeSchema(new SchemaChange.SetProperty(key, null));
              }
            });
  }
}
