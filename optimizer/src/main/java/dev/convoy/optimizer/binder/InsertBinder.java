package dev.convoy.optimizer.binder;

import com.google.common.collect.Iterables;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Binds the rows that INSERT proposes. */
final class InsertBinder {
  private final WriteBinder writes;
  private final BindingContext context;

  InsertBinder(WriteBinder writes) {
    this.writes = writes;
    context = writes.context;
  }

  BoundStatement.Write bindInsert(Statement.Insert insert) {
    return bindInsert(bindInsertSource(insert), insert.onConflict(), insert.returning(), null);
  }

  /**
   * {@code source} has whole rows in the table's column types. An {@code actionBinder} replaces
   * {@link ConflictBinder#bindAction}.
   */
  BoundStatement.Write bindInsert(
      Relation source,
      Statement.@Nullable OnConflict onConflict,
      List<SelectItem> returning,
      @Nullable BiFunction<List<Column>, List<Column>, ConflictBinder.Action> actionBinder) {
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    List<Column> row =
        writes.checkNewRow(
            builder,
            writes.computeRow(builder, source.values()),
            onConflict != null
                    && (onConflict.constraintName() != null || !onConflict.columnNames().isEmpty())
                ? List.of(Command.INSERT, Command.SELECT)
                : writes.policies.listCommands(Command.INSERT, returning));

    List<ConflictKey> conflictKeys =
        onConflict == null ? List.of() : ConflictKey.listKeys(writes.target, onConflict);
    if (onConflict != null && !conflictKeys.isEmpty()) {
      return new ConflictBinder(writes, onConflict, conflictKeys)
          .bindInsert(source, builder, row, returning, actionBinder);
    }
    return writes.createWrite(
        BoundStatement.WriteKind.INSERT,
        builder,
        List.of(),
        row,
        writes.createNamespace(writes.targetName, row),
        returning,
        null,
        false);
  }

  /** Returns whole rows in the table's column types. */
  private Relation bindInsertSource(Statement.Insert insert) {
    List<Integer> ordinals = writes.target.getOrdinals(insert.columnNames());
    Query query = insert.source();
    if (query == null) {
      return Relation.create(PlanBuilder.createSingleRow(context).getPlan(), List.of())
          .withValues(writes.target.completeRow(List.of(), List.of()));
    }
    Relation source =
        query.body() instanceof Query.ValueRows values && query.equals(new Query(values))
            ? bindValueRows(
                values,
                selectOrdinals(insert.columnNames(), ordinals, QueryBinder.getColumnCount(values)),
                insert.onConflict() != null)
            : computeSequenceCalls(QueryBinder.bindQuery(writes.scope, query));
    List<Expression> row =
        writes.target.completeInsertedRow(
            selectOrdinals(insert.columnNames(), ordinals, source.values().size()),
            source.values(),
            insert.overriding(),
            index ->
                query.body() instanceof Query.ValueRows values
                    && values.rows().stream()
                        .allMatch(terms -> terms.get(index) instanceof Term.DefaultValue));
    boolean numbersRows =
        row.stream().anyMatch(Expressions::usesSequence)
            && !(query.body() instanceof Query.ValueRows && query.orderBy().isEmpty());
    return (numbersRows ? source.enforceOrder() : source).withValues(row);
  }

  /** The query of an INSERT makes its calls before the defaults do. */
  private Relation computeSequenceCalls(Relation source) {
    if (source.values().stream().noneMatch(Expressions::usesSequence)) {
      return source;
    }
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    List<Expression> values =
        source.values().stream()
            .map(value -> Expressions.usesSequence(value) ? builder.computeColumn(value) : value)
            .toList();
    return source.withPlan(builder.getPlan()).withValues(values);
  }

  static List<Integer> selectOrdinals(
      List<String> columnNames, List<Integer> ordinals, int valueCount) {
    if (valueCount > ordinals.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (valueCount < columnNames.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    return ordinals.subList(0, valueCount);
  }

  /**
   * Converts each value straight to its column's type. If {@code isOrdered}, a position column
   * tells which of two rows is first.
   */
  private Relation bindValueRows(
      Query.ValueRows values, List<Integer> ordinals, boolean isOrdered) {
    List<Column> columns = writes.createValueColumns(ordinals);
    writes.scope.block().lacksFromClause = true;
    List<List<Expression>> rows =
        values.rows().stream().map(terms -> bindValueRow(terms, ordinals)).toList();
    // ON CONFLICT and RETURNING have the same block.
    writes.scope.block().lacksFromClause = false;
    PlanBuilder builder = PlanBuilder.createSingleRow(context);
    Predicate<Expression> hasOrderedCall = context.deferredValues::dependsOnSequence;
    if (rows.size() == 1 && rows.getFirst().stream().anyMatch(hasOrderedCall)) {
      // The values are left unprojected, so that they and the defaults make their calls in the
      // order of the table's columns. A subquery that cannot keep that order is then refused.
      List<Expression> row =
          rows.getFirst().stream()
              .map(value -> hasOrderedCall.test(value) ? value : builder.prepareExpression(value))
              .toList();
      return new Relation(
          builder.getPlan(), columns.stream().map(Column::name).toList(), row, List.of());
    }
    // The branches of a union return their rows in any order, which defaults and RETURNING show.
    boolean isUnion =
        rows.size() > 1
            && Iterables.any(Iterables.concat(rows), context.deferredValues::containsDeferredValue);
    List<Column> positions =
        isOrdered || isUnion
            ? List.of(context.ids.createColumn("position", SqlType.BIGINT))
            : List.of();
    for (int index = 0; !positions.isEmpty() && index < rows.size(); index++) {
      rows.get(index).add(new Constant(SqlType.BIGINT, (long) index));
    }
    Relation source =
        new Relation(
            QueryBinder.createValues(
                context,
                ImmutableLists.concatenate(columns, positions),
                rows.stream().map(List::copyOf).toList()),
            columns.stream().map(Column::name).toList(),
            List.copyOf(columns),
            positions.stream().map(position -> new SortKey(position, false, false)).toList());
    return isUnion ? source.enforceOrder() : source;
  }

  /** Returns a mutable list of {@code terms} in the types of the columns at {@code ordinals}. */
  List<Expression> bindValueRow(List<Term> terms, List<Integer> ordinals) {
    ExpressionBinder expressions = writes.scope.enterClause(Clause.VALUES);
    List<Expression> row = new ArrayList<>(terms.size() + 1);
    for (int index = 0; index < terms.size(); index++) {
      row.add(writes.target.bindValue(expressions, ordinals.get(index), terms.get(index)));
    }
    context.parameters.completeAssignments();
    return row;
  }
}
