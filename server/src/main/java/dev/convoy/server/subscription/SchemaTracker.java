package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows the source's schema changes, which its stream omits. The source's catalog is ahead of the
 * stream, so a change of columns is applied once the stream shows it or has passed it. Any change
 * whose effect on the rows is uncertain raises {@link CopyRequiredException}.
 */
final class SchemaTracker {
  /** How long commits wait for the stream to pass a change of columns that no row follows. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(1);

  private final SubscriberSession session;
  private final TableDefinitions definitions;
  private final SourceCatalog catalog;
  private final Runnable alterListener;

  /** The copied tables by relation id. */
  private final Map<Long, SubscribedTable> tables;

  private Observation observation;
  private boolean isObservationApplied;

  /** The observation has the changes below this LSN. */
  private long observedLsn;

  /** The source's log ended at {@code endLsn} after {@code tables} were read. */
  private record Observation(
      String fingerprint, Map<Long, PublishedTable> tables, long endLsn, Stopwatch age) {}

  /** {@code alterListener} runs before the columns of a table change. */
  SchemaTracker(
      TableDefinitions definitions,
      SourceCatalog catalog,
      Map<Long, SubscribedTable> tables,
      Runnable alterListener) {
    this.definitions = definitions;
    this.catalog = catalog;
    this.tables = new HashMap<>(tables);
    this.alterListener = alterListener;
    session = definitions.session();
    observation = readObservation(readFingerprint());
  }

  private String readFingerprint() {
    return catalog.readFingerprint(tables.values().stream().map(SubscribedTable::source).toList());
  }

  private Observation readObservation(String fingerprint) {
    return new Observation(
        fingerprint,
        catalog.readCurrentTables(),
        catalog.connection().readFlushedLsn(),
        Stopwatch.createStarted());
  }

  private void refreshObservation() {
    observedLsn = catalog.connection().readFlushedLsn();
    String fingerprint = readFingerprint();
    if (!fingerprint.equals(observation.fingerprint())) {
      observation = readObservation(fingerprint);
      isObservationApplied = false;
    }
  }

  /**
   * Call between transactions, before a commit at {@code lsn}. Returns false if that should wait
   * for more of the stream.
   */
  boolean checkDefinitions(long lsn) {
    refreshObservation();
    if (!isObservationApplied) {
      isObservationApplied = lsn >= observation.endLsn();
      List.copyOf(tables.keySet())
          .forEach(isObservationApplied ? this::adoptDefinition : this::getCompatibleDefinition);
    }
    return isObservationApplied || observation.age().elapsed().compareTo(MAX_COMMIT_DELAY) > 0;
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
          PublishedTable current = getCompatibleDefinition(relationId);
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
                  || observation
                      .tables()
                      .getOrDefault(source.oid(), source)
                      .findHeap(oid)
                      .isPresent();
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
                    relationId, getSource(relationId), getCompatibleDefinition(relationId)));
  }

  /** Returns the published tables that are not followed. */
  List<String> listIgnoredTables() {
    Set<Long> followedOids =
        tables.values().stream().map(table -> table.source().oid()).collect(Collectors.toSet());
    return observation.tables().values().stream()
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
        && !getCompatibleDefinition(relationId).heaps().stream()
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
    PublishedTable current = getCompatibleDefinition(relationId);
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
    definitions.renameTable(relationId, previous, current);
    SubscribedTable table =
        new SubscribedTable(
            requireNonNull(tables.get(relationId)).subscriptionName(), current, false);
    tables.put(relationId, table);
    session.changeCatalog(
        transaction -> transaction.putEntry(CatalogMap.SUBSCRIBED_TABLES, relationId, table));
  }

  /**
   * Returns the observed definition, provided that the stream has all changes of rows that lead to
   * it.
   */
  private PublishedTable getCompatibleDefinition(long relationId) {
    PublishedTable previous = getSource(relationId);
    PublishedTable current = getPublishedTable(observation.tables(), previous);
    findCopyReason(relationId, previous, current)
        .ifPresent(
            reason -> {
              throw requestCopy(relationId, reason);
            });
    return current;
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
    return current;
  }

  private Optional<String> findCopyReason(
      long relationId, PublishedTable previous, PublishedTable current) {
    if (!previous.membership().equals(current.membership())) {
      return Optional.of("its publication has changed");
    }
    if (!previous.keyNumbers().equals(current.keyNumbers())) {
      return Optional.of("its key has changed");
    }
    MapDifference<Long, PublishedTable.Heap> heaps =
        Maps.difference(
            Maps.uniqueIndex(previous.heaps(), PublishedTable.Heap::oid),
            Maps.uniqueIndex(current.heaps(), PublishedTable.Heap::oid));
    if (!heaps.entriesOnlyOnLeft().isEmpty()
        || heaps.entriesOnlyOnRight().values().stream().anyMatch(PublishedTable.Heap::isAttached)) {
      return Optional.of("a partition was attached, detached or dropped");
    }
    // The first file of a relation is named after its OID.
    if (heaps.entriesOnlyOnRight().values().stream()
        .anyMatch(heap -> heap.fileNode() != heap.oid())) {
      return Optional.of("a new partition was rewritten");
    }
    boolean isRewritten = false;
    for (var difference : heaps.entriesDiffering().values()) {
      PublishedTable.Heap oldHeap = requireNonNull(difference.leftValue());
      PublishedTable.Heap newHeap = requireNonNull(difference.rightValue());
      if (!oldHeap.attachment().equals(newHeap.attachment())) {
        return Optional.of("a partition was detached and attached again");
      }
      if (oldHeap.fileNode() != newHeap.fileNode()) {
        if (oldHeap.persistenceVersion() != newHeap.persistenceVersion()) {
          return Optional.of("it was rewritten, and may have been unlogged");
        }
        isRewritten = true;
      }
    }
    if (isRewritten && current.isPublishedViaRoot()) {
      return Optional.of("a partition may have been truncated");
    }
    return new ColumnChanges(previous, current)
        .findCopyReason(
            isRewritten, attribute -> definitions.isStoredAsText(relationId, attribute));
  }

  CopyRequiredException requestCopy(long relationId, String reason) {
    return new CopyRequiredException(
        Set.of(relationId), "table " + getSource(relationId).getLabel() + ": " + reason);
  }
}
