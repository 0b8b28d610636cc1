package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.ErrorRelation.NO_ERROR;
import static dev.convoy.optimizer.rewrite.ErrorRelation.mergeErrors;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of {@link ErrorColumns} for one operator whose results depend on several input rows. */
final class ErrorGroups {
  private final ErrorRelation input;
  private final ErrorScope scope;
  private final RewriteContext context;
  private final Projection rows;

  /** The call that aggregates each error column of {@code rows}. */
  private final Map<Column, AggregateCall> errorCalls = new LinkedHashMap<>();

  ErrorGroups(ErrorRelation input, ErrorScope scope, RewriteContext context) {
    this.input = input;
    this.scope = scope;
    this.context = context;
    rows = context.createProjection(input.plan());
  }

  /**
   * A row whose key has failed forms a group of its own, in which every column fails. As in
   * PostgreSQL, the aggregates of a group fail together, so that a CASE on one protects no other.
   */
  ErrorRelation rewriteAggregate(Aggregate aggregate) {
    List<Column> keys = new ArrayList<>(aggregate.keys());
    Expression keyError = addErrorKey(keys);
    Expression rowError = mergeErrors(aggregateRowError(), keyError);
    Map<Column, Expression> errors = new HashMap<>();
    for (Column key : aggregate.keys()) {
      errors.put(key, input.valueErrors().containsKey(key) ? keyError : NO_ERROR);
    }
    List<AggregateCall> calls = new ArrayList<>();
    List<Expression> callErrors = new ArrayList<>(List.of(rowError));
    for (AggregateCall call : aggregate.aggregates()) {
      Expression error =
          mergeErrors(input.getFirstError(call.arguments()), input.getOrderError(call.order()));
      callErrors.add(aggregateCallError(error, call.filter()));
      calls.add(
          new AggregateCall(
              call.output(),
              call.name(),
              call.order().isEmpty() || !call.isDistinct()
                  ? guardOverflow(call.name(), call.arguments(), aggregate)
                  : call.arguments(),
              call.isDistinct(),
              call.filter(),
              call.order()));
    }
    calls.forEach(call -> errors.put(call.output(), mergeErrors(callErrors)));
    calls.addAll(errorCalls.values());
    return spreadKeyErrors(
        ErrorRelation.create(
            Plans.createAggregate(rows.build(), keys, List.copyOf(calls)),
            errors,
            rowError,
            context),
        aggregate.keys(),
        aggregate.aggregates().stream().map(AggregateCall::output).toList());
  }

  /** An error of one row is an error of the results of its whole partition. */
  ErrorRelation rewriteWindow(Window window) {
    List<Column> keys = new ArrayList<>(window.partitionKeys());
    Expression rangeError =
        mergeErrors(
            window.calls().stream()
                .map(WindowCall::frame)
                .filter(frame -> frame.unit() == WindowFrame.Unit.RANGE)
                .map(this::getFrameError)
                .toList());
    Expression partitionError =
        mergeErrors(
            aggregateError(
                mergeErrors(input.rowError(), input.getOrderError(window.order()), rangeError)),
            addErrorKey(keys));
    Map<Column, Expression> errors = new HashMap<>(input.valueErrors());
    List<WindowCall> calls = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      Expression error = aggregateCallError(input.getFirstError(call.arguments()), call.filter());
      errors.put(
          call.output(),
          mergeErrors(partitionError, aggregateError(getFrameError(call.frame())), error));
      List<Column> arguments = guardOverflow(call.name(), call.arguments(), window);
      calls.add(
          new WindowCall(
              call.output(),
              call.name(),
              arguments,
              call.filter(),
              replaceFailedOffsets(call.frame())));
    }
    List<SortKey> order = replaceFailedRangeKeys(window.order(), rangeError);
    return spreadKeyErrors(
        ErrorRelation.create(
            new Window(appendPartitionErrors(keys), keys, order, calls),
            errors,
            input.rowError(),
            context),
        window.partitionKeys(),
        window.calls().stream().map(WindowCall::output).toList());
  }

  private Expression getFrameError(WindowFrame frame) {
    return mergeErrors(input.getError(frame.start().value()), input.getError(frame.end().value()));
  }

  /** The operator refuses the NULL that stands for a failed offset. */
  private WindowFrame replaceFailedOffsets(WindowFrame frame) {
    return frame.unit() == WindowFrame.Unit.RANGE
        ? frame
        : new WindowFrame(
            frame.unit(),
            replaceFailedOffset(frame.start()),
            replaceFailedOffset(frame.end()),
            frame.exclusion());
  }

  private WindowFrame.Bound replaceFailedOffset(WindowFrame.Bound bound) {
    Column offset = bound.value();
    Expression error = input.getError(offset);
    return offset == null || error.equals(NO_ERROR)
        ? bound
        : new WindowFrame.Bound(
            bound.kind(),
            rows.addColumn(
                offset.name(),
                new Case(List.of(new IsNull(error), offset, new Constant(offset.type(), 0L)))));
  }

  /** The operator ignores the RANGE bounds of a row whose sort key is NULL. */
  private List<SortKey> replaceFailedRangeKeys(List<SortKey> order, Expression rangeError) {
    if (rangeError.equals(NO_ERROR)) {
      return order;
    }
    SortKey key = order.getFirst();
    Column column =
        rows.addColumn(
            key.column().name(), Predicates.createGuarded(new IsNull(rangeError), key.column()));
    return List.of(new SortKey(column, key.isDescending(), key.isNullsFirst()));
  }

  ErrorRelation rewriteSort(Sort sort) {
    return ErrorRelation.create(
        new Sort(input.plan(), sort.order()),
        input.valueErrors(),
        mergeErrors(input.rowError(), input.getOrderError(sort.order())),
        context);
  }

  ErrorRelation rewriteLimit(Limit original) {
    Limit limit = (Limit) NodeExpressions.mapExpressions(original, scope::createRaising);
    Expression error = mergeErrors(input.rowError(), input.getOrderError(limit.order()));
    boolean skipsRows =
        !(limit.offset() instanceof Constant offset
            && (offset.value() == null || offset.equals(Predicates.ZERO)));
    List<SortKey> order = limit.order();
    if (skipsRows) {
      error = aggregateError(error);
    } else if (!order.isEmpty()) {
      order = sortErrorsFirst(error, order);
    }
    PlanNode limited =
        new Limit(
            appendPartitionErrors(List.of()),
            order,
            limit.count(),
            limit.offset(),
            limit.withTies());
    return failColumns(limited, limit.getOutputColumns(), error);
  }

  ErrorRelation rewriteTopN(TopNPerKey top) {
    List<Column> keys = new ArrayList<>(top.keys());
    Expression error =
        mergeErrors(input.rowError(), addErrorKey(keys), input.getOrderError(top.order()));
    List<SortKey> order = sortErrorsFirst(error, top.order());
    List<Column> columns =
        top.getOutputColumns().stream().filter(column -> !keys.contains(column)).toList();
    return spreadKeyErrors(
        failColumns(
            new TopNPerKey(rows.build(), keys, order, top.count(), top.isPartial()),
            columns,
            error),
        top.keys(),
        columns);
  }

  /**
   * A row with a failed key could belong to any group that agrees with it in its other {@code
   * keys}. Adds its error to the {@code results} of all those groups of {@code output}.
   */
  private ErrorRelation spreadKeyErrors(
      ErrorRelation output, List<Column> keys, List<Column> results) {
    List<Expression> keyErrors =
        keys.stream()
            .map(output::getError)
            .filter(error -> !error.equals(NO_ERROR))
            .distinct()
            .toList();
    if (keyErrors.isEmpty() || results.isEmpty()) {
      return output;
    }
    ErrorRelation spread = output;
    List<Expression> multipleErrors = new ArrayList<>();
    for (int index = 0; index < keyErrors.size(); index++) {
      Expression error = keyErrors.get(index);
      spread =
          spreadError(
              spread,
              error,
              keys.stream().filter(key -> !output.getError(key).equals(error)).toList(),
              results);
      if (index > 0) {
        multipleErrors.add(
            Predicates.createGuarded(
                Predicates.createIsNotNull(error), mergeErrors(keyErrors.subList(0, index))));
      }
    }
    // A row with several failed keys is only known to agree in those that cannot fail.
    return multipleErrors.isEmpty()
        ? spread
        : spreadError(
            spread,
            mergeErrors(multipleErrors),
            keys.stream().filter(key -> output.getError(key).equals(NO_ERROR)).toList(),
            results);
  }

  private ErrorRelation spreadError(
      ErrorRelation output, Expression error, List<Column> partitionKeys, List<Column> results) {
    Projection groups = context.createProjection(output.plan());
    AggregateCall call = context.createAggregate("min", groups.addColumn("error", error));
    return ErrorRelation.create(
        new Window(groups.build(), partitionKeys, List.of(), List.of(createPartitionCall(call))),
        output.addError(results, call.output()),
        output.rowError(),
        context);
  }

  private static WindowCall createPartitionCall(AggregateCall call) {
    return new WindowCall(call.output(), call.name(), call.arguments(), null, WindowFrame.DEFAULT);
  }

  /**
   * A failed row may have displaced another row, so no later condition on its {@code columns} may
   * remove its {@code error}.
   */
  private ErrorRelation failColumns(PlanNode plan, List<Column> columns, Expression error) {
    return ErrorRelation.create(plan, input.addError(columns, error), error, context);
  }

  private List<SortKey> sortErrorsFirst(Expression error, List<SortKey> order) {
    return error.equals(NO_ERROR)
        ? order
        : ImmutableLists.concatenate(
            List.of(new SortKey(rows.addColumn("is_valid", new IsNull(error)), false, false)),
            order);
  }

  /** Adds the error of {@code keys} to them, which separates failed keys from NULL; returns it. */
  private Expression addErrorKey(List<Column> keys) {
    Expression error = input.getFirstError(keys);
    if (error.equals(NO_ERROR)) {
      return NO_ERROR;
    }
    keys.add(rows.addColumn("error", error));
    return keys.getLast();
  }

  /** Keeps the errors of outer rows out of the arguments, where they would prevent a range join. */
  private Expression aggregateRowError() {
    List<Expression> errors = new ArrayList<>();
    for (Expression error : ErrorRelation.listErrors(input.rowError())) {
      if (error.equals(NO_ERROR) || context.readsOutput(error, input.plan())) {
        errors.add(aggregateError(error));
        continue;
      }
      AggregateCall rowCount =
          errorCalls.computeIfAbsent(
              rows.addColumn("row", Constant.TRUE), _ -> context.createAggregate("count"));
      errors.add(
          Predicates.createGuarded(
              new Comparison(ComparisonOperator.GREATER, rowCount.output(), Predicates.ZERO),
              error));
    }
    return mergeErrors(errors);
  }

  private Expression aggregateCallError(Expression argumentError, @Nullable Column filter) {
    return aggregateError(
        mergeErrors(
            input.getError(filter),
            filter == null || argumentError.equals(NO_ERROR)
                ? argumentError
                : Predicates.createGuarded(filter, argumentError)));
  }

  private Expression aggregateError(Expression error) {
    return error.equals(NO_ERROR)
        ? NO_ERROR
        : errorCalls
            .computeIfAbsent(
                rows.addColumn("error", error), column -> context.createAggregate("min", column))
            .output();
  }

  private PlanNode appendPartitionErrors(List<Column> keys) {
    List<WindowCall> calls =
        errorCalls.values().stream().map(ErrorGroups::createPartitionCall).toList();
    return calls.isEmpty() ? rows.build() : new Window(rows.build(), keys, List.of(), calls);
  }

  /**
   * An aggregate raises its own overflow, and a JSON aggregate the error of a key or value. Guards
   * each argument of {@code functionName} that can cause an observed error.
   */
  private List<Column> guardOverflow(String functionName, List<Column> arguments, PlanNode node) {
    boolean hasOverflowed =
        !Collections.disjoint(scope.observedStates(), ExpressionFailures.OVERFLOW_STATES);
    boolean convertsToJson = functionName.startsWith("json") && !scope.observedStates().isEmpty();
    return arguments.stream()
        .map(
            argument ->
                convertsToJson || (hasOverflowed && canOverflow(argument.type()))
                    ? guardColumn(argument, node)
                    : argument)
        .toList();
  }

  private static boolean canOverflow(SqlType type) {
    return type.getPhysicalType() == PhysicalType.DOUBLE
        || type.kind() == TypeKind.INTERVAL
        || (type.kind() == TypeKind.NUMERIC && type.getPhysicalType() != PhysicalType.LONG);
  }

  /**
   * Returns {@code column} as an immovable expression that reads the outer columns of {@code node},
   * so that only the groups of outer rows are aggregated.
   */
  private Column guardColumn(Column column, PlanNode node) {
    List<Expression> tests = new ArrayList<>(List.of(Predicates.createIsNotNull(column)));
    context.properties.getFreeColumns(node).forEach(outer -> tests.add(new IsNull(outer)));
    return rows.addColumn(
        column.name(), DeferredErrors.markFailing(Predicates.createGuarded(new Or(tests), column)));
  }
}
