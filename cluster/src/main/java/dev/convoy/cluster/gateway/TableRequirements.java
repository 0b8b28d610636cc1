package dev.convoy.cluster.gateway;

import com.google.common.collect.Maps;
import dev.convoy.cluster.gateway.TableOrigins.Removal;
import dev.convoy.cluster.metadata.CommitRequest.RequiredTable;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The committed tables that a transaction has written, or whose rows it has copied into another
 * table. Of a write and the replacement of its table by a copy, the second commit must fail.
 */
final class TableRequirements {
  private final Map<Long, RequiredTable> writtenTables = new ConcurrentHashMap<>();
  private final Map<Long, RequiredTable> copiedTables = new ConcurrentHashMap<>();

  /** The snapshot of each table's first update, by id. */
  private final Map<Long, Long> updateVersions = new ConcurrentHashMap<>();

  /** The tables that lost a column after an update or a copy, by id. */
  private final Map<Long, RequiredTable> columnSources = new ConcurrentHashMap<>();

  /** The entries of {@link #readTables} whose table lost a column after the read. */
  private final Map<Long, RequiredTable> droppedColumnReads = new ConcurrentHashMap<>();

  /** Each table as the client first read it, by id. No rollback undoes a read. */
  private final Map<Long, RequiredTable> readTables;

  /** The keys of {@link #readTables} whose table had no rows at that read. */
  private final Set<Long> emptyReadIds;

  /** The keys of {@link #readTables} that precede an insert into another table. */
  private final Set<Long> copiedReadIds = ConcurrentHashMap.newKeySet();

  /** The {@linkplain TableOrigins#getRowOriginId origins} of the targets of all inserts. */
  private final Set<Long> targetIds = ConcurrentHashMap.newKeySet();

  private final TableOrigins origins;

  TableRequirements(TableOrigins origins) {
    this(origins, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
  }

  private TableRequirements(
      TableOrigins origins, Map<Long, RequiredTable> readTables, Set<Long> emptyReadIds) {
    this.origins = origins;
    this.readTables = readTables;
    this.emptyReadIds = emptyReadIds;
  }

  void recordRead(TableDescriptor relation, MetadataSnapshot view) {
    TableDescriptor table = getBaseTable(relation, view.catalog().schema());
    origins.recordSource(table, view.catalog().schema());
    if (readTables.putIfAbsent(table.tableId(), RequiredTable.of(table, view.version())) == null
        && view.isTableEmpty(table.tableId())) {
      emptyReadIds.add(table.tableId());
    }
  }

  void recordInsert(long tableId) {
    long targetId = origins.getRowOriginId(tableId);
    targetIds.add(targetId);
    copiedReadIds.addAll(Maps.filterKeys(readTables, sourceId -> sourceId != targetId).keySet());
  }

  void recordWrite(TableDescriptor table, long snapshotVersion) {
    writtenTables.putIfAbsent(table.tableId(), RequiredTable.ofWrite(table, snapshotVersion));
  }

  void recordCopy(TableDescriptor relation, MetadataSnapshot view) {
    TableDescriptor table = getBaseTable(relation, view.catalog().schema());
    origins.recordSource(table, view.catalog().schema());
    copiedTables.putIfAbsent(table.tableId(), RequiredTable.of(table, view.version()));
  }

  void recordUpdate(long tableId, long snapshotVersion) {
    long originId = origins.getRowOriginId(tableId);
    updateVersions.putIfAbsent(originId, snapshotVersion);
    // The client may be writing back the values of the dropped column.
    RequiredTable read = droppedColumnReads.get(originId);
    if (read != null) {
      columnSources.putIfAbsent(originId, read);
    }
  }

  void recordColumnDrop(TableDescriptor table) {
    RequiredTable read = readTables.get(table.tableId());
    if (read != null) {
      droppedColumnReads.put(table.tableId(), read);
    }
    Long updateVersion = updateVersions.get(table.tableId());
    // The values of an update, or of an insert into another table, may have passed through the
    // client.
    Stream<RequiredTable> updateSources =
        updateVersion == null
            ? Stream.ofNullable(copiedReadIds.contains(table.tableId()) ? read : null)
            : Stream.concat(
                Stream.of(RequiredTable.of(table, updateVersion)), Stream.ofNullable(read));
    Stream.concat(updateSources, Stream.ofNullable(copiedTables.get(table.tableId())))
        .mapToLong(RequiredTable::maxVersion)
        .min()
        .ifPresent(version -> columnSources.put(table.tableId(), RequiredTable.of(table, version)));
  }

  /** Returns the indexed table if {@code relation} is the storage of an index. */
  private static TableDescriptor getBaseTable(TableDescriptor relation, CatalogContents schema) {
    return schema
        .findIndex(relation.tableId())
        .flatMap(index -> schema.findTable(index.descriptor().tableId()))
        .orElse(relation);
  }

  /** Throws 40001 if {@code committedSchema} has dropped or replaced a written table. */
  void checkWrittenTables(CatalogContents committedSchema) {
    for (RequiredTable table : writtenTables.values()) {
      if (isDroppedOrReplaced(table, committedSchema)) {
        throw CatalogContents.createConcurrentChangeFailure(table.name().name());
      }
    }
  }

  /** {@code changedSchema} includes the transaction's own changes. */
  List<RequiredTable> listRequirements(
      CatalogContents committedSchema, CatalogContents changedSchema) {
    Stream<RequiredTable> unconditional =
        Stream.concat(writtenTables.values().stream(), columnSources.values().stream());
    if (changedSchema.equals(committedSchema) || (copiedTables.isEmpty() && readTables.isEmpty())) {
      return unconditional.toList();
    }
    List<Removal> removals =
        origins.listRemovals(
            Stream.concat(copiedTables.values().stream(), readTables.values().stream()).toList(),
            committedSchema,
            changedSchema);
    List<RequiredTable> sources =
        Stream.concat(
                copiedTables.values().stream()
                    .flatMap(source -> requireSource(source, committedSchema, removals, _ -> true)),
                readTables.values().stream()
                    .flatMap(
                        source ->
                            requireSource(
                                source,
                                committedSchema,
                                removals,
                                removal -> isClientCopy(source, removal))))
            .distinct()
            .toList();
    sources.stream()
        .flatMap(source -> committedSchema.findTable(source.tableId()).stream())
        .forEach(origins::checkColumns);
    return Stream.concat(unconditional, sources.stream()).distinct().toList();
  }

  /** Returns whether the client's read of {@code source} counts as a copy for {@code removal}. */
  private boolean isClientCopy(RequiredTable source, Removal removal) {
    if (emptyReadIds.contains(source.tableId())) {
      return true;
    }
    boolean hasLaterInsert = copiedReadIds.contains(source.tableId());
    if (removal.deletesRows()) {
      // A client copies an empty result without any statement.
      return hasLaterInsert || removal.reassignsName();
    }
    Long replacementId = removal.replacementId();
    return hasLaterInsert && (replacementId == null || targetIds.contains(replacementId));
  }

  /**
   * Returns the requirements that the removed tables which may hold the rows of {@code source} are
   * unchanged since the read. Once another transaction has dropped or replaced {@code source}, any
   * table may hold them, except an initial one if a table still has the name of {@code source}.
   */
  private Stream<RequiredTable> requireSource(
      RequiredTable source,
      CatalogContents committedSchema,
      List<Removal> removals,
      Predicate<Removal> isCopy) {
    boolean isDisplaced = isDroppedOrReplaced(source, committedSchema);
    boolean hasSuccessor = committedSchema.findTable(source.name()).isPresent();
    return removals.stream()
        .filter(
            removal ->
                removal.tableId() == source.tableId()
                    || (isDisplaced && !(hasSuccessor && origins.isInitialTable(removal))))
        .filter(isCopy)
        .map(
            removal ->
                // If source has lost its name, it fails the commit: TRUNCATE sets no row version.
                removal.name().equals(source.name())
                    ? source
                    : new RequiredTable(
                        removal.tableId(), removal.name(), source.maxVersion(), null));
  }

  /** Returns the number of entries that {@link #createCopy} copies. */
  int countEntries() {
    return writtenTables.size()
        + copiedTables.size()
        + copiedReadIds.size()
        + targetIds.size()
        + updateVersions.size()
        + droppedColumnReads.size()
        + columnSources.size();
  }

  TableRequirements createCopy() {
    TableRequirements copy = new TableRequirements(origins, readTables, emptyReadIds);
    copy.copiedReadIds.addAll(copiedReadIds);
    copy.targetIds.addAll(targetIds);
    copy.writtenTables.putAll(writtenTables);
    copy.copiedTables.putAll(copiedTables);
    copy.updateVersions.putAll(updateVersions);
    copy.droppedColumnReads.putAll(droppedColumnReads);
    copy.columnSources.putAll(columnSources);
    return copy;
  }

  private static boolean isDroppedOrReplaced(RequiredTable table, CatalogContents schema) {
    return schema.findTable(table.tableId()).isEmpty() || table.isReplacedIn(schema);
  }
}
