package dev.convoy.server.local;

import com.google.common.primitives.Ints;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.BatchSplitter;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.function.NodeActions;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Compiles the steps of a {@link LocalPlan}, from its source upward. */
final class LocalPlanBuilder {
  private final List<Column> parameters;
  private final EvaluationContext evaluation;
  private final Function<LocalRun, BatchSource> source;
  private final List<LocalPlan.Step> steps = new ArrayList<>();
  private List<Column> columns;

  LocalPlanBuilder(
      List<Column> parameters,
      EvaluationContext evaluation,
      List<Column> columns,
      Function<LocalRun, BatchSource> source) {
    this.parameters = parameters;
    this.evaluation = evaluation;
    this.columns = columns;
    this.source = source;
  }

  LocalPlan build(List<Column> outputColumns) {
    int[] indexes = ColumnLayout.getIndexes(columns, outputColumns);
    steps.add((rows, _) -> rows.selectColumns(indexes));
    return new LocalPlan(source, List.copyOf(steps));
  }

  LocalPlanBuilder addProjection(List<Assignment> assignments) {
    steps.add(compileValues(assignments.stream().map(Assignment::expression).toList()));
    columns = assignments.stream().map(Assignment::column).toList();
    return this;
  }

  LocalPlanBuilder addColumns(List<Assignment> assignments) {
    return addProjection(
        ImmutableLists.concatenate(
            columns.stream().map(column -> new Assignment(column, column)).toList(), assignments));
  }

  LocalPlanBuilder addFilter(Expression predicate) {
    LookupJoin.Condition condition = compileCondition(predicate);
    RowSelector selector = new RowSelector(ColumnLayout.getTypes(columns));
    steps.add(
        (rows, run) -> {
          int[] selected = condition.selectRows(rows, run);
          run.retainRows(selected);
          return selected.length == rows.getRowCount()
              ? rows
              : selector.selectRows(rows, selected, selected.length);
        });
    return this;
  }

  /** Joins each row with the row of {@code scan} that {@code match} selects. */
  LocalPlanBuilder addLookup(Scan scan, KeyMatch match, boolean isOuter) {
    LocalPlan.Step keys = compileValues(match.key());
    columns = ImmutableLists.concatenate(columns, scan.columns());
    steps.add(
        new LookupJoin(
            scan,
            keys,
            match.residual().equals(Constant.TRUE) ? null : compileCondition(match.residual()),
            isOuter));
    return this;
  }

  /** Makes a run decline if two rows may have equal {@code keys}. */
  LocalPlanBuilder requireDistinct(List<Column> keys) {
    LocalRun.declineUnless(!keys.isEmpty());
    int[] indexes = ColumnLayout.getIndexes(columns, keys);
    VectorHasher hasher = new VectorHasher();
    steps.add(
        (rows, run) -> {
          long[] hashes = new long[rows.getRowCount()];
          hasher.hashRows(rows, indexes, hashes);
          Set<Long> seenHashes = run.getSeenHashes(hasher);
          for (long hash : hashes) {
            LocalRun.declineUnless(seenHashes.add(hash));
          }
          return rows;
        });
    return this;
  }

  private LocalPlan.Step compileValues(List<Expression> values) {
    List<Column> input = ImmutableLists.concatenate(columns, parameters);
    int[] indexes =
        values.stream()
            .mapToInt(value -> value instanceof Column column ? input.indexOf(column) : -1)
            .toArray();
    if (!Ints.contains(indexes, -1)) {
      return (rows, run) -> run.appendParameters(rows).selectColumns(indexes);
    }
    values.forEach(value -> requireEvaluable(value, input));
    List<CompiledExpression> expressions =
        ExpressionCompiler.compileSplittable(values, input, evaluation);
    int maxRowCount = BatchSplitter.getMaxRowCount(values);
    return (rows, run) ->
        run.compute(
            () -> {
              LocalRun.declineUnless(rows.getRowCount() <= maxRowCount);
              Batch arguments = run.appendParameters(rows);
              Vector[] vectors = new Vector[expressions.size()];
              Arrays.setAll(vectors, index -> expressions.get(index).evaluate(arguments));
              return new Batch(rows.getRowCount(), vectors);
            });
  }

  private LookupJoin.Condition compileCondition(Expression predicate) {
    List<Column> input = ImmutableLists.concatenate(columns, parameters);
    requireEvaluable(predicate, input);
    CompiledFilter filter = ExpressionCompiler.compileFilter(predicate, input, evaluation);
    return (rows, run) -> {
      int[] selected = new int[rows.getRowCount()];
      return Arrays.copyOf(
          selected, run.compute(() -> filter.selectRows(run.appendParameters(rows), selected)));
    };
  }

  /** A run that declines must have had no side effect but nextval, which its caller undoes. */
  static void requireEvaluable(Expression expression, List<Column> input) {
    LocalRun.declineUnless(
        !Expressions.containsMatch(
            expression,
            node ->
                node instanceof Column column
                    ? !input.contains(column)
                    : Expressions.isSideEffectCall(node) || maySetSequence(node)));
  }

  private static boolean maySetSequence(Expression node) {
    return node instanceof Call call
        && call.function().name().equals(NodeActions.SEQUENCE_FUNCTION_NAME)
        && !(call.arguments().get(1) instanceof Constant(_, String name) && !name.equals("setval"));
  }
}
