package dev.convoy.cluster.schema;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.DefaultPrivilegeScope;
import dev.convoy.cluster.access.Role;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link CatalogMap}: the unit in which the catalog is changed, compared, sent and
 * stored.
 */
@Tag("CatalogEntry")
public sealed interface CatalogEntry {
  Object key();

  /** Returns null if the map has no such entry, or loses it. */
  @Nullable Object value();

  /**
   * Returns what an entry with a value counts against the {@link CatalogLimit}. The log replays
   * this.
   */
  default long measureBytes() {
    return RecordCodec.measureExpanded(this);
  }

  @Tag("Relation")
  record Relation(Long key, @Nullable RelationDescriptor value) implements CatalogEntry {
    @Override
    public long measureBytes() {
      return CatalogLimit.measureRelation(requireNonNull(value));
    }
  }

  @Tag("Index")
  record Index(Long key, @Nullable IndexState value) implements CatalogEntry {
    @Override
    public long measureBytes() {
      return CatalogLimit.measureIndex(requireNonNull(value).descriptor());
    }
  }

  @Tag("RoleDefinition")
  record RoleDefinition(String key, @Nullable Role value) implements CatalogEntry {}

  @Tag("RoleReferences")
  record RoleReferences(String key, @Nullable Long value) implements CatalogEntry {}

  @Tag("RelationPrivileges")
  record RelationPrivileges(Long key, @Nullable AccessControlList value) implements CatalogEntry {}

  @Tag("DefaultPrivileges")
  record DefaultPrivileges(DefaultPrivilegeScope key, @Nullable AccessControlList value)
      implements CatalogEntry {}

  @Tag("ObjectComments")
  record ObjectComments(Long key, @Nullable Map<String, String> value) implements CatalogEntry {}

  @Tag("DatabasePrivileges")
  record DatabasePrivileges(String key, @Nullable AccessControlList value)
      implements CatalogEntry {}

  @Tag("DatabaseSettings")
  record DatabaseSettings(String key, @Nullable Map<String, String> value)
      implements CatalogEntry {}

  @Tag("Retention")
  record Retention(Integer key, @Nullable RetainedSnapshot value) implements CatalogEntry {
    /** Retained snapshots have a limit of their own. */
    @Override
    public long measureBytes() {
      return 0;
    }
  }

  @Tag("Reservation")
  record Reservation(Long key, @Nullable Integer value) implements CatalogEntry {}

  @Tag("SubscriptionEntry")
  record SubscriptionEntry(String key, @Nullable Subscription value) implements CatalogEntry {}

  @Tag("SubscriptionPositionEntry")
  record SubscriptionPositionEntry(String key, @Nullable SubscriptionPosition value)
      implements CatalogEntry {}

  @Tag("SubscribedTableEntry")
  record SubscribedTableEntry(Long key, @Nullable SubscribedTable value) implements CatalogEntry {}

  @Tag("ExclusiveWriter")
  record ExclusiveWriter(Long key, @Nullable TransactionId value) implements CatalogEntry {}

  @Tag("DamagedShards")
  record DamagedShards(Long key, @Nullable List<Integer> value) implements CatalogEntry {}

  @Tag("LossBoundary")
  record LossBoundary(LostColumns.Boundary key, @Nullable Long value) implements CatalogEntry {}

  @Tag("RelationOids")
  record RelationOids(Long key, @Nullable FixedOids value) implements CatalogEntry {
    /** No statement adds such an entry. */
    @Override
    public long measureBytes() {
      return 0;
    }
  }

  @Tag("PendingConversion")
  record PendingConversion(ClusterVersion key, @Nullable ClusterVersion value)
      implements CatalogEntry {}

  @Tag("ShardLoss")
  record ShardLoss(Integer key, @Nullable PendingLoss value) implements CatalogEntry {}

  @Tag("DamagedTable")
  record DamagedTable(Long key, @Nullable TableDamage value) implements CatalogEntry {}

  @Tag("RecoveredTable")
  record RecoveredTable(Long key, @Nullable RecoveredRows value) implements CatalogEntry {}

  @Tag("SequenceReset")
  record SequenceReset(Long key, @Nullable Long value) implements CatalogEntry {}

  @Tag("ScheduledBackup")
  record ScheduledBackup(String key, @Nullable BackupSchedule value) implements CatalogEntry {}

  @Tag("RunningRestore")
  record RunningRestore(Long key, @Nullable RestoreState value) implements CatalogEntry {}

  @Tag("RestoredTable")
  record RestoredTable(Long key, @Nullable Long value) implements CatalogEntry {}

  @Tag("RestoredSegmentCount")
  record RestoredSegmentCount(RestoreState.SourceShard key, @Nullable Integer value)
      implements CatalogEntry {}

  @Tag("DatabaseCollation")
  record DatabaseCollation(String key, @Nullable DefaultCollation value) implements CatalogEntry {}
}
