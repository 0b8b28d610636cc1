package dev.convoy.server.subscription;

import com.google.common.collect.Lists;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.PublishedTable;
import dev.convoy.cluster.schema.PublishedTable.EnumDefinition;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a local enum for each enum of the source. The subscribed columns identify it; only a
 * new one is looked up by name. An enum that other tables use gets new labels, but no other change.
 */
final class EnumWriter {
  private final SubscriberSession session;
  private final Subscription subscription;

  /** Has the last written definition of each enum. */
  private final Map<EnumDefinition, Long> writtenTypeIds = new HashMap<>();

  /** The enums of all published columns in the snapshot of a copy; null without a snapshot. */
  private @Nullable List<EnumDefinition> snapshotDefinitions;

  /** A subscribed column stores the source's enum {@code source} as the local {@code typeId}. */
  private record Usage(EnumDefinition source, long typeId) {}

  EnumWriter(SubscriberSession session, Subscription subscription) {
    this.session = session;
    this.subscription = subscription;
  }

  /** {@code tables} are all published tables in the snapshot of a copy or a refresh. */
  void setSnapshotTables(Collection<PublishedTable> tables) {
    snapshotDefinitions = listDefinitions(tables);
  }

  /**
   * Follows the rename of each enum whose previous name an enum of {@code newTables} has taken.
   * Otherwise the lookup by name would store both in one local enum.
   */
  void releaseReusedNames(
      Collection<PublishedTable> newTables, Collection<PublishedTable> publishedTables) {
    List<CatalogContents.Name> newNames =
        listDefinitions(newTables).stream().map(EnumWriter::getName).toList();
    List<Usage> usages = listUsages();
    for (Usage usage : usages) {
      if (newNames.contains(getName(usage.source()))
          && !isShared(usage.typeId(), usage.source(), usages)) {
        listDefinitions(publishedTables).stream()
            .filter(usage.source()::isSameType)
            .findAny()
            .ifPresent(current -> renameEnum(usage.typeId(), usage.source(), current));
      }
    }
  }

  private static List<EnumDefinition> listDefinitions(Collection<PublishedTable> tables) {
    return tables.stream()
        .flatMap(table -> table.attributes().stream())
        .map(PublishedTable.Attribute::enumDefinition)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns the quoted name of a local enum with all labels of {@code definition}, in their order.
   * At the first call for it, each table must have the columns of its stored definition.
   */
  String writeEnum(EnumDefinition definition) {
    Long typeId = writtenTypeIds.get(definition);
    if (typeId == null || session.readCatalog().findRelation(typeId).isEmpty()) {
      typeId = prepareEnum(definition);
      // Waits for a client's open change of the labels.
      session.startWrite(List.of(typeId)).snapshot().close();
      addLabels(typeId, definition.labels());
      writtenTypeIds.keySet().removeIf(definition::isSameType);
      writtenTypeIds.put(definition, typeId);
    }
    return formatName(typeId);
  }

  /** Returns the last written definition of the same enum, which no table may have stored yet. */
  Optional<EnumDefinition> findWrittenDefinition(EnumDefinition definition) {
    return writtenTypeIds.keySet().stream().filter(definition::isSameType).findAny();
  }

  private long prepareEnum(EnumDefinition definition) {
    List<Usage> usages = listUsages();
    Optional<Usage> previous =
        usages.stream()
            .filter(usage -> usage.source().isSameType(definition))
            .max(Comparator.comparing(usage -> usage.source().equals(definition)));
    if (previous.isPresent()) {
      Usage usage = previous.get();
      boolean isShared = isShared(usage.typeId(), definition, usages);
      if (definition.hasRenamedLabel(usage.source())
          && !hasLabels(usage.typeId(), definition.labels())) {
        if (isShared) {
          return createEnum(definition, findUnusedName(definition));
        }
        renameLabels(usage.typeId(), usage.source(), definition);
      }
      if (!isShared) {
        renameEnum(
            usage.typeId(), findWrittenDefinition(definition).orElse(usage.source()), definition);
      }
      return usage.typeId();
    }
    if (!(session.readCatalog().findRelation(getName(definition)).orElse(null)
        instanceof EnumDescriptor existing)) {
      return createEnum(definition, definition.name());
    }
    long typeId = existing.relationId();
    boolean storesOtherEnum =
        snapshotDefinitions != null
            && usages.stream()
                .anyMatch(usage -> usage.typeId() == typeId && mayBePublished(usage.source()));
    if ((getLabels(typeId).equals(definition.labels()) && !storesOtherEnum)
        || usages.stream().noneMatch(usage -> usage.typeId() == typeId)) {
      return typeId;
    }
    // The source has replaced its enum by another of that name.
    if (isUsedElsewhere(typeId)) {
      return createEnum(definition, findUnusedName(definition));
    }
    // A view would prevent a new type of the columns, and new labels have the same effect.
    List<String> localLabels = getLabels(typeId);
    if (definition.labels().stream().filter(localLabels::contains).toList().equals(localLabels)
        && usages.stream()
            .noneMatch(usage -> usage.typeId() == typeId && mayBePublished(usage.source()))) {
      return typeId;
    }
    alterEnum(typeId, "RENAME TO " + SourceConnection.quoteName(findUnusedName(definition)));
    return createEnum(definition, definition.name());
  }

  private boolean isShared(long typeId, EnumDefinition definition, List<Usage> usages) {
    return isUsedElsewhere(typeId)
        || usages.stream()
            .anyMatch(other -> other.typeId() == typeId && !other.source().isSameType(definition));
  }

  private boolean mayBePublished(EnumDefinition definition) {
    return snapshotDefinitions == null
        || snapshotDefinitions.stream().anyMatch(definition::isSameType);
  }

  private List<Usage> listUsages() {
    CatalogContents contents = session.readCatalog();
    List<Usage> usages = new ArrayList<>();
    subscription
        .listTables(contents)
        .forEach(
            (relationId, table) -> {
              for (ColumnDescriptor column :
                  SubscriberSession.getTable(contents, relationId).columns()) {
                EnumType type = column.type().getScalarType().enumType();
                for (PublishedTable.Attribute attribute : table.source().attributes()) {
                  if (type != null
                      && attribute.enumDefinition() != null
                      && attribute.name().equals(column.name())) {
                    usages.add(new Usage(attribute.enumDefinition(), type.typeId()));
                  }
                }
              }
            });
    return usages;
  }

  /**
   * Returns whether a table outside the subscription has a column of the enum. A temporary table
   * does not count, or any reader could change the type of the subscribed columns.
   */
  private boolean isUsedElsewhere(long typeId) {
    CatalogContents contents = session.readCatalog();
    Set<Long> ownIds = subscription.listTables(contents).keySet();
    return contents.getMap(CatalogMap.RELATIONS).values().stream()
        .filter(relation -> !ownIds.contains(relation.relationId()))
        .flatMap(
            relation ->
                relation instanceof RelationDescriptor.Table table
                        && table.materialization() == null
                        && !TemporarySchema.isTemporary(table.schema())
                    ? table.descriptor().columns().stream()
                    : Stream.empty())
        .map(column -> column.type().getScalarType().enumType())
        .anyMatch(type -> type != null && type.typeId() == typeId);
  }

  private long createEnum(EnumDefinition definition, String name) {
    session.executeSql(
        "CREATE SCHEMA IF NOT EXISTS " + SourceConnection.quoteName(definition.schema()));
    session.executeSql(
        "CREATE TYPE %s AS ENUM (%s)"
            .formatted(
                TableDefinitions.formatName(definition.schema(), name),
                String.join(
                    ", ", Lists.transform(definition.labels(), SchemaFormatter::quoteLiteral))));
    return session
        .readCatalog()
        .findRelation(new CatalogContents.Name(definition.schema(), name))
        .orElseThrow()
        .relationId();
  }

  private String findUnusedName(EnumDefinition definition) {
    return TableDefinitions.findUnusedName(
        definition.name(), name -> isUsedName(definition.schema(), name));
  }

  private boolean isUsedName(String schema, String name) {
    return session.readCatalog().containsRelation(new CatalogContents.Name(schema, name));
  }

  /** Follows a rename, unless the local enum has a name of its own or the new name is in use. */
  private void renameEnum(long typeId, EnumDefinition previous, EnumDefinition current) {
    if (!CatalogContents.Name.of(getEnum(typeId)).equals(getName(previous))
        || isUsedName(current.schema(), current.name())) {
      return;
    }
    if (!previous.schema().equals(current.schema())) {
      String schema = SourceConnection.quoteName(current.schema());
      session.executeSql("CREATE SCHEMA IF NOT EXISTS " + schema);
      alterEnum(typeId, "RENAME TO " + TableDefinitions.TEMPORARY_PREFIX + typeId);
      alterEnum(typeId, "SET SCHEMA " + schema);
    }
    alterEnum(typeId, "RENAME TO " + SourceConnection.quoteName(current.name()));
  }

  private void addLabels(long typeId, List<String> labels) {
    List<String> localLabels = getLabels(typeId);
    for (int index = 0; index < labels.size(); index++) {
      if (localLabels.contains(labels.get(index))) {
        continue;
      }
      if (index > 0) {
        alterLabels(typeId, "ADD VALUE %s AFTER %s", labels.get(index), labels.get(index - 1));
      } else if (localLabels.isEmpty()) {
        alterLabels(typeId, "ADD VALUE %s", labels.getFirst());
      } else {
        alterLabels(typeId, "ADD VALUE %s BEFORE %s", labels.getFirst(), localLabels.getFirst());
      }
    }
    if (!hasLabels(typeId, labels)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "enum "
              + formatName(typeId)
              + " has its labels in another order than on the source; rename or drop it");
    }
  }

  /** Two labels may have been exchanged, so each first gets a temporary name. */
  private void renameLabels(long typeId, EnumDefinition previous, EnumDefinition current) {
    List<String> localLabels = getLabels(typeId);
    List<String> reusableLabels =
        hasLabels(typeId, previous.labels()) ? previous.labels() : List.of();
    Map<String, String> labelsByTemporaryName = new HashMap<>();
    for (int index = 0; index < previous.labels().size(); index++) {
      int newIndex = current.labelOids().indexOf(previous.labelOids().get(index));
      if (newIndex < 0 || !localLabels.contains(previous.labels().get(index))) {
        continue;
      }
      String label = current.labels().get(newIndex);
      if (reusableLabels.contains(label) || !localLabels.contains(label)) {
        String temporaryName = TableDefinitions.TEMPORARY_PREFIX + index;
        alterLabels(typeId, "RENAME VALUE %s TO %s", previous.labels().get(index), temporaryName);
        labelsByTemporaryName.put(temporaryName, label);
      }
    }
    labelsByTemporaryName.forEach(
        (name, label) -> alterLabels(typeId, "RENAME VALUE %s TO %s", name, label));
  }

  /** Returns whether the local enum has all {@code labels}, in their order. */
  private boolean hasLabels(long typeId, List<String> labels) {
    return getLabels(typeId).stream().filter(labels::contains).toList().equals(labels);
  }

  private List<String> getLabels(long typeId) {
    return getEnum(typeId).type().labels();
  }

  private EnumDescriptor getEnum(long typeId) {
    return (EnumDescriptor) session.readCatalog().findRelation(typeId).orElseThrow();
  }

  private void alterLabels(long typeId, String format, String... labels) {
    alterEnum(
        typeId, format.formatted(Stream.of(labels).map(SchemaFormatter::quoteLiteral).toArray()));
  }

  /** The lock keeps a client from giving the name to another type meanwhile. */
  private void alterEnum(long typeId, String action) {
    session.startWrite(List.of(typeId)).snapshot().close();
    session.executeSql("ALTER TYPE " + formatName(typeId) + " " + action);
  }

  private String formatName(long typeId) {
    EnumDescriptor type = getEnum(typeId);
    return TableDefinitions.formatName(type.schema(), type.name());
  }

  private static CatalogContents.Name getName(EnumDefinition definition) {
    return new CatalogContents.Name(definition.schema(), definition.name());
  }
}
