package dev.convoy.optimizer.binder;

import com.google.common.collect.Iterables;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Query;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Values;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Binds a query: its WITH clause, and a body of any kind. */
final class QueryBinder {
  /** What the consumer of a query does with its rows. */
  enum Usage {
    COMPUTED,
    PRINTED,
    EXISTENCE_TEST
  }

  private QueryBinder() {}

  /** Binds the stored text of a view. */
  static Relation bindText(BindingContext context, String querySql) {
    return bindQuery(Scope.createRoot(context), SqlParser.parseQuery(querySql));
  }

  static Relation bindQuery(Scope outerScope, Query query) {
    return bindQuery(outerScope, query, Usage.COMPUTED);
  }

  static Relation bindQuery(Scope outerScope, Query query, Usage usage) {
    return bindQuery(outerScope, query, usage, SetOperationBinder::bindOperation);
  }

  /** {@code bindOperation} binds the body of {@code query} if that is a set operation. */
  static Relation bindQuery(
      Scope outerScope,
      Query query,
      Usage usage,
      BiFunction<Scope, Query.SetOperation, Relation> bindOperation) {
    return outerScope
        .context()
        .bindNested(
            () -> {
              CommonTables commonTables = new CommonTables(outerScope, query.with());
              Scope scope = commonTables.getScope().createBlock();
              Relation relation =
                  switch (query.body()) {
                    case Query.Select select ->
                        SelectBinder.bindSelect(scope, select, query, usage);
                    case Query.ValueRows values ->
                        SelectBinder.orderRelation(scope, bindValues(scope, values), query);
                    case Query.SetOperation operation ->
                        SelectBinder.orderRelation(
                            scope, bindOperation.apply(commonTables.getScope(), operation), query);
                  };
              return relation.withPlan(commonTables.addDefinitions(relation.plan()));
            });
  }

  /** Returns a plan that has a row if and only if {@code query} has one. */
  static PlanNode bindExistenceTest(Scope outerScope, Query query) {
    return bindQuery(outerScope, query, Usage.EXISTENCE_TEST).plan();
  }

  private static Relation bindValues(Scope scope, Query.ValueRows values) {
    BindingContext context = scope.context();
    ExpressionBinder expressions = scope.enterClause(Clause.VALUES);
    int columnCount = getColumnCount(values);
    scope.block().lacksFromClause = true;
    List<List<Expression>> rows = values.rows().stream().map(expressions::bindTerms).toList();
    // ORDER BY has the same block.
    scope.block().lacksFromClause = false;
    List<Column> columns =
        IntStream.range(0, columnCount)
            .mapToObj(
                index ->
                    context.ids.createColumn(
                        "column" + (index + 1),
                        context.collations.unifyBranches(
                            values.rows().stream().map(terms -> terms.get(index)),
                            context.factory.getCommonType(
                                "VALUES", rows.stream().map(row -> row.get(index)).toList()))))
            .toList();
    List<SqlType> types = columns.stream().map(Column::type).toList();
    return Relation.create(
            createValues(
                context,
                columns,
                rows.stream().map(row -> CallBinder.coerceArguments(context, row, types)).toList()),
            columns.stream().map(Column::name).toList())
        .withValues(new DomainValues(context).withCommonDomains(columns, rows));
  }

  static int getColumnCount(Query.ValueRows values) {
    int columnCount = values.rows().getFirst().size();
    if (values.rows().stream().anyMatch(row -> row.size() != columnCount)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
    return columnCount;
  }

  /**
   * Returns a Values node, or a union with one branch for each row that contains a subquery. The
   * branches have the order of {@code rows}.
   */
  static PlanNode createValues(
      BindingContext context, List<Column> columns, List<List<Expression>> rows) {
    List<List<Expression>> plainRows = new ArrayList<>();
    List<PlanNode> branches = new ArrayList<>();
    for (List<Expression> row : rows) {
      Cancellation.checkCancellation();
      if (!Iterables.any(row, context.deferredValues::containsDeferredValue)) {
        plainRows.add(row);
        continue;
      }
      if (!plainRows.isEmpty()) {
        branches.add(new Values(columns, List.copyOf(plainRows)));
        plainRows.clear();
      }
      PlanBuilder builder = PlanBuilder.createSingleRow(context);
      List<Expression> prepared = builder.prepareExpressions(row);
      List<Assignment> assignments =
          IntStream.range(0, row.size())
              .mapToObj(index -> new Assignment(columns.get(index), prepared.get(index)))
              .toList();
      branches.add(new Project(builder.getPlan(), assignments));
    }
    if (!plainRows.isEmpty()) {
      branches.add(new Values(columns, List.copyOf(plainRows)));
    }
    return branches.size() == 1
        ? branches.getFirst()
        : SharedInput.createUnion(context, branches, columns);
  }

  /**
   * Raises 42P10 if {@code value}, which is evaluated once for the block, reads one of the block's
   * columns.
   */
  static void rejectOwnColumns(Scope scope, String clause, Expression value) {
    BindingContext context = scope.context();
    if (context.deferredValues.getBaseColumns(List.of(value)).stream()
        .anyMatch(column -> scope.block().equals(context.owners.get(column)))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + clause + " must not contain variables");
    }
  }
}
