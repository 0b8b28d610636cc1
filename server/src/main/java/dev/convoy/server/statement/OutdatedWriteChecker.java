package dev.convoy.server.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.MergeClause;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Under REPEATABLE READ, a write is bound to the columns of the snapshot. It gets 40001 unless it
 * would store the same rows with the latest columns, domains and functions.
 */
public record OutdatedWriteChecker(StatementContext context, Statement.Bindable statement) {
  public void checkWrite(BoundStatement bound) {
    switch (bound) {
      case BoundStatement.Write write -> checkTable(write.table());
      case BoundStatement.CopyFrom copy -> checkTable(copy.table());
      default -> {}
    }
  }

  private void checkTable(TableDescriptor table) {
    TableDescriptor latest =
        context.transaction().getLocks().findLaterDefinition(table.tableId()).orElse(null);
    if (hasOutdatedRules(table)
        || (latest != null
            && !(IntStream.range(0, table.columns().size())
                    .allMatch(ordinal -> isOldColumnSafe(table, latest, ordinal))
                && IntStream.range(0, latest.columns().size())
                    .allMatch(ordinal -> isLatestColumnSafe(table, latest, ordinal))))) {
      throw SqlException.createConflict(
          ConflictReason.TRANSACTION_INVALID,
          CatalogContents.createConcurrentChangeFailure(table.name()).getMessage(),
          null);
    }
  }

  /** Returns whether a domain or function that the table uses, at any depth, has changed. */
  private boolean hasOutdatedRules(TableDescriptor table) {
    Predicate<RelationDescriptor> isRedefined =
        context.transaction().getLocks().findRedefinitionTest().orElse(null);
    if (isRedefined == null || statement instanceof Statement.Delete) {
      return false;
    }
    return context.snapshot().getContents().findRelationOfTable(table.tableId()).stream()
        .flatMap(
            relation ->
                Streams.stream(
                    Traverser.forGraph(this::listUsedObjects)
                        .breadthFirst((RelationDescriptor) relation)))
        .filter(
            object -> object instanceof DomainDescriptor || object instanceof FunctionDescriptor)
        .anyMatch(isRedefined);
  }

  /** A body that is bound by name may use each object whose name it contains. */
  private List<RelationDescriptor> listUsedObjects(RelationDescriptor object) {
    Catalog catalog = context.snapshot().getCatalog();
    List<RelationDescriptor> used =
        new ArrayList<>(ObjectReferences.of(object).listObjects(catalog));
    if (object instanceof FunctionDescriptor function && function.body().binding() == null) {
      String body = Ascii.toLowerCase(function.body().querySql()).replace("\"\"", "\"");
      Securable.listOwnableObjects(catalog).stream()
          .filter(
              other ->
                  other instanceof RelationDescriptor.TypeOrFunction
                      && body.contains(Ascii.toLowerCase(ObjectReferences.Name.of(other).name())))
          .forEach(used::add);
    }
    return used;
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
   * In an added column, a row of the old definition has the initial value in place of the default.
   */
  private boolean isLatestColumnSafe(TableDescriptor table, TableDescriptor latest, int ordinal) {
    int storedOrdinal = latest.getStoredOrdinal(ordinal);
    return storedOrdinal < table.getHistory().types().size()
        || statement instanceof Statement.Update
        || statement instanceof Statement.Delete
        || (context.createBinder().bindDefault(latest.columns().get(ordinal))
                instanceof Constant constant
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
