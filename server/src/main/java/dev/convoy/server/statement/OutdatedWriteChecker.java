package dev.convoy.server.statement;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaVersions;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.StatementEffects;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.syntax.MergeClause;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Under REPEATABLE READ, a change is bound in the catalog of the snapshot. It gets 40001 unless it
 * would have the same effect in the latest catalog: each {@linkplain CatalogLookups lookup} of its
 * binding must have the same result, and a write must store the same rows.
 */
public record OutdatedWriteChecker(
    StatementContext context, Statement.Bindable statement, List<Constant> parameters) {
  /** Call once the statement holds its locks. */
  public void checkChanges(BoundStatement bound) {
    StatementEffects effects = StatementEffects.of(context.getCatalog(), bound);
    if (effects.changesExistingObjects()) {
      context
          .transaction()
          .getLocks()
          .findSchemaVersions()
          .ifPresent(versions -> checkEffects(versions, effects));
    }
  }

  /**
   * Returns whether the statement, a member of a write set, passes {@link #checkChanges}. {@code
   * sameFormWrite} is the first member, which has locked the target.
   */
  public boolean isCurrent(BoundStatement sameFormWrite) {
    try {
      checkChanges(sameFormWrite);
      return true;
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.SERIALIZATION_FAILURE) {
        throw failure;
      }
      return false;
    }
  }

  private void checkEffects(SchemaVersions versions, StatementEffects effects) {
    CatalogLookups lookups = new CatalogLookups(context);
    Binder binder = lookups.createBinder();
    PolicyProvider policies = PolicySelector.createFor(context, statement);
    var _ =
        context.callBinding(
            () ->
                StoredViews.tryBinding(
                    () -> binder.bind(statement, parameters, ReadListener.NONE, policies)));
    TableDescriptor target = effects.writeTarget();
    if (target != null && !(statement instanceof Statement.Delete)) {
      bindRules(binder, target);
    }
    lookups.requireUnchanged(versions);
    if (target != null) {
      versions
          .snapshot()
          .findRelationOfTable(target.tableId())
          .ifPresent(table -> checkTarget(versions, table));
    }
    // TRUNCATE recreates the indexes of the latest catalog.
    requireSameAttachments(
        versions,
        effects.listRedefinedObjects(),
        index -> index.isUnique() || !(statement instanceof Statement.Truncate));
  }

  /** Looks up what the checks of {@code table} and of its domains use. */
  private void bindRules(Binder binder, TableDescriptor table) {
    for (TableConstraint.Check check :
        context.getCatalog().listConstraints(table, TableConstraint.Check.class)) {
      var _ = StoredViews.tryBinding(() -> binder.bindChecks(table, List.of(check)));
    }
    var _ = StoredViews.tryBinding(() -> binder.bindDomainChecks(table, List.of()));
  }

  private void checkTarget(SchemaVersions versions, RelationDescriptor.Table target) {
    RelationDescriptor.Table relation = (RelationDescriptor.Table) versions.refreshEnums(target);
    TableDescriptor table = relation.descriptor();
    RelationDescriptor.Table latestRelation =
        versions.latest().findRelationOfTable(table.tableId()).orElse(null);
    if (latestRelation == null || !latestRelation.constraints().equals(relation.constraints())) {
      throw SchemaVersions.createConflict(table.name());
    }
    TableDescriptor latest = latestRelation.descriptor();
    Binder latestBinder =
        new Binder(
            new SystemCatalog(
                new SchemaCatalog(versions.latest(), Map.of()),
                context.session().getTemporarySchema()),
            context.getSearchPath(),
            context.evaluation(),
            context.getSystemFunctions());
    if (!IntStream.range(0, table.columns().size())
            .allMatch(ordinal -> isOldColumnSafe(table, latest, ordinal))
        || !IntStream.range(0, latest.columns().size())
            .allMatch(ordinal -> isLatestColumnSafe(latestBinder, table, latest, ordinal))
        || !(statement instanceof Statement.Delete
            || listUniqueIndexIds(versions.snapshot(), table)
                .equals(listUniqueIndexIds(versions.latest(), table)))) {
      throw SchemaVersions.createConflict(table.name());
    }
  }

  private static List<Long> listUniqueIndexIds(CatalogContents contents, TableDescriptor table) {
    return new SchemaCatalog(contents, Map.of())
        .listUniqueIndexes(table.tableId()).stream().map(IndexDescriptor::getIndexId).toList();
  }

  /**
   * A schema change handles only the indexes, sequences and users that {@code objects} have in its
   * snapshot.
   */
  static void requireSameAttachments(SchemaVersions versions, List<RelationDescriptor> objects) {
    requireSameAttachments(versions, objects, _ -> true);
  }

  private static void requireSameAttachments(
      SchemaVersions versions,
      List<RelationDescriptor> objects,
      Predicate<IndexDescriptor> isCompared) {
    List<Long> relationIds = objects.stream().map(RelationDescriptor::relationId).toList();
    Set<Map.Entry<Long, String>> added =
        Sets.difference(
            listAttachments(versions.latest(), relationIds, isCompared),
            listAttachments(versions.snapshot(), relationIds, isCompared));
    if (!added.isEmpty()) {
      throw SchemaVersions.createConflict(added.iterator().next().getValue());
    }
  }

  /** Returns the id and name of each. */
  private static Set<Map.Entry<Long, String>> listAttachments(
      CatalogContents contents, List<Long> relationIds, Predicate<IndexDescriptor> isCompared) {
    Catalog catalog = new SchemaCatalog(contents, Map.of());
    List<RelationDescriptor> objects = new DependencyGraph(catalog).findRelations(relationIds);
    return Stream.concat(
            Stream.concat(
                    relationIds.stream().flatMap(id -> catalog.listOwnedSequences(id).stream()),
                    StatementEffects.listAttachedTables(catalog, objects).stream())
                .map(object -> Map.entry(object.relationId(), object.name())),
            Streams.stream(Iterables.filter(objects, RelationDescriptor.Table.class))
                .flatMap(table -> catalog.getIndexes(table.descriptor().tableId()).stream())
                .filter(isCompared)
                .map(index -> Map.entry(index.getIndexId(), index.storage().name())))
        .collect(Collectors.toSet());
  }

  private boolean isOldColumnSafe(TableDescriptor table, TableDescriptor latest, int ordinal) {
    ColumnDescriptor column = table.columns().get(ordinal);
    int latestOrdinal = latest.findOrdinal(table, ordinal);
    if (latestOrdinal < 0) {
      return !mayAssignColumn(column.name(), ordinal)
          && latest.columns().stream().noneMatch(other -> other.name().equals(column.name()));
    }
    ColumnDescriptor latestColumn = latest.columns().get(latestOrdinal);
    return statement instanceof Statement.Delete
        ? latestColumn.name().equals(column.name())
        : latestColumn.equals(column);
  }

  /**
   * In an added column, a row of the old definition has the initial value in place of the default,
   * and no domain checks that value.
   */
  private boolean isLatestColumnSafe(
      Binder latestBinder, TableDescriptor table, TableDescriptor latest, int ordinal) {
    int storedOrdinal = latest.getStoredOrdinal(ordinal);
    return storedOrdinal < table.getHistory().types().size()
        || statement instanceof Statement.Update
        || statement instanceof Statement.Delete
        || (latestBinder.bindDomainChecks(latest, List.of()).stream()
                .noneMatch(check -> check.ordinal() == ordinal)
            && latestBinder.bindDefault(latest.columns().get(ordinal)) instanceof Constant constant
            && Objects.deepEquals(
                constant.value(), latest.getHistory().getInitialValue(storedOrdinal)));
  }

  private boolean mayAssignColumn(String name, int ordinal) {
    return switch (statement) {
      case Statement.Insert insert ->
          insertsColumn(insert.columnNames(), name, ordinal < getMaxValueCount(insert))
              || (insert.onConflict() != null
                  && setsColumn(insert.onConflict().assignments(), name));
      case Statement.Update update -> setsColumn(update.assignments(), name);
      case Statement.Merge merge ->
          merge.clauses().stream()
              .anyMatch(
                  clause ->
                      switch (clause.action()) {
                        case MergeClause.Insert insert ->
                            insertsColumn(
                                insert.columnNames(), name, ordinal < insert.values().size());
                        case MergeClause.Update update -> setsColumn(update.assignments(), name);
                        default -> false;
                      });
      case Statement.CopyFrom copy -> insertsColumn(copy.columnNames(), name, true);
      default -> false;
    };
  }

  private static int getMaxValueCount(Statement.Insert insert) {
    return insert.source() != null && insert.source().body() instanceof Query.ValueRows values
        ? values.rows().getFirst().size()
        : Integer.MAX_VALUE;
  }

  private static boolean insertsColumn(
      List<String> columnNames, String name, boolean hasValueAtOrdinal) {
    return columnNames.isEmpty() ? hasValueAtOrdinal : columnNames.contains(name);
  }

  private static boolean setsColumn(List<Statement.SetClause> assignments, String name) {
    return assignments.stream().anyMatch(assignment -> assignment.columnNames().contains(name));
  }
}
