package dev.convoy.server.subscription;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.types.HeapShare;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the messages of a stream, and writes their changes in the session's transaction. It
 * commits nothing.
 */
final class ChangeApplier {
  /** A larger source transaction is written in several statements. */
  private static final long MAX_BUFFERED_BYTES =
      Math.clamp(HeapShare.UNRESERVED.getBytes() / 4, 8 << 20, 256 << 20);

  private static final int ROW_OVERHEAD_BYTES = 160;
  private static final int VALUE_OVERHEAD_BYTES = 20;

  private final SubscriberSession session;
  private final TableDefinitions definitions;
  private final SchemaTracker schema;
  private final StreamedNames names;
  private final Map<Long, SourceMessage.Relation> relationsByOid = new HashMap<>();
  private final Map<Long, Optional<Layout>> layoutsByOid = new HashMap<>();
  private final Map<Long, PendingChanges> changesByRelationId = new TreeMap<>();

  /**
   * The tables to truncate before their buffered changes are written. Each TRUNCATE is a schema
   * change, which the transaction repeats whenever the catalog has changed.
   */
  private final Set<Long> truncatedRelationIds = new TreeSet<>();

  /** The replica identities of the described partitions, by the OIDs of root and partition. */
  private final Table<Long, Long, Set<String>> partitionIdentities = HashBasedTable.create();

  private long bufferedBytes;

  /** The OID of the last Relation message if no change has followed it, or 0. */
  private long describedOid;

  /**
   * @param fieldIndexes the index in a source tuple of each local column, or -1
   * @param nameTypesByField the types that print the names of objects, by index in a source tuple
   */
  private record Layout(
      Long relationId,
      int[] fieldIndexes,
      List<Integer> keyOrdinals,
      boolean isKeyWholeRow,
      boolean hasIdentity,
      BitSet notNullOrdinals,
      Map<Integer, String> nameTypesByField) {}

  ChangeApplier(
      TableDefinitions definitions,
      SourceCatalog catalog,
      @Nullable CommitVisibility visibility,
      Map<Long, SubscribedTable> tables) {
    this.definitions = definitions;
    session = definitions.session();
    names = new StreamedNames(catalog.connection(), definitions.subscription().source().slotName());
    schema =
        new SchemaTracker(
            definitions,
            catalog,
            visibility,
            tables,
            () -> {
              writeChanges();
              layoutsByOid.clear();
            });
  }

  SchemaTracker getSchema() {
    return schema;
  }

  void describeRelation(SourceMessage.Relation relation, SourceMessage.Begin transaction) {
    relationsByOid.put(relation.oid(), relation);
    layoutsByOid.remove(relation.oid());
    describedOid = relation.oid();
    // A partition is described even if its changes name its root.
    findLayout(relation.oid(), transaction)
        .map(layout -> schema.getSource(layout.relationId()))
        .filter(source -> source.isPublishedViaRoot() && source.oid() != relation.oid())
        .ifPresent(
            source -> {
              // A partition without an identity gets only inserts, unless that has only generated
              // columns.
              if (!relation.identityNames().isEmpty()
                  || source.attributes().size() < source.maxAttributeNumber()) {
                partitionIdentities.put(source.oid(), relation.oid(), relation.identityNames());
              }
              layoutsByOid.remove(source.oid());
            });
  }

  void addChange(SourceMessage.RowChange change, int byteCount, SourceMessage.Begin transaction) {
    Layout layout = startChange(change.oid(), transaction).orElse(null);
    if (layout == null) {
      return;
    }
    if (change.oldRow() != null && !layout.hasIdentity()) {
      throw createAmbiguityFailure(layout.relationId());
    }
    PendingChanges changes = changesByRelationId.get(layout.relationId());
    if (changes != null && !changes.getKeyOrdinals().equals(layout.keyOrdinals())) {
      writeChanges();
    }
    addNames(layout, change.oldRow());
    addNames(layout, change.newRow());
    Tuple newRow =
        change.newRow() == null ? null : change.newRow().selectValues(layout.fieldIndexes());
    if (newRow != null) {
      if (change.oldRow() == null && !newRow.isComplete()) {
        throw schema.requestCopy(
            layout.relationId(), "a row has entered its row filter without its TOAST values");
      }
      allowNulls(layout, newRow);
    }
    changesByRelationId
        .computeIfAbsent(
            layout.relationId(),
            _ ->
                new PendingChanges(
                    layout.keyOrdinals(),
                    layout.isKeyWholeRow(),
                    () -> createAmbiguityFailure(layout.relationId())))
        .addChange(
            change.oldRow() == null ? null : change.oldRow().selectValues(layout.fieldIndexes()),
            newRow);
    bufferedBytes +=
        byteCount + ROW_OVERHEAD_BYTES + (long) VALUE_OVERHEAD_BYTES * layout.fieldIndexes().length;
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      writeChanges();
    }
  }

  /** Raises 54000, unless the subscription ignores the changes of the table. */
  void refuseChange(
      SourceMessage.OversizedChange change, int byteCount, SourceMessage.Begin transaction) {
    Optional<Layout> layout = startChange(change.oid(), transaction);
    if (layout.isPresent()) {
      throw OversizedRows.createFailure(
          definitions.getTable(layout.get().relationId()).name(), byteCount);
    }
  }

  private Optional<Layout> startChange(long oid, SourceMessage.Begin transaction) {
    if (describedOid != 0) {
      schema.requireSameTable(oid, describedOid);
      describedOid = 0;
    }
    return findLayout(oid, transaction);
  }

  private void addNames(Layout layout, @Nullable Tuple row) {
    for (Map.Entry<Integer, String> field : layout.nameTypesByField().entrySet()) {
      String value = row == null ? null : row.getText(field.getKey());
      if (value != null) {
        names.addValue(layout.relationId(), field.getValue(), value);
      }
    }
  }

  private CopyRequiredException createAmbiguityFailure(long relationId) {
    return schema.requestCopy(
        relationId,
        "the replica identity of an update or delete matches several rows; to avoid such copies, set REPLICA IDENTITY FULL on the table and its partitions");
  }

  /** The source may have dropped NOT NULL, and set it again before its catalog was read. */
  private void allowNulls(Layout layout, Tuple row) {
    BitSet ordinals = layout.notNullOrdinals();
    for (int ordinal = ordinals.nextSetBit(0);
        ordinal >= 0;
        ordinal = ordinals.nextSetBit(ordinal + 1)) {
      if (row.isNull(ordinal)) {
        definitions.dropNotNull(
            layout.relationId(),
            definitions.getTable(layout.relationId()).columns().get(ordinal).name());
        ordinals.clear(ordinal);
      }
    }
  }

  void truncateTables(List<Long> oids, SourceMessage.Begin transaction) {
    describedOid = 0;
    for (long relationId :
        oids.stream()
            .flatMap(oid -> findLayout(oid, transaction).stream())
            .map(Layout::relationId)
            .distinct()
            .toList()) {
      schema.requireWholeTable(relationId, oids);
      changesByRelationId.remove(relationId);
      truncatedRelationIds.add(relationId);
    }
  }

  /** Returns whether the caller should commit at the end of the current source transaction. */
  boolean isHalfFull() {
    return bufferedBytes > MAX_BUFFERED_BYTES / 2;
  }

  void writeChanges() {
    truncatedRelationIds.forEach(definitions::truncateTable);
    truncatedRelationIds.clear();
    if (changesByRelationId.isEmpty()) {
      return;
    }
    Optional<Long> outdatedId = names.findOutdatedTable();
    if (outdatedId.isPresent()) {
      throw schema.requestCopy(
          outdatedId.get(), "a value names an object that may have been renamed or dropped");
    }
    schema.addEnumLabels();
    StatementContext context = session.startWrite(changesByRelationId.keySet());
    try (Snapshot snapshot = context.snapshot()) {
      ChangeWriter.writeTables(
          changesByRelationId.entrySet().stream()
              .map(
                  entry ->
                      new ChangeWriter(
                          context,
                          SubscriberSession.getTable(snapshot.getContents(), entry.getKey()),
                          entry.getValue()))
              .toList());
      context.transaction().flush();
    }
    changesByRelationId.clear();
    bufferedBytes = 0;
  }

  private Optional<Layout> findLayout(long oid, SourceMessage.Begin transaction) {
    Optional<Layout> layout = layoutsByOid.get(oid);
    if (layout == null) {
      SourceMessage.Relation relation = requireNonNull(relationsByOid.get(oid));
      layout =
          schema
              .resolveRelation(relation, transaction)
              .map(relationId -> createLayout(relationId, relation));
      layoutsByOid.put(oid, layout);
    }
    return layout;
  }

  private Layout createLayout(long relationId, SourceMessage.Relation relation) {
    TableDescriptor table = definitions.getTable(relationId);
    List<String> fieldNames = relation.fields().stream().map(SourceMessage.Field::name).toList();
    List<String> columnNames = table.columns().stream().map(ColumnDescriptor::name).toList();
    List<String> keyNames = schema.getSource(relationId).listKeyNames();
    Set<String> identityNames = getIdentityNames(relation);
    if (keyNames.isEmpty() || !identityNames.containsAll(keyNames)) {
      keyNames = identityNames.isEmpty() ? fieldNames : List.copyOf(identityNames);
    }
    Set<Integer> keyOrdinals = new TreeSet<>(Lists.transform(keyNames, columnNames::indexOf));
    BitSet notNullOrdinals = new BitSet();
    schema
        .getSource(relationId)
        .attributes()
        .forEach(
            attribute ->
                notNullOrdinals.set(
                    columnNames.indexOf(attribute.name()), !attribute.isNullable()));
    return new Layout(
        relationId,
        columnNames.stream().mapToInt(fieldNames::indexOf).toArray(),
        keyOrdinals.equals(Set.copyOf(table.primaryKey()))
            ? table.primaryKey()
            : List.copyOf(keyOrdinals),
        keyOrdinals.size() == fieldNames.size(),
        !identityNames.isEmpty(),
        notNullOrdinals,
        schema.getSource(relationId).attributes().stream()
            .filter(StreamedNames::isPrintedBy)
            .collect(
                Collectors.toMap(
                    attribute -> fieldNames.indexOf(attribute.name()),
                    PublishedTable.Attribute::typeName)));
  }

  /**
   * A change that names a root has the replica identity of its partition, which it does not name.
   */
  private Set<String> getIdentityNames(SourceMessage.Relation relation) {
    if (!partitionIdentities.containsRow(relation.oid())) {
      return relation.identityNames();
    }
    Set<String> names =
        new HashSet<>(Lists.transform(relation.fields(), SourceMessage.Field::name));
    partitionIdentities.row(relation.oid()).values().forEach(names::retainAll);
    return names;
  }
}
