package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.ErrorRelation.NO_ERROR;
import static dev.convoy.optimizer.rewrite.ErrorRelation.mergeErrors;
import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of {@link ErrorColumns} for one join or subquery. */
final class ErrorJoins {
  /** A mark join and its summary each read the subquery, so each such level doubles the plan. */
  private static final int MAX_COPIED_LEVEL_COUNT = 2;

  private final RewriteContext context;

  /** The bound node. A Join is given as an Apply without a guard. */
  private final Apply original;

  private final boolean isJoin;
  private final ErrorRelation left;
  private final ErrorRelation right;
  private final ErrorScope scope;

  ErrorJoins(
      PlanNode node,
      ErrorRelation left,
      ErrorRelation right,
      ErrorScope outerScope,
      RewriteContext context) {
    this.context = context;
    this.left =
        node instanceof Join join && join.kind() == JoinKind.FULL
            ? left.storeRowError(context)
            : left;
    this.right = right.storeRowError(context);
    scope = outerScope.addColumns(left).addColumns(right);
    isJoin = node instanceof Join;
    original =
        node instanceof Join join
            ? new Apply(
                join.kind(),
                join.left(),
                join.right(),
                join.condition(),
                join.mark(),
                Constant.TRUE)
            : (Apply) node;
  }

  ErrorRelation rewrite() {
    return switch (original.kind()) {
      case INNER, LEFT, FULL -> rewritePairs();
      case SINGLE ->
          context.properties.isUnique(right.plan(), Set.of()) ? rewritePairs() : rewriteScalar();
      case MARK -> rewriteMark(requireNonNull(original.mark()));
      case SEMI, ANTI -> rewriteExistenceFilter();
    };
  }

  private PlanNode createNode(
      JoinKind kind, PlanNode first, PlanNode second, Expression condition, @Nullable Mark mark) {
    return isJoin
        ? new Join(kind, first, second, condition, mark)
        : new Apply(kind, first, second, condition, mark, scope.createValue(original.guard()));
  }

  /**
   * If a match has failed, it is unknown whether the other row should be extended with NULLs. The
   * columns of that side then fail too, so that no condition on them removes the error.
   */
  private ErrorRelation rewritePairs() {
    JoinKind kind = original.kind();
    Projection leftRows = context.createProjection(left.plan());
    Projection rightRows = context.createProjection(right.plan());
    Expression error = scope.createConditionError(original.condition());
    if (!error.equals(NO_ERROR) && kind != JoinKind.INNER) {
      error = Predicates.createGuarded(rightRows.addColumn("matched", Constant.TRUE), error);
      if (kind == JoinKind.FULL) {
        error = Predicates.createGuarded(leftRows.addColumn("matched", Constant.TRUE), error);
      }
    }
    Map<Column, Expression> errors =
        left.addError(
            kind == JoinKind.FULL ? original.left().getOutputColumns() : List.of(),
            mergeErrors(left.rowError(), error));
    errors.putAll(
        right.addError(
            kind == JoinKind.INNER ? List.of() : original.right().getOutputColumns(),
            mergeErrors(right.rowError(), error)));
    Expression condition = scope.createTrueOrFailed(original.condition());
    return ErrorRelation.create(
        createNode(kind, leftRows.build(), rightRows.build(), condition, null),
        errors,
        kind == JoinKind.SINGLE
            ? left.rowError()
            : mergeErrors(left.rowError(), right.rowError(), error),
        context);
  }

  /** Makes a second row an error of the subquery's values. */
  private ErrorRelation rewriteScalar() {
    List<Column> columns = original.right().getOutputColumns();
    Summary summary = new Summary();
    Expression error = summary.addError(mergeErrors(getMatchError(), right.getFirstError(columns)));
    Expression cardinalityError =
        UncorrelatedScalars.createCardinalityError(summary.addCall("count", Constant.TRUE));
    columns.forEach(
        column -> summary.calls.add(new AggregateCall(column, "any_value", List.of(column))));
    return ErrorRelation.create(
        summary.appendTo(left.plan()),
        left.addError(columns, mergeErrors(error, cardinalityError)),
        left.rowError(),
        context);
  }

  /** A match that has not failed decides the mark, whatever the errors of the other rows. */
  private ErrorRelation rewriteMark(Mark mark) {
    Expression matchError = getMatchError();
    if (matchError.equals(NO_ERROR) && !scope.isCaught(mark.test())) {
      return left.withPlan(
          createMarkNode(right.plan(), mark.output(), scope.createValue(mark.test())));
    }
    Summary summary = new Summary();
    PlanNode plan;
    Expression error;
    if (mark.test().equals(Constant.TRUE)) {
      error = summary.addError(matchError);
      Expression hasMatch =
          new Comparison(
              ComparisonOperator.GREATER,
              summary.addCall("count", Constant.TRUE),
              summary.addCall("count", matchError));
      plan =
          Plans.appendColumns(
              summary.appendTo(left.plan()), List.of(new Assignment(mark.output(), hasMatch)));
    } else if (context.properties.isVolatile(right.plan())) {
      // A second evaluation could return other rows, and miss an error.
      PlanNode rows = right.raiseErrors(right.plan().getOutputColumns());
      return left.withPlan(createMarkNode(rows, mark.output(), scope.createRaising(mark.test())));
    } else {
      List<Expression> innerErrors = new ArrayList<>(List.of(matchError));
      List<Expression> outerErrors = new ArrayList<>();
      collectOperandErrors(mark.test(), innerErrors, outerErrors);
      Expression hasRows =
          new Comparison(
              ComparisonOperator.GREATER, summary.addCall("count", Constant.TRUE), Predicates.ZERO);
      error =
          mergeErrors(
              summary.addError(mergeErrors(innerErrors)),
              Predicates.createGuarded(hasRows, mergeErrors(outerErrors)));
      if (countMarkLevels(original.right()) < MAX_COPIED_LEVEL_COUNT) {
        PlanNode rows = new Filter(right.plan(), new IsNull(right.rowError()));
        plan =
            summary.appendTo(createMarkNode(rows, mark.output(), scope.createValue(mark.test())));
      } else {
        Expression result = aggregateMark(summary, mark.test(), matchError);
        plan =
            Plans.appendColumns(
                summary.appendTo(left.plan()), List.of(new Assignment(mark.output(), result)));
      }
    }
    return ErrorRelation.create(
        plan,
        left.addError(List.of(mark.output()), new Case(List.of(mark.output(), NO_ERROR, error))),
        left.rowError(),
        context);
  }

  /** Returns the nesting depth of the subqueries of IN, ANY and ALL in {@code node}. */
  private static int countMarkLevels(PlanNode node) {
    if (node instanceof Apply apply
        && apply.mark() != null
        && !apply.mark().test().equals(Constant.TRUE)) {
      return Math.max(countMarkLevels(apply.left()), 1 + countMarkLevels(apply.right()));
    }
    return node.getInputs().stream().mapToInt(ErrorJoins::countMarkLevels).max().orElse(0);
  }

  /** Returns the mark as a result of {@code summary}, which then compares all pairs of rows. */
  private Expression aggregateMark(Summary summary, Expression test, Expression matchError) {
    Expression value = new And(List.of(new IsNull(matchError), scope.createValue(test)));
    Column hasMatch = summary.addCall("bool_or", value);
    Column hasUnknown = summary.addCall("bool_or", new IsNull(value));
    return new Case(
        List.of(
            hasMatch,
            Constant.TRUE,
            hasUnknown,
            Predicates.createNull(SqlType.BOOLEAN),
            Constant.FALSE));
  }

  private PlanNode createMarkNode(PlanNode rows, Column output, Expression test) {
    Expression condition =
        Expressions.createConjunction(
            Expressions.getConjuncts(original.condition()).stream()
                .map(scope::createValue)
                .toList());
    return createNode(JoinKind.MARK, left.plan(), rows, condition, new Mark(output, test));
  }

  /** Separates the errors of the two sides of {@code test}, so that finding them needs no pairs. */
  private void collectOperandErrors(
      Expression test, List<Expression> innerErrors, List<Expression> outerErrors) {
    if (!context.readsOutput(test, right.plan())) {
      outerErrors.add(scope.createError(test));
    } else if (test instanceof Comparison || test instanceof And || test instanceof Not) {
      test.getOperands().forEach(part -> collectOperandErrors(part, innerErrors, outerErrors));
    } else {
      innerErrors.add(scope.createError(test));
    }
  }

  private ErrorRelation rewriteExistenceFilter() {
    Column exists = context.ids.createColumn("exists", SqlType.BOOLEAN);
    ErrorRelation marked = rewriteMark(new Mark(exists, Constant.TRUE));
    return ErrorColumns.filterRows(
        marked, original.kind() == JoinKind.SEMI ? exists : new Not(exists), scope, context);
  }

  private Expression getMatchError() {
    return mergeErrors(right.rowError(), scope.createConditionError(original.condition()));
  }

  /** Builds a subquery that aggregates a copy of the right rows that match or have failed. */
  private final class Summary {
    private final List<AggregateCall> calls = new ArrayList<>();
    private final Projection rows =
        context.createProjection(
            Plans.createFilter(
                right.plan(), List.of(scope.createTrueOrFailed(original.condition()))));

    Column addCall(String name, Expression argument) {
      calls.add(
          argument.equals(Constant.TRUE)
              ? context.createAggregate(name)
              : context.createAggregate(name, rows.addColumn("error", argument)));
      return calls.getLast().output();
    }

    Expression addError(Expression error) {
      return error.equals(NO_ERROR) ? NO_ERROR : addCall("min", error);
    }

    PlanNode appendTo(PlanNode outerRows) {
      PlanCopier.Copy copy = PlanCopier.copy(rows.build(), context.ids);
      List<AggregateCall> copiedCalls =
          calls.stream()
              .map(
                  call ->
                      new AggregateCall(
                          call.output(),
                          call.name(),
                          call.arguments().stream().map(copy::getColumn).toList()))
              .toList();
      return new Apply(
          JoinKind.SINGLE,
          outerRows,
          Plans.createAggregate(copy.plan(), List.of(), copiedCalls),
          Constant.TRUE,
          null,
          scope.createValue(original.guard()));
    }
  }
}
