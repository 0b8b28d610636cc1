package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the source's schema changes, which its stream omits. The catalog does not tell at which
 * LSN a change has committed. So once it differs, nothing commits until the stream has passed that
 * read, and the next read is the same. Any change whose effect on the rows is uncertain raises
 * {@link CopyRequiredException}. If a reverted change may leave no difference, commits are also
 * restricted to a {@link CommitPoint}.
 */
final class SchemaTracker {
  /** How many reads of the catalog may differ from their predecessors between two commits. */
  private static final int MAX_CHANGE_COUNT = 20;

  /** How many commit points may be invalid between two commits. */
  private static final int MAX_INVALID_POINT_COUNT = 20;

  /** The source changes so often that only a snapshot gives its definitions with an LSN. */
  static final class SnapshotRequiredException extends RuntimeException {}

  private final SubscriberSession session;
  private final TableDefinitions definitions;
  private final SourceCatalog catalog;
  private final Runnable alterListener;

  /** Null if {@link #catalog} reads a snapshot, at whose LSN the stream ends. */
  private final @Nullable CommitVisibility visibility;

  /** The copied tables by relation id. */
  private final Map<Long, SubscribedTable> tables;

  /** The published tables in the last read of the catalog, by OID. */
  private Map<Long, PublishedTable> observedTables;

  private String fingerprint = "";
  private boolean isObservationApplied;

  /** The catalog was last read after the source had flushed this LSN. */
  private long observedLsn;

  /** {@link #observedTables} may have changes that committed at any LSN below this one. */
  private long minCommitLsn;

  /** Where the next commit must be, if {@link #needsCommitPoint}. */
  private @Nullable CommitPoint commitPoint;

  private int changeCount;
  private int invalidPointCount;
  private boolean hasAlteredTable;

  /** The heaps that were created before the last commit. */
  private Set<Long> committedHeapOids;

  /** The enum labels that were added before the last commit. */
  private Set<Long> committedLabelOids;

  /** {@code alterListener} runs before the columns of a table change. */
  SchemaTracker(
      TableDefinitions definitions,
      SourceCatalog catalog,
      @Nullable CommitVisibility visibility,
      Map<Long, SubscribedTable> tables,
      Runnable alterListener) {
    this.definitions = definitions;
    this.catalog = catalog;
    this.visibility = visibility;
    this.tables = new HashMap<>(tables);
    this.alterListener = alterListener;
    session = definitions.session();
    committedHeapOids = listHeapOids();
    committedLabelOids = listLabelOids();
    observedTables =
        visibility == null
            ? TemporaryNames.addVersions(catalog.readTables(), listSources(), catalog.connection())
            : Maps.uniqueIndex(listSources(), PublishedTable::oid);
    refreshObservation();
    requireCompatibleDefinitions();
  }

  private List<PublishedTable> listSources() {
    return tables.values().stream().map(SubscribedTable::source).toList();
  }

  private Set<Long> listHeapOids() {
    return listSources().stream()
        .flatMap(table -> table.heaps().stream())
        .map(PublishedTable.Heap::oid)
        .collect(Collectors.toSet());
  }

  private Set<Long> listLabelOids() {
    return listSources().stream()
        .flatMap(table -> table.attributes().stream())
        .map(PublishedTable.Attribute::enumDefinition)
        .filter(Objects::nonNull)
        .flatMap(definition -> definition.labelOids().stream())
        .collect(Collectors.toSet());
  }

  /** A new label may have been streamed under another name, which the local enum must refuse. */
  private void requireUnambiguousLabels(long relationId) {
    for (PublishedTable.Attribute attribute : getSource(relationId).attributes()) {
      PublishedTable.EnumDefinition definition = attribute.enumDefinition();
      if (definition != null
          && !committedLabelOids.containsAll(definition.labelOids())
          && definitions.hasOtherLabels(relationId, attribute)) {
        throw requestCopy(
            relationId, "a new label of its column " + attribute.name() + " may have been renamed");
      }
    }
  }

  void beginTransaction(SourceMessage.Begin transaction) {
    if (visibility != null) {
      visibility.addTransaction(transaction.transactionId());
    }
    if (commitPoint != null
        && commitPoint.mayHaveInvisibleDdl().test(transaction.transactionId())) {
      commitPoint = null;
      invalidPointCount++;
    }
  }

  /** Returns the LSN at which the caller must call {@link #checkDefinitions} at the latest. */
  long getNextCheckLsn() {
    return commitPoint == null ? Long.MAX_VALUE : commitPoint.lsn();
  }

  /** Returns whether a change can leave no trace in the catalog once it has been reverted. */
  private boolean needsCommitPoint() {
    return tables.keySet().stream()
        .map(this::getObservedDefinition)
        .anyMatch(
            table ->
                !requireNonNull(table.versions()).detachVersion().isEmpty()
                    || table.attributes().stream().anyMatch(StreamedNames::isPrintedBy));
  }

  private boolean hasReachedCommitPoint(long lsn) {
    if (visibility == null || !needsCommitPoint()) {
      return true;
    }
    if (commitPoint == null) {
      visibility.requireVisibleDefinitions();
      if (invalidPointCount >= MAX_INVALID_POINT_COUNT) {
        throw new SnapshotRequiredException();
      }
      CommitPoint point =
          CommitPoint.tryBeginSnapshot(catalog.connection())
              .orElseThrow(SnapshotRequiredException::new);
      String newFingerprint = readFingerprint();
      Map<Long, PublishedTable> newTables =
          newFingerprint.equals(fingerprint) ? null : catalog.readTables();
      point.endSnapshot(catalog.connection());
      observedLsn = point.lsn();
      commitPoint = point;
      if (newTables != null) {
        replaceObservation(newFingerprint, newTables);
      }
    }
    return lsn >= getNextCheckLsn();
  }

  private void refreshObservation() {
    if (visibility == null) {
      return;
    }
    visibility.requireVisibleDefinitions();
    observedLsn = catalog.connection().readFlushedLsn();
    String newFingerprint = readFingerprint();
    if (!newFingerprint.equals(fingerprint)) {
      replaceObservation(newFingerprint, catalog.readCurrentTables());
    }
  }

  private String readFingerprint() {
    return catalog.readFingerprint(listSources())
        + TemporaryNames.readFingerprint(listSources(), catalog.connection());
  }

  private void replaceObservation(String newFingerprint, Map<Long, PublishedTable> newTables) {
    Map<Long, PublishedTable> previous = observedTables;
    fingerprint = newFingerprint;
    observedTables = TemporaryNames.addVersions(newTables, listSources(), catalog.connection());
    isObservationApplied = false;
    requireCompatibleDefinitions();
    if (!listSources().stream()
        .map(source -> requireNonNull(previous.get(source.oid())))
        .allMatch(
            old -> new TableChanges(old, getPublishedTable(observedTables, old)).isUnchanged())) {
      if (++changeCount > MAX_CHANGE_COUNT) {
        throw new SnapshotRequiredException();
      }
      minCommitLsn = catalog.connection().requestLogFlush();
      commitPoint = null;
    }
  }

  /** Requests one copy of all tables that need it. */
  private void requireCompatibleDefinitions() {
    Map<Long, String> reasons = new TreeMap<>();
    tables.forEach(
        (relationId, table) ->
            new TableChanges(table.source(), getObservedDefinition(relationId))
                .findCopyReason(attribute -> definitions.isStoredAsText(relationId, attribute))
                .ifPresent(reason -> reasons.put(relationId, describeCopy(relationId, reason))));
    if (!reasons.isEmpty()) {
      throw new CopyRequiredException(reasons.keySet(), String.join("; ", reasons.values()));
    }
  }

  /**
   * Call between transactions. Gives the tables their definitions at {@code lsn}, or returns false
   * if those are unknown. The caller then commits at that LSN, or reads more of the stream.
   */
  boolean checkDefinitions(long lsn) {
    if (lsn < minCommitLsn || !hasReachedCommitPoint(lsn)) {
      return false;
    }
    commitPoint = null;
    invalidPointCount = 0;
    refreshObservation();
    if (lsn < minCommitLsn) {
      return false;
    }
    if (!isObservationApplied) {
      List.copyOf(tables.keySet()).forEach(this::adoptDefinition);
      tables.keySet().forEach(this::requireUnambiguousLabels);
      committedHeapOids = listHeapOids();
      committedLabelOids = listLabelOids();
      isObservationApplied = true;
      changeCount = 0;
    }
    return true;
  }

  /**
   * Gives the local table the columns of {@code relation}, and returns its id; nothing if it is not
   * followed.
   */
  Optional<Long> resolveRelation(SourceMessage.Relation relation, SourceMessage.Begin transaction) {
    if (findRelationId(relation.oid()).isEmpty()) {
      Set<Long> partitionedIds =
          Maps.filterValues(
                  tables, table -> table.source().findHeap(table.source().oid()).isEmpty())
              .keySet();
      if (partitionedIds.isEmpty()) {
        return Optional.empty();
      }
      refreshObservation();
      if (findRelationId(relation.oid()).isEmpty()
          && catalog.mayHaveBeenDetached(relation.oid(), transaction.transactionId())) {
        throw new CopyRequiredException(
            partitionedIds, "a changed table may have been a partition");
      }
    } else if (transaction.commitLsn() >= observedLsn) {
      refreshObservation();
    }
    Optional<Long> result = findRelationId(relation.oid());
    result.ifPresent(
        relationId -> {
          PublishedTable current = getObservedDefinition(relationId);
          // Such a TRUNCATE is neither sent nor given a new file.
          if (current.isPublishedViaRoot()
              && relation.oid() != current.oid()
              && !committedHeapOids.contains(relation.oid())
              && catalog.mayHaveBeenCreated(relation.oid(), transaction.transactionId())) {
            throw requestCopy(
                relationId,
                "a partition may have been truncated in the transaction that created it");
          }
          if (hasFields(current, relation)) {
            adoptDefinition(relationId);
          } else if (!hasFields(getSource(relationId), relation)) {
            throw requestCopy(relationId, "its columns have changed several times");
          }
        });
    return result;
  }

  private Optional<Long> findRelationId(long oid) {
    return tables.keySet().stream()
        .filter(
            relationId -> {
              PublishedTable source = getSource(relationId);
              return source.oid() == oid
                  || source.findHeap(oid).isPresent()
                  || observedTables.getOrDefault(source.oid(), source).findHeap(oid).isPresent();
            })
        .findFirst();
  }

  /** The stream announces no new label of an enum, so call this before values are parsed. */
  void addEnumLabels() {
    if (tables.values().stream()
        .flatMap(table -> table.source().attributes().stream())
        .allMatch(attribute -> attribute.enumDefinition() == null)) {
      return;
    }
    refreshObservation();
    tables
        .keySet()
        .forEach(
            relationId ->
                definitions.updateEnums(
                    relationId, getSource(relationId), getObservedDefinition(relationId)));
  }

  /** Returns whether a name or a column has changed since the last call. */
  boolean removeAlterationFlag() {
    boolean result = hasAlteredTable;
    hasAlteredTable = false;
    return result;
  }

  /** Returns the published tables that are not followed. */
  List<String> listIgnoredTables() {
    Set<Long> followedOids =
        tables.values().stream().map(table -> table.source().oid()).collect(Collectors.toSet());
    return observedTables.values().stream()
        .filter(table -> !followedOids.contains(table.oid()))
        .map(PublishedTable::getLabel)
        .toList();
  }

  PublishedTable getSource(long relationId) {
    return requireNonNull(tables.get(relationId)).source();
  }

  /** Requests a copy unless both OIDs belong to the same followed table, or to none. */
  void requireSameTable(long rootOid, long partitionOid) {
    Optional<Long> rootId = findRelationId(rootOid);
    Optional<Long> partitionId = findRelationId(partitionOid);
    if (!rootId.equals(partitionId)) {
      throw new CopyRequiredException(
          Stream.concat(rootId.stream(), partitionId.stream()).collect(Collectors.toSet()),
          "a table was temporarily a partition");
    }
  }

  /** Requests a copy unless truncating {@code oids} empties the table. */
  void requireWholeTable(long relationId, List<Long> oids) {
    if (!oids.contains(getSource(relationId).oid())
        && !getObservedDefinition(relationId).heaps().stream()
            .allMatch(heap -> oids.contains(heap.oid()))) {
      throw requestCopy(relationId, "some of its partitions were truncated");
    }
  }

  private static boolean hasFields(PublishedTable table, SourceMessage.Relation relation) {
    // Only the order shows that two columns have exchanged names. A partition has its own order.
    return relation.oid() == table.oid()
        ? getFields(table).equals(relation.fields())
        : Set.copyOf(getFields(table)).equals(Set.copyOf(relation.fields()));
  }

  private static List<SourceMessage.Field> getFields(PublishedTable table) {
    return table.attributes().stream()
        .map(
            attribute ->
                new SourceMessage.Field(
                    attribute.name(), attribute.typeOid(), attribute.typeModifier()))
        .toList();
  }

  private void adoptDefinition(long relationId) {
    PublishedTable previous = getSource(relationId);
    PublishedTable current = getObservedDefinition(relationId);
    // An enum that was renamed for buffered rows may have its stored name again.
    definitions.updateEnums(relationId, previous, current);
    if (current.equals(previous)) {
      return;
    }
    if (!current.attributes().equals(previous.attributes())) {
      Map<String, String> initialValues = new HashMap<>();
      for (PublishedTable.Attribute attribute : current.attributes()) {
        if (previous.findAttribute(attribute.number()).isEmpty()) {
          List<Optional<String>> values = catalog.readMissingValues(current, attribute.name());
          if (values.size() != current.heaps().size() || values.stream().distinct().count() > 1) {
            throw requestCopy(
                relationId, "the older rows differ in the new column " + attribute.name());
          }
          values.forEach(
              value -> value.ifPresent(text -> initialValues.put(attribute.name(), text)));
        }
      }
      alterListener.run();
      definitions.alterTable(relationId, previous, current, initialValues);
    }
    hasAlteredTable |=
        !current.attributes().equals(previous.attributes())
            || !current.getLabel().equals(previous.getLabel());
    definitions.renameTable(relationId, previous, current);
    SubscribedTable table =
        new SubscribedTable(
            requireNonNull(tables.get(relationId)).subscriptionName(), current, false);
    tables.put(relationId, table);
    session.putSubscribedTable(relationId, table);
  }

  private PublishedTable getObservedDefinition(long relationId) {
    return getPublishedTable(observedTables, getSource(relationId));
  }

  static PublishedTable getPublishedTable(
      Map<Long, PublishedTable> published, PublishedTable previous) {
    PublishedTable current = published.get(previous.oid());
    if (current == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source table "
              + previous.getLabel()
              + " was dropped or removed from the publication; to continue, run ALTER SUBSCRIPTION"
              + " ... REFRESH PUBLICATION");
    }
    if (!current.heaps().stream().allMatch(PublishedTable.Heap::isLogged)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "source table "
              + current.getLabel()
              + " has an unlogged or foreign partition, whose changes are not published; detach it"
              + " or run ALTER TABLE ... SET LOGGED, and then ALTER SUBSCRIPTION ... ENABLE");
    }
    findUnsupportedDefinition(current)
        .ifPresent(
            message -> {
              throw new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  message + ", and then run ALTER SUBSCRIPTION ... REFRESH PUBLICATION");
            });
    return current;
  }

  /** Returns why no local table can have the published rows of {@code table}, and the remedy. */
  static Optional<String> findUnsupportedDefinition(PublishedTable table) {
    PublishedTable.Versions versions = requireNonNull(table.versions());
    if (versions.hasChildren()) {
      return Optional.of(
          "source table "
              + table.getLabel()
              + " has children by INHERITS, whose rows its local table would lack; remove it from the"
              + " publication, or detach them with ALTER TABLE ... NO INHERIT");
    }
    if (versions.contentVersion().startsWith(SourceCatalog.COLUMN_CONFLICT_PREFIX)) {
      return Optional.of(
          "source table "
              + table.getLabel()
              + " has different columns in its partitions or publications; give them all the same"
              + " column list, or publish it with publish_via_partition_root");
    }
    return Optional.empty();
  }

  CopyRequiredException requestCopy(long relationId, String reason) {
    return new CopyRequiredException(Set.of(relationId), describeCopy(relationId, reason));
  }

  private String describeCopy(long relationId, String reason) {
    return "table " + getSource(relationId).getLabel() + ": " + reason;
  }
}
