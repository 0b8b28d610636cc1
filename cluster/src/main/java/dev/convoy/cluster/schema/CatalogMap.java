package dev.convoy.cluster.schema;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.DefaultPrivilegeScope;
import dev.convoy.cluster.access.Role;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.io.ClusterVersion;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Names one typed map of the {@link CatalogContents}. A new map needs a record in {@link
 * CatalogEntry} and a constant here, and nothing else. Its values must be immutable, and {@link
 * SchemaChange.Require} compares them with {@code equals}.
 */
public final class CatalogMap<K extends Comparable<K>, V> {
  private static final Map<Class<?>, CatalogMap<?, ?>> MAPS_BY_ENTRY_TYPE = new LinkedHashMap<>();

  /** Schemas and their members, by relation id. */
  public static final CatalogMap<Long, RelationDescriptor> RELATIONS =
      new CatalogMap<>(CatalogEntry.Relation.class, CatalogEntry.Relation::new);

  /** By relation id. */
  public static final CatalogMap<Long, FixedOids> FIXED_OIDS =
      new CatalogMap<>(CatalogEntry.RelationOids.class, CatalogEntry.RelationOids::new);

  /** By index id. */
  public static final CatalogMap<Long, IndexState> INDEXES =
      new CatalogMap<>(CatalogEntry.Index.class, CatalogEntry.Index::new);

  /** By name. */
  public static final CatalogMap<String, Role> ROLES =
      new CatalogMap<>(CatalogEntry.RoleDefinition.class, CatalogEntry.RoleDefinition::new);

  /** By role name: see {@link SchemaChange.CountRoleReference}. */
  public static final CatalogMap<String, Long> ROLE_REFERENCES =
      new CatalogMap<>(CatalogEntry.RoleReferences.class, CatalogEntry.RoleReferences::new);

  /** By relation id. */
  public static final CatalogMap<Long, AccessControlList> RELATION_PRIVILEGES =
      new CatalogMap<>(CatalogEntry.RelationPrivileges.class, CatalogEntry.RelationPrivileges::new);

  /** For the relations that a role creates. */
  public static final CatalogMap<DefaultPrivilegeScope, AccessControlList> DEFAULT_PRIVILEGES =
      new CatalogMap<>(CatalogEntry.DefaultPrivileges.class, CatalogEntry.DefaultPrivileges::new);

  /** By relation id, and then by one of the {@link dev.convoy.plan.catalog.CommentKeys}. */
  public static final CatalogMap<Long, Map<String, String>> COMMENTS =
      new CatalogMap<>(CatalogEntry.ObjectComments.class, CatalogEntry.ObjectComments::new);

  /** By database name. */
  public static final CatalogMap<String, AccessControlList> DATABASE_PRIVILEGES =
      new CatalogMap<>(CatalogEntry.DatabasePrivileges.class, CatalogEntry.DatabasePrivileges::new);

  /** The parameter values for all roles, by database name. */
  public static final CatalogMap<String, Map<String, String>> DATABASE_SETTINGS =
      new CatalogMap<>(CatalogEntry.DatabaseSettings.class, CatalogEntry.DatabaseSettings::new);

  /** By database name. See {@link DefaultCollations}. */
  public static final CatalogMap<String, DefaultCollation> DEFAULT_COLLATIONS =
      new CatalogMap<>(CatalogEntry.DatabaseCollation.class, CatalogEntry.DatabaseCollation::new);

  /** By snapshot id. */
  public static final CatalogMap<Integer, RetainedSnapshot> RETAINED_SNAPSHOTS =
      new CatalogMap<>(CatalogEntry.Retention.class, CatalogEntry.Retention::new);

  /** The id of the node that has reserved rows, by table id. */
  public static final CatalogMap<Long, Integer> ROW_RESERVATIONS =
      new CatalogMap<>(CatalogEntry.Reservation.class, CatalogEntry.Reservation::new);

  /** By name. */
  public static final CatalogMap<String, Subscription> SUBSCRIPTIONS =
      new CatalogMap<>(CatalogEntry.SubscriptionEntry.class, CatalogEntry.SubscriptionEntry::new);

  /**
   * By subscription name. A change of only this map keeps the catalog version, and so the cached
   * plans.
   */
  public static final CatalogMap<String, SubscriptionPosition> SUBSCRIPTION_POSITIONS =
      new CatalogMap<>(
          CatalogEntry.SubscriptionPositionEntry.class,
          CatalogEntry.SubscriptionPositionEntry::new);

  /** By relation id. */
  public static final CatalogMap<Long, SubscribedTable> SUBSCRIBED_TABLES =
      new CatalogMap<>(
          CatalogEntry.SubscribedTableEntry.class, CatalogEntry.SubscribedTableEntry::new);

  /** The last transaction that wrote while it held ACCESS EXCLUSIVE on a table, by relation id. */
  public static final CatalogMap<Long, TransactionId> EXCLUSIVE_WRITERS =
      new CatalogMap<>(CatalogEntry.ExclusiveWriter.class, CatalogEntry.ExclusiveWriter::new);

  /** The shard ids of {@link DamagedCopies}, by table id. */
  public static final CatalogMap<Long, List<Integer>> DAMAGED_COPIES =
      new CatalogMap<>(CatalogEntry.DamagedShards.class, CatalogEntry.DamagedShards::new);

  /**
   * The previous cluster version, by each version that the stored definitions have yet to be
   * converted to.
   */
  public static final CatalogMap<ClusterVersion, ClusterVersion> PENDING_CONVERSIONS =
      new CatalogMap<>(CatalogEntry.PendingConversion.class, CatalogEntry.PendingConversion::new);

  /** By shard id. */
  public static final CatalogMap<Integer, PendingLoss> PENDING_LOSSES =
      new CatalogMap<>(CatalogEntry.ShardLoss.class, CatalogEntry.ShardLoss::new);

  /** By table id. */
  public static final CatalogMap<Long, TableDamage> DAMAGED_TABLES =
      new CatalogMap<>(CatalogEntry.DamagedTable.class, CatalogEntry.DamagedTable::new);

  /** By relation id. */
  public static final CatalogMap<Long, RecoveredRows> RECOVERED_TABLES =
      new CatalogMap<>(CatalogEntry.RecoveredTable.class, CatalogEntry.RecoveredTable::new);

  /** Table ids: see {@link LostColumns}. */
  public static final CatalogMap<LostColumns.Boundary, Long> LOST_COLUMNS =
      new CatalogMap<>(CatalogEntry.LossBoundary.class, CatalogEntry.LossBoundary::new);

  /**
   * The nonce of the last {@code setval}, by relation id. When it changes, nodes discard their
   * cached values.
   */
  public static final CatalogMap<Long, Long> SEQUENCE_RESETS =
      new CatalogMap<>(CatalogEntry.SequenceReset.class, CatalogEntry.SequenceReset::new);

  /** By the URI of the repository. */
  public static final CatalogMap<String, BackupSchedule> BACKUP_SCHEDULES =
      new CatalogMap<>(CatalogEntry.ScheduledBackup.class, CatalogEntry.ScheduledBackup::new);

  /** By restore id. */
  public static final CatalogMap<Long, RestoreState> RESTORES =
      new CatalogMap<>(CatalogEntry.RunningRestore.class, CatalogEntry.RunningRestore::new);

  /** The id of the restore that has yet to finish a table, by table id. */
  public static final CatalogMap<Long, Long> RESTORED_TABLES =
      new CatalogMap<>(CatalogEntry.RestoredTable.class, CatalogEntry.RestoredTable::new);

  /** How many segments a restore has committed. */
  public static final CatalogMap<RestoreState.SourceShard, Integer> RESTORED_SEGMENT_COUNTS =
      new CatalogMap<>(
          CatalogEntry.RestoredSegmentCount.class, CatalogEntry.RestoredSegmentCount::new);

  /** The maps by relation id whose entries are dropped with their relation. */
  static final List<CatalogMap<Long, ?>> RELATION_ATTRIBUTES =
      List.of(
          FIXED_OIDS,
          RECOVERED_TABLES,
          SUBSCRIBED_TABLES,
          RELATION_PRIVILEGES,
          EXCLUSIVE_WRITERS,
          COMMENTS,
          SEQUENCE_RESETS);

  private final EntryFactory<K, V> entryFactory;

  private interface EntryFactory<K, V> {
    CatalogEntry createEntry(K key, @Nullable V value);
  }

  private CatalogMap(Class<? extends CatalogEntry> entryType, EntryFactory<K, V> entryFactory) {
    this.entryFactory = entryFactory;
    MAPS_BY_ENTRY_TYPE.put(entryType, this);
  }

  static Collection<CatalogMap<?, ?>> listAll() {
    return MAPS_BY_ENTRY_TYPE.values();
  }

  static CatalogMap<?, ?> of(CatalogEntry entry) {
    return requireNonNull(MAPS_BY_ENTRY_TYPE.get(entry.getClass()));
  }

  /** A null {@code value} stands for the absence of {@code key}. */
  public CatalogEntry createEntry(K key, @Nullable V value) {
    return entryFactory.createEntry(key, value);
  }

  @SuppressWarnings("unchecked") // The entry is one of this map.
  K getKey(CatalogEntry entry) {
    return (K) entry.key();
  }

  @SuppressWarnings("unchecked") // The entry is one of this map.
  @Nullable V getValue(CatalogEntry entry) {
    return (V) entry.value();
  }
}
