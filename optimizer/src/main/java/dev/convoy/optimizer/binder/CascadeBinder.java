package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.TableChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Removes the parts of a table or domain that use a type or function among {@code droppedObjects}.
 */
record CascadeBinder(BindingContext context, List<RelationDescriptor> droppedObjects) {
  BoundStatement bindRemoval(RelationDescriptor object) {
    if (object instanceof DomainDescriptor domain) {
      return new BoundStatement.AlterDomain(
          domain.withRules(
              namesDroppedObject(domain.value().defaultSql())
                  ? domain.value().withDefault(null)
                  : domain.value(),
              domain.checks().stream()
                  .filter(check -> !namesDroppedObject(check.conditionSql()))
                  .toList()),
          List.of());
    }
    RelationDescriptor.Table table = (RelationDescriptor.Table) object;
    List<TableChange> changes = new ArrayList<>();
    table.listConstraints(TableConstraint.Check.class).stream()
        .filter(check -> namesDroppedObject(check.conditionSql()))
        .forEach(check -> changes.add(new TableChange.DropConstraint(check.name(), true, true)));
    TableConstraint.RowSecurity.of(table).policies().stream()
        .filter(
            policy ->
                namesDroppedObject(policy.usingSql())
                    || namesDroppedObject(policy.checkSql())
                    || droppedObjects.stream()
                        .anyMatch(dropped -> policy.dependsOn(dropped.relationId())))
        .forEach(policy -> changes.add(new TableChange.DropPolicy(policy.name(), true)));
    for (ColumnDescriptor column : table.descriptor().columns()) {
      if (droppedObjects.stream()
          .anyMatch(dropped -> Objects.equals(column.findUserTypeId(), dropped.relationId()))) {
        changes.add(new TableChange.DropColumn(column.name(), false, true));
      } else if (namesDroppedObject(column.defaultSql())
          || SequenceReferences.readsSequence(column, droppedObjects)
          || droppedObjects.stream()
              .anyMatch(dropped -> SequenceReferences.usesSequence(column, dropped))) {
        changes.add(new TableChange.SetDefault(column.name(), null));
      }
    }
    return new AlterTableBinder(context, table.descriptor()).bindChanges(changes);
  }

  private boolean namesDroppedObject(@Nullable String sql) {
    return sql != null && ObjectReferences.listNames(sql).stream().anyMatch(this::isDropped);
  }

  private boolean isDropped(ObjectReferences.Name name) {
    List<Boolean> outcomes =
        name.listObjects(context.catalog).stream()
            .map(droppedObjects::contains)
            .distinct()
            .toList();
    if (outcomes.size() > 1) {
      throw SqlException.createUnsupported(
          "dropping one overload of function "
              + name.name()
              + " while a default, check or policy of an earlier release calls it (create that definition again)");
    }
    return outcomes.contains(true);
  }
}
