package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** Binds the foreign keys, which only describe a schema to tools. */
record ForeignKeyBinder(BindingContext context) {
  /**
   * {@code table} is the draft of the constraint's table, and {@code newIndexes} are those that the
   * statement creates.
   */
  TableConstraint.ForeignKey bindKey(
      RelationDescriptor.Table table,
      List<IndexDescriptor> newIndexes,
      String name,
      ConstraintDefinition.ForeignKey definition) {
    QualifiedName written = definition.referencedTable();
    boolean isOwnTable =
        table.relationId() == 0
            ? written.name().equals(table.name())
                && (written.schema() == null || table.schema().equals(written.schema()))
            : context.getUserTable(written).tableId() == table.descriptor().tableId();
    RelationDescriptor.Table referenced = isOwnTable ? table : getReferencedTable(table, written);
    TargetTable target = new TargetTable(context, referenced.descriptor());
    List<Integer> ordinals =
        new TargetTable(context, table.descriptor()).getOrdinals(definition.columnNames());
    List<Integer> referencedOrdinals =
        definition.referencedNames().isEmpty()
            ? referenced.descriptor().primaryKey()
            : target.getOrdinals(definition.referencedNames());
    TableConstraint.ForeignKey key =
        new TableConstraint.ForeignKey(
            ThreadLocalRandom.current().nextLong(),
            name,
            definition.columnNames(),
            isOwnTable ? null : referenced.relationId(),
            referencedOrdinals.stream().map(referenced.columnIds()::get).toList());
    if (ordinals.size() != referencedOrdinals.size()
        || (key.findReferencedTable(context.catalog, table).isEmpty()
            && newIndexes.stream()
                .noneMatch(index -> isOwnTable && key.matchesIndex(table, index)))) {
      throw new SqlException(
          SqlState.INVALID_FOREIGN_KEY,
          "there is no unique constraint matching given keys for referenced table \""
              + referenced.name()
              + "\"");
    }
    for (int index = 0; index < ordinals.size(); index++) {
      SqlType type = table.descriptor().getColumnTypes().get(ordinals.get(index));
      SqlType referencedType =
          referenced.descriptor().getColumnTypes().get(referencedOrdinals.get(index));
      if (!TypeCoercion.canCoerce(type, referencedType, CoercionContext.IMPLICIT)
          && !TypeCoercion.canCoerce(referencedType, type, CoercionContext.IMPLICIT)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "foreign key constraint \"%s\" has the incompatible types %s and %s"
                .formatted(name, type, referencedType));
      }
    }
    return key;
  }

  private RelationDescriptor.Table getReferencedTable(
      RelationDescriptor ownTable, QualifiedName name) {
    TableDescriptor table = context.getUserTable(name);
    if (SchemaNames.isUserSchema(table.schema()) != SchemaNames.isUserSchema(ownTable.schema())) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "a foreign key cannot connect a temporary table and a permanent one");
    }
    context.readListener.handleRead(table.schema(), table.name(), null);
    return (RelationDescriptor.Table)
        context.catalog.findRelation(table.schema(), table.name()).orElseThrow();
  }

  /**
   * Returns the other tables that have a foreign key to one of {@code relationIds} which satisfies
   * {@code filter}.
   */
  static List<RelationDescriptor> listReferencingTables(
      Catalog catalog, Set<Long> relationIds, Predicate<TableConstraint.ForeignKey> filter) {
    return new DependencyGraph(catalog)
            .findRelations(
                relationIds.stream()
                    .flatMap(id -> catalog.listReferencingIds(id).stream())
                    .toList())
            .stream()
            .filter(
                object ->
                    object instanceof RelationDescriptor.Table table
                        && table.listConstraints(TableConstraint.ForeignKey.class).stream()
                            .anyMatch(
                                key ->
                                    key.referencedId() != null
                                        && relationIds.contains(key.referencedId())
                                        && filter.test(key)
                                        && key.findReferencedTable(catalog, table).isPresent()))
            .toList();
  }
}
