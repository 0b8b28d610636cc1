package dev.convoy.cluster.gateway;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.ClusterView;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.RetainedSnapshot;
import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;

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
    ViewReader.PinnedView pinned = gateway.getViews().readPinned();
    try (var _ = pinned.pin()) {
      Schema schema = pinned.view().catalog().schema();
      String key = RetainedSnapshot.getPropertyKey(snapshotId);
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
    ClusterView latest = Futures.await(gateway.readView());
    Schema schema = latest.catalog().schema();
    RetainedSnapshot snapshot =
        RetainedSnapshot.listAll(schema).get(RetainedSnapshot.getPropertyKey(snapshotId));
    if (snapshot == null) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "snapshot " + snapshotId + " is not retained: it was released, or has expired");
    }
    SchemaCatalog catalog = new SchemaCatalog(snapshot.schema(), latest.catalog().statistics());
    // The catalog version is unique, so that no cached plan has it.
    ClusterView view =
        new ClusterView(
            latest.index(),
            snapshot.version(),
            -gateway.allocateIds(1),
            catalog,
            snapshot.tableVersions(),
            latest.shards());
    return new ViewSnapshot(gateway, gateway.getViews().pin(view), null);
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
