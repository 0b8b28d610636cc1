package dev.convoy.plan.catalog;

import dev.convoy.types.DefaultCollation;
import dev.convoy.types.ObjectKind;
import java.util.List;
import java.util.Optional;

/** The schema and statistics of one snapshot. */
public interface Catalog {
  /** Returns the schema that {@code name} stands for, which differs if it is an alias. */
  default String resolveSchema(String name) {
    return name;
  }

  Optional<TableDescriptor> findTable(String schema, String name);

  Optional<ViewDescriptor> findView(String schema, String name);

  /**
   * Returns a user's table or view. System relations and the storage of indexes have no relation
   * id.
   */
  default Optional<RelationDescriptor> findRelation(String schema, String name) {
    return listMembers(schema).stream().filter(member -> member.name().equals(name)).findFirst();
  }

  default Optional<RelationDescriptor> findRelation(long relationId) {
    return Optional.empty();
  }

  /**
   * Returns the ids of the views that have an edge to {@code relationId}. See {@link
   * DependencyGraph}.
   */
  default List<Long> listDependentIds(long relationId) {
    return List.of();
  }

  /** Returns whether the relation was created in one of the formats 1 to 3. */
  default boolean isConverted(long relationId) {
    return false;
  }

  default DefaultCollation getDefaultCollation() {
    return DefaultCollation.C;
  }

  List<TableDescriptor> getTables();

  default Optional<TableDescriptor> findTableById(long tableId) {
    return getTables().stream().filter(table -> table.tableId() == tableId).findFirst();
  }

  default List<TableDescriptor> listTables(String schemaName) {
    return getTables().stream().filter(table -> table.schema().equals(schemaName)).toList();
  }

  default List<TableDescriptor> listTablesWithPrimaryKey(String schemaName, String keyName) {
    return listTables(schemaName).stream().filter(table -> table.hasPrimaryKey(keyName)).toList();
  }

  List<ViewDescriptor> getViews();

  default Optional<RelationDescriptor.Sequence> findSequence(String schema, String name) {
    return findRelation(schema, name)
        .filter(RelationDescriptor.Sequence.class::isInstance)
        .map(RelationDescriptor.Sequence.class::cast);
  }

  /** Returns the sequences that the columns of the table {@code relationId} own. */
  default List<RelationDescriptor.Sequence> listOwnedSequences(long relationId) {
    return List.of();
  }

  default <T extends TableConstraint> List<T> listConstraints(
      TableDescriptor table, Class<T> type) {
    return findRelation(table.schema(), table.name()).orElse(null)
            instanceof RelationDescriptor.Table relation
        ? relation.listConstraints(type)
        : List.of();
  }

  /** Returns the indexes of a table, including those that are not ready. */
  default List<IndexDescriptor> getIndexes(long tableId) {
    return List.of();
  }

  /** An index is in the schema of its table. */
  default Optional<IndexDescriptor> findIndex(String schema, String name) {
    return listTables(schema).stream()
        .flatMap(table -> getIndexes(table.tableId()).stream())
        .filter(index -> index.storage().name().equals(name))
        .findFirst();
  }

  /**
   * Returns the objects in {@code schema}, or the user's schemas for {@link ObjectKind#NO_SCHEMA},
   * ordered by id.
   */
  default List<RelationDescriptor> listMembers(String schema) {
    return schema.equals(ObjectKind.NO_SCHEMA)
        ? List.of(RelationDescriptor.Schema.INITIAL)
        : List.of();
  }

  /** Returns estimates for the whole table. They may be stale, so no answer may depend on them. */
  TableStatistics getStatistics(long tableId);

  /**
   * Returns {@code table}, or a virtual table that has its rows, with their ids as a last column.
   */
  default TableDescriptor getScannedTable(TableDescriptor table) {
    return table;
  }

  /** Returns the tables that have a default which uses {@code sequence}. */
  default List<RelationDescriptor.Table> listTablesWithDefault(RelationDescriptor sequence) {
    return List.of();
  }

  default List<IndexDescriptor> listUniqueIndexes(long tableId) {
    List<IndexDescriptor> indexes = getIndexes(tableId);
    return indexes.isEmpty()
        ? indexes
        : indexes.stream().filter(IndexDescriptor::isUnique).toList();
  }

  /** Returns the user's functions of all schemas that are called {@code name}. */
  default List<FunctionDescriptor> listFunctions(String name) {
    return List.of();
  }

  /** Returns the overloads of {@code name} in {@code schema}. Calls are resolved with this. */
  default List<FunctionDescriptor> listFunctions(String schema, String name) {
    return listFunctions(name).stream()
        .filter(function -> function.schema().equals(schema))
        .toList();
  }

  /** Returns the ids of the other tables that have a foreign key to {@code relationId}. */
  default List<Long> listReferencingIds(long relationId) {
    return List.of();
  }
}
