package dev.convoy.server.local;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.ExpandOperator;
import dev.convoy.execution.operator.ValuesOperator;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.Casts;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Translates a bound plan into the steps of a local plan, and omits the columns that nothing reads.
 */
record LocalPlanner(List<Column> parameters, EvaluationContext evaluation) {
  /**
   * Returns a builder whose rows are those of {@code plan}, with at least its columns among {@code
   * required}.
   */
  LocalPlanBuilder planNode(PlanNode plan, Set<Column> required) {
    return switch (plan) {
      case Values values -> planValues(values);
      case Project project -> {
        List<Assignment> assignments =
            project.assignments().stream()
                .filter(assignment -> required.contains(assignment.column()))
                .toList();
        yield planNode(
                project.input(),
                addReadColumns(Set.of(), Lists.transform(assignments, Assignment::expression)))
            .addProjection(assignments);
      }
      case Filter filter ->
          planFilter(filter.input(), Expressions.getConjuncts(filter.predicate()), required);
      case Join join when join.kind() == JoinKind.INNER -> planFilter(join, List.of(), required);
      case Join join when join.kind() == JoinKind.LEFT && join.right() instanceof Scan scan ->
          planLookup(join.left(), scan, Expressions.getConjuncts(join.condition()), true, required);
      case TopNPerKey top when top.count() > 0 ->
          planNode(top.input(), addReadColumns(required, top.keys())).requireDistinct(top.keys());
      case Sort sort
          when sort.order().size() == 1 && isSourceOrder(sort.input(), sort.order().getFirst()) ->
          planNode(sort.input(), required);
      case Window window
          when isNumbering(window) && !required.contains(window.calls().getFirst().output()) ->
          planNode(window.input(), required);
      case Window window -> {
        List<Assignment> calls =
            window.calls().stream()
                .map(call -> new Assignment(call.output(), getSingleRowValue(call)))
                .toList();
        Set<Column> read = addReadColumns(required, Lists.transform(calls, Assignment::expression));
        yield planNode(window.input(), addReadColumns(read, window.partitionKeys()))
            .requireDistinct(window.partitionKeys())
            .addColumns(calls);
      }
      // System tables have negative ids.
      case Scan scan when !isStoredScan(scan) && scan.table().tableId() > 0 ->
          createBuilder(
              scan.columns(),
              run ->
                  new BatchSlicer(
                      run.getEnvironment()
                          .getResidentRows()
                          .readVirtualTable(scan.table())
                          .selectColumns(Ints.toArray(scan.ordinals()))));
      case Expand expand -> planExpand(expand);
      default -> throw new LocalRun.DeclinedException();
    };
  }

  /** Returns whether {@code key} numbers the rows of the source, whose order a local plan keeps. */
  private static boolean isSourceOrder(PlanNode plan, SortKey key) {
    return switch (plan) {
      case Values values ->
          !key.isDescending() && isRowIndex(values, values.columns().indexOf(key.column()));
      case Window window when isNumbering(window) ->
          !key.isDescending() && window.calls().getFirst().output().equals(key.column());
      case Join join -> join.kind() == JoinKind.LEFT && isSourceOrder(join.left(), key);
      case Project _, Filter _, Window _, TopNPerKey _ ->
          isSourceOrder(plan.getInputs().getFirst(), key);
      default -> false;
    };
  }

  private static boolean isRowIndex(Values values, int columnIndex) {
    return columnIndex >= 0
        && IntStream.range(0, values.rows().size())
            .allMatch(
                row ->
                    values.rows().get(row).get(columnIndex) instanceof Constant(_, Long index)
                        && index == row);
  }

  private static boolean isNumbering(Window window) {
    return window.partitionKeys().isEmpty()
        && window.order().isEmpty()
        && window.calls().size() == 1
        && window.calls().getFirst().name().equals("row_number");
  }

  private LocalPlanBuilder createBuilder(
      List<Column> columns, Function<LocalRun, BatchSource> source) {
    return new LocalPlanBuilder(parameters, evaluation, columns, source);
  }

  private LocalPlanBuilder planValues(Values values) {
    if (values.rows().size() == 1) {
      return createBuilder(List.of(), _ -> BatchSource.of(List.of(new Batch(1))))
          .addProjection(
              Streams.zip(
                      values.columns().stream(), values.rows().getFirst().stream(), Assignment::new)
                  .toList());
    }
    LocalRun.declineUnless(values.rows().size() <= LocalPlan.MAX_SOURCE_ROW_COUNT);
    for (List<Expression> row : values.rows()) {
      for (Expression cell : row) {
        if (!(cell instanceof Constant)) {
          LocalPlanBuilder.requireEvaluable(cell, List.of());
        }
      }
    }
    return createBuilder(values.columns(), _ -> ValuesOperator.create(values, evaluation));
  }

  private LocalPlanBuilder planExpand(Expand expand) {
    List<Column> inputColumns = expand.input().getOutputColumns();
    LocalPlan input = planNode(expand.input(), Set.copyOf(inputColumns)).build(inputColumns);
    List<Column> argumentColumns = ImmutableLists.concatenate(inputColumns, parameters);
    NodeExpressions.getExpressions(expand)
        .forEach(argument -> LocalPlanBuilder.requireEvaluable(argument, argumentColumns));
    // As input columns, the parameters would be copied to each output row.
    return createBuilder(
        expand.getOutputColumns(),
        run ->
            new ExpandOperator(
                (Expand)
                    NodeExpressions.mapExpressions(
                        expand, argument -> run.fillParameters(argument, parameters)),
                BatchSource.of(input.collectRows(run)),
                evaluation));
  }

  private LocalPlanBuilder planFilter(
      PlanNode input, List<Expression> conjuncts, Set<Column> required) {
    return switch (input) {
      case Filter filter ->
          planFilter(filter.input(), addConjuncts(filter.predicate(), conjuncts), required);
      case Scan scan when isStoredScan(scan) -> planKeyedScan(scan, conjuncts, required);
      case Join join when join.kind() == JoinKind.INNER -> {
        boolean isRightLookedUp = !isStoredScan(join.left());
        LocalRun.declineUnless(!isRightLookedUp || isStoredScan(join.right()));
        yield planLookup(
            isRightLookedUp ? join.left() : join.right(),
            (Scan) (isRightLookedUp ? join.right() : join.left()),
            addConjuncts(join.condition(), conjuncts),
            false,
            required);
      }
      case Apply apply -> planMembership(apply, conjuncts, required);
      default ->
          planNode(input, addReadColumns(required, conjuncts))
              .addFilter(Expressions.createConjunction(conjuncts));
    };
  }

  private static boolean isStoredScan(PlanNode plan) {
    return plan instanceof Scan scan && scan.table().distribution() != TableDistribution.VIRTUAL;
  }

  /** Plans equalities on the key columns, one of which may be an IN list. */
  private LocalPlanBuilder planKeyedScan(
      Scan scan, List<Expression> conjuncts, Set<Column> required) {
    for (int index = 0; index < conjuncts.size(); index++) {
      if (conjuncts.get(index) instanceof InList(Column column, List<Constant> values)
          && KeyMatch.getKeyColumns(scan).contains(column)
          && values.stream().allMatch(value -> Casts.isIdentity(value.type(), column.type()))) {
        Column element = new Column(Integer.MAX_VALUE, "element", column.type());
        List<Expression> joinConjuncts = new ArrayList<>(conjuncts);
        joinConjuncts.set(index, new Comparison(ComparisonOperator.EQUAL, column, element));
        return planSemiJoin(
            new Values(
                List.of(element), values.stream().distinct().map(List::<Expression>of).toList()),
            scan,
            joinConjuncts,
            required);
      }
    }
    return planLookup(new Values(List.of(), List.of(List.of())), scan, conjuncts, false, required);
  }

  /** Plans {@code key IN (subquery)}, which must be one of {@code conjuncts}. */
  private LocalPlanBuilder planMembership(
      Apply apply, List<Expression> conjuncts, Set<Column> required) {
    List<Expression> others = new ArrayList<>(conjuncts);
    PlanNode target = apply.left();
    if (target instanceof Filter filter) {
      others.addAll(0, Expressions.getConjuncts(filter.predicate()));
      target = filter.input();
    }
    if (apply.mark() instanceof Mark(Column mark, Expression test)
        && target instanceof Scan scan
        && apply.guard().equals(Constant.TRUE)
        && apply.condition().equals(Constant.TRUE)
        && others.remove(mark)
        && !addReadColumns(required, others).contains(mark)) {
      return planSemiJoin(apply.right(), scan, addConjuncts(test, others), required);
    }
    throw new LocalRun.DeclinedException();
  }

  /** A volatile conjunct would be evaluated once for each repetition of a key. */
  private LocalPlanBuilder planSemiJoin(
      PlanNode source, Scan scan, List<Expression> conjuncts, Set<Column> required) {
    LocalRun.declineUnless(conjuncts.stream().noneMatch(Expressions::isVolatile));
    return planLookup(source, scan, conjuncts, false, required)
        .requireDistinct(KeyMatch.getKeyColumns(scan));
  }

  private LocalPlanBuilder planLookup(
      PlanNode source,
      Scan scan,
      List<Expression> conjuncts,
      boolean isOuter,
      Set<Column> required) {
    KeyMatch match = KeyMatch.create(scan, conjuncts);
    Set<Column> read = addReadColumns(required, conjuncts);
    List<Column> columns =
        Stream.concat(
                KeyMatch.getKeyColumns(scan).stream(),
                scan.columns().stream().filter(read::contains))
            .distinct()
            .toList();
    List<Integer> ordinals =
        columns.stream()
            .map(column -> scan.ordinals().get(scan.columns().indexOf(column)))
            .toList();
    return planNode(source, read)
        .addLookup(new Scan(scan.table(), columns, ordinals), match, isOuter);
  }

  /** Returns the value of {@code call} in a partition of one row. */
  private static Expression getSingleRowValue(WindowCall call) {
    LocalRun.declineUnless(
        call.arguments().size() == 1
            && call.filter() == null
            && call.frame().equals(WindowFrame.DEFAULT));
    return switch (call.name()) {
      case "lag" -> new Constant(call.output().type(), null);
      case "count" ->
          new Case(
              List.of(
                  new IsNull(call.arguments().getFirst()),
                  new Constant(SqlType.BIGINT, 0L),
                  new Constant(SqlType.BIGINT, 1L)));
      default -> throw new LocalRun.DeclinedException();
    };
  }

  private static List<Expression> addConjuncts(Expression predicate, List<Expression> conjuncts) {
    return ImmutableLists.concatenate(Expressions.getConjuncts(predicate), conjuncts);
  }

  private static Set<Column> addReadColumns(
      Set<Column> columns, List<? extends Expression> expressions) {
    Set<Column> all = new HashSet<>(columns);
    expressions.forEach(expression -> Expressions.collectColumns(expression, all));
    return all;
  }
}
