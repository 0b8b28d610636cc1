package dev.convoy.server.statement;

import com.google.common.collect.Iterables;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.ReferenceConverter;
import dev.convoy.optimizer.binder.RenamePreparation;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.types.ImmutableLists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Changes the stored texts whose meaning the catalog's own rules would not keep across a rename:
 * those that name a sequence, and those without ids.
 */
public record DependentRewriter(StatementContext context) {
  /** Returns whether {@link #convertReferences} would leave {@code object} as it is. */
  public boolean isConverted(RelationDescriptor object) {
    return convertObject(object).equals(object);
  }

  /** Returns whether the object exists, and has changed. See {@link ReferenceConverter}. */
  public boolean convertReferences(long relationId) {
    RelationDescriptor object = context.getCatalog().findRelation(relationId).orElse(null);
    RelationDescriptor converted = object == null ? null : convertObject(object);
    if (object == null || converted == null || converted.equals(object)) {
      return false;
    }

    context.transaction().requireUnchangedEntry(CatalogMap.RELATIONS, relationId);

    new SchemaPreconditions(context).requireLabels(converted);
    storeDefinition(object, converted);
    return true;
  }

  private RelationDescriptor convertObject(RelationDescriptor object) {
    return new ReferenceConverter(
            context.getCatalog(),
            path ->
                new SystemFunctions(
                    context.session(), context.settings(), context.snapshot(), () -> path))
        .convertObject(object);
  }

  /** Call before the rename of a type or function. See {@link RenamePreparation}. */
  void prepareRename(BoundStatement.Rename rename) {
    RelationDescriptor object = rename.object();
    if (!(object instanceof RelationDescriptor.TypeOrFunction)
        || rename.newName().equals(object.name())) {
      return;
    }
    Catalog catalog = context.getCatalog();
    new SchemaPreconditions(context).requireDependents(List.of(object));
    RenamePreparation preparation =
        new RenamePreparation(object, object.withName(rename.newSchema(), rename.newName()));
    for (RelationDescriptor user :
        ImmutableLists.concatenate(
            List.of(object),
            new DependencyGraph(catalog)
                .findRelations(catalog.listDependentIds(object.relationId())))) {
      // A concurrent change of the text must not escape the preparation.
      context.transaction().requireUnchangedEntry(CatalogMap.RELATIONS, user.relationId());
      RelationDescriptor prepared = preparation.prepareDefinition(user);
      if (!prepared.equals(user)) {
        storeDefinition(user, prepared);
      }
    }
  }

  private void storeDefinition(RelationDescriptor previous, RelationDescriptor prepared) {
    Transaction transaction = context.transaction();
    if (previous instanceof RelationDescriptor.Table table
        && prepared instanceof RelationDescriptor.Table changed) {
      transaction.changeSchema(
          new SchemaChange.SetConstraints(
              table.descriptor(), table.constraints(), changed.constraints()));
      Optional.ofNullable(changed.materialization())
          .ifPresent(
              query ->
                  transaction.changeSchema(
                      new SchemaChange.Materialize(table.descriptor(), query)));
      if (!changed.descriptor().equals(table.descriptor())) {
        transaction.changeSchema(
            new SchemaChange.AlterTable(table.descriptor(), changed.descriptor()));
      }
    } else {
      transaction.addPrecondition(SchemaChange.RequireDefinition.of(previous));
      transaction.changeSchema(new SchemaChange.ReplaceObject(prepared));
    }
  }

  /**
   * Call after the rename of a sequence, or of a table or schema that may have some. The catalog
   * has changed the calls of nextval in defaults, and this changes those of currval and setval.
   */
  void followSequences(RelationDescriptor object) {
    Catalog catalog = context.getCatalog();
    List<? extends RelationDescriptor> candidates =
        switch (object) {
          case RelationDescriptor.Schema schema -> catalog.listMembers(schema.name());
          case RelationDescriptor.Sequence _ -> List.of(object);
          default -> catalog.listOwnedSequences(object.relationId());
        };
    if (candidates.stream().noneMatch(RelationDescriptor.Sequence.class::isInstance)) {
      return;
    }
    CatalogContents latest = context.transaction().readLatestSchema();
    Map<String, String> newLiterals = new HashMap<>();
    for (RelationDescriptor sequence :
        Iterables.filter(candidates, RelationDescriptor.Sequence.class)) {
      newLiterals.put(
          SequenceReferences.formatArgument(sequence),
          SequenceReferences.formatArgument(
              latest.findRelation(sequence.relationId()).orElseThrow()));
    }
    for (TableDescriptor table : latest.listTables()) {
      TableDescriptor changed =
          table.withColumns(
              table.columns().stream()
                  .map(column -> SequenceReferences.replaceArguments(column, newLiterals))
                  .toList());
      if (!changed.equals(table)) {
        context.transaction().changeSchema(new SchemaChange.AlterTable(table, changed));
      }
    }
  }
}
