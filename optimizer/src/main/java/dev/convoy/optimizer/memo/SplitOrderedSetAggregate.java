package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.aggregate.OrderedSets;
import dev.convoy.types.function.Coarsening;
import dev.convoy.types.numeric.Fractions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * <pre>
 * Aggregate[K, f(ORDER BY x), g(y)](R) = Aggregate[K, weighted_f(n ORDER BY x), merge(s)](Aggregate[K + x, n := count(*), s := g(y)](R))
 * </pre>
 *
 * The inner aggregate reduces a large group only if x repeats. For percentiles, a first pass over
 * the large groups makes it repeat: it computes the same percentiles of {@code coarsen(x)}, which
 * are the buckets that hold the results. The second pass replaces x by {@code coarsen(x)} in all
 * other buckets. That keeps every rank within the buckets that matter. Requires one sort column and
 * constant, valid fractions.
 */
final class SplitOrderedSetAggregate implements ExplorationRule {
  private static final double MIN_ROW_COUNT = 100_000;
  private static final int MAX_LARGE_GROUPS_PER_WORKER = 4;

  /**
   * About as many buckets hold values, and as many values of one worker lie in the buckets that
   * matter.
   */
  private static final double ROWS_PER_SUMMARY = 500;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)) {
      return List.of();
    }
    List<AggregateCall> calls =
        aggregate.aggregates().stream().filter(call -> !AggregateSplit.isSplittable(call)).toList();
    if (calls.isEmpty()
        || !calls.stream()
            .allMatch(
                call ->
                    AggregateRegistry.isOrderedSet(call.name())
                        && call.order()
                            .getFirst()
                            .column()
                            .equals(calls.getFirst().order().getFirst().column()))) {
      return List.of();
    }
    Map<Column, Constant> fractions = new LinkedHashMap<>();
    for (Column column : calls.stream().flatMap(call -> call.arguments().stream()).toList()) {
      Constant constant = findConstant(column, aggregate.input());
      if (constant == null
          || Fractions.isInvalidFraction(constant.value())
          || aggregate.keys().contains(column)) {
        return List.of();
      }
      fractions.put(column, constant);
    }
    if (aggregate.keys().contains(calls.getFirst().order().getFirst().column())
        || !memo.isPromising(memo.getEstimate(aggregate.input()).rowCount() >= MIN_ROW_COUNT)) {
      return List.of();
    }
    return new Builder(aggregate, calls, fractions, memo).createAlternatives();
  }

  private static @Nullable Constant findConstant(Column column, PlanNode input) {
    if (Memo.skipColumnSelections(input) instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.column().equals(column)
            && assignment.expression() instanceof Constant constant) {
          return constant;
        }
      }
    }
    return null;
  }

  /**
   * Keeps the rows whose {@code key} is in {@code values}, or the others, as early as possible, so
   * that a scan can skip blocks.
   */
  static PlanNode selectKeys(PlanNode node, Column key, List<Constant> values, boolean isMember) {
    Expression predicate =
        isMember
            ? Expressions.createMembership(key, values)
            : Expressions.createNonMembership(key, values);
    if (node instanceof Project project && project.input().getOutputColumns().contains(key)) {
      return new Project(selectKeys(project.input(), key, values, isMember), project.assignments());
    }
    if (!(node instanceof Filter filter)) {
      return new Filter(node, predicate);
    }
    List<Expression> conjuncts = Expressions.getConjuncts(filter.predicate());
    List<Expression> narrowed =
        conjuncts.stream().map(conjunct -> narrowList(conjunct, key, values, isMember)).toList();
    return new Filter(
        filter.input(),
        Expressions.createConjunction(
            narrowed.equals(conjuncts)
                ? ImmutableLists.concatenate(conjuncts, List.of(predicate))
                : narrowed));
  }

  /** One shorter list is estimated better than two tests of the same key. */
  private static Expression narrowList(
      Expression conjunct, Column key, List<Constant> values, boolean isMember) {
    if (!(conjunct instanceof InList list)
        || !list.operand().equals(key)
        || !(key.type().isInteger() || key.type().kind() == TypeKind.TEXT)) {
      return conjunct;
    }
    List<@Nullable Object> members = values.stream().map(Constant::value).toList();
    List<Constant> remaining =
        list.values().stream()
            .filter(item -> item.value() != null && members.contains(item.value()) == isMember)
            .toList();
    return remaining.isEmpty() ? conjunct : new InList(key, remaining);
  }

  private record Builder(
      Aggregate aggregate, List<AggregateCall> calls, Map<Column, Constant> fractions, Memo memo) {
    List<PlanNode> createAlternatives() {
      PlanNode input = aggregate.input();
      PlanNode counted =
          mergeCounts(
              List.of(countValues(new PlanCopier.Copy(input, Map.of()), getValue(), false)));
      if (!Coarsening.isSupported(getValue().type())
          || calls.stream().anyMatch(call -> call.arguments().isEmpty())) {
        return List.of(counted);
      }
      RelationEstimate estimate = memo.getEstimate(input);
      int workerCount = memo.context.model().getWorkerCount();
      boolean areAllLarge =
          estimate.getDistinctCount(aggregate.keys())
              <= MAX_LARGE_GROUPS_PER_WORKER * (workerCount + 4.0);
      List<Constant> frequentKeys =
          aggregate.keys().isEmpty()
              ? List.of()
              : estimate.getFrequentKeys(aggregate.keys().getFirst(), 0.75 / workerCount);
      List<PlanNode> alternatives = new ArrayList<>();
      if (areAllLarge) {
        alternatives.add(createTwoPasses(List.of()));
      }
      if (!frequentKeys.isEmpty()) {
        alternatives.add(createTwoPasses(frequentKeys));
      }
      return alternatives.isEmpty() ? List.of(counted) : alternatives;
    }

    /** Reads the groups of {@code frequentKeys} twice, or all groups if there are none. */
    private PlanNode createTwoPasses(List<Constant> frequentKeys) {
      PlanNode input = aggregate.input();
      boolean canRescan =
          Determinism.isDeterministic(input)
              && FilteredScan.find(Memo.skipColumnSelections(input).getInputs().getFirst()) != null;
      SpooledInput spool = new SpooledInput(input, memo);
      if (!canRescan) {
        // The estimates below need the spool to be known.
        memo.insertEstimatedNode(spool.defineFor(spool.readOriginal()), UnaryOperator.identity());
      }
      PlanNode source = canRescan ? input : spool.readOriginal();
      List<PlanNode> parts = new ArrayList<>();
      if (frequentKeys.isEmpty()) {
        parts.add(summarizeGroups(source));
      } else {
        Column key = aggregate.keys().getFirst();
        PlanCopier.Copy others =
            PlanCopier.copy(selectKeys(source, key, frequentKeys, false), memo.context.ids());
        // The estimate of a union has the skew of its first branch.
        parts.add(keepValues(others));
        parts.add(summarizeGroups(selectKeys(source, key, frequentKeys, true)));
      }
      return canRescan ? mergeCounts(parts) : spool.defineFor(mergeCounts(parts));
    }

    private Column getValue() {
      return calls.getFirst().order().getFirst().column();
    }

    private List<AggregateCall> getOtherCalls() {
      return aggregate.aggregates().stream().filter(AggregateSplit::isSplittable).toList();
    }

    /**
     * Returns the keys, {@code value}, a weight for each ordered-set call, and the states of the
     * other calls.
     */
    private Aggregate countValues(PlanCopier.Copy rows, Column value, boolean isPartial) {
      List<AggregateCall> partialCalls = new ArrayList<>();
      for (AggregateCall call : Stream.concat(calls.stream(), getOtherCalls().stream()).toList()) {
        boolean isWeight = calls.contains(call);
        partialCalls.add(
            new AggregateCall(
                createColumn(
                    isWeight ? "weight" : call.name(),
                    isWeight ? SqlType.BIGINT : call.output().type()),
                isWeight ? "count" : call.name(),
                isWeight ? List.of() : call.arguments().stream().map(rows::getColumn).toList(),
                false,
                call.filter() == null ? null : rows.getColumn(call.filter()),
                List.of()));
      }
      return new Aggregate(
          rows.plan(),
          Stream.concat(aggregate.keys().stream().map(rows::getColumn), Stream.of(value)).toList(),
          partialCalls,
          isPartial);
    }

    /** As {@link #countValues}, for small groups, in which a value rarely repeats on one worker. */
    private PlanNode keepValues(PlanCopier.Copy rows) {
      Aggregate counts = countValues(rows, rows.getColumn(getValue()), true);
      if (!counts.aggregates().stream()
          .allMatch(call -> call.arguments().isEmpty() && call.filter() == null)) {
        return counts;
      }
      return new Project(
          rows.plan(),
          counts.getOutputColumns().stream()
              .map(
                  column ->
                      new Assignment(
                          column,
                          counts.keys().contains(column)
                              ? column
                              : new Constant(SqlType.BIGINT, 1L)))
              .toList());
    }

    private PlanNode mergeCounts(List<PlanNode> parts) {
      List<Column> states =
          parts.getFirst().getOutputColumns().stream()
              .skip(aggregate.keys().size() + 1L)
              .map(state -> createColumn(state.name(), state.type()))
              .toList();
      List<Column> columns =
          Stream.of(aggregate.keys(), List.of(getValue()), states).flatMap(List::stream).toList();
      PlanNode counts =
          parts.size() > 1
              ? new UnionAll(
                  List.copyOf(parts),
                  columns,
                  parts.stream().map(PlanNode::getOutputColumns).toList())
              : new Project(
                  parts.getFirst(),
                  IntStream.range(0, columns.size())
                      .mapToObj(
                          i ->
                              new Assignment(
                                  columns.get(i), parts.getFirst().getOutputColumns().get(i)))
                      .toList());
      if (parts.size() > 1) {
        memo.insertEstimatedNode(
            counts, estimate -> estimate.removeFrequentKeys(aggregate.keys(), estimate.rowCount()));
      }
      List<AggregateCall> mergingCalls =
          aggregate.aggregates().stream()
              .map(
                  call ->
                      calls.contains(call)
                          ? new AggregateCall(
                              call.output(),
                              OrderedSets.WEIGHTED_PREFIX + call.name(),
                              ImmutableLists.concatenate(
                                  call.arguments(), List.of(states.get(calls.indexOf(call)))),
                              false,
                              null,
                              call.order())
                          : new AggregateCall(
                              call.output(),
                              requireNonNull(call.findMergingName()),
                              List.of(states.get(calls.size() + getOtherCalls().indexOf(call)))))
              .toList();
      return new Aggregate(appendColumns(counts, fractions), aggregate.keys(), mergingCalls, false);
    }

    /** The two passes over the rows of large groups. */
    private Aggregate summarizeGroups(PlanNode source) {
      Aggregate buckets = findBuckets(PlanCopier.copy(source, memo.context.ids()));
      PlanCopier.Copy rows = PlanCopier.copy(source, memo.context.ids());
      Expression hasSameKey =
          Expressions.createConjunction(
              IntStream.range(0, aggregate.keys().size())
                  .<Expression>mapToObj(
                      i ->
                          new Comparison(
                              ComparisonOperator.NOT_DISTINCT,
                              rows.getColumn(aggregate.keys().get(i)),
                              buckets.keys().get(i)))
                  .toList());
      Column bucket = createColumn("bucket", getValue().type());
      Expression isIrrelevant =
          Expressions.createConjunction(
              buckets.aggregates().stream()
                  .<Expression>map(
                      call -> new Comparison(ComparisonOperator.NOT_EQUAL, bucket, call.output()))
                  .toList());
      Column value = createColumn("summary", getValue().type());
      PlanNode summarized =
          appendColumns(
              new Join(JoinKind.INNER, appendBucket(rows, bucket), buckets, hasSameKey, null),
              Map.of(value, new Case(List.of(isIrrelevant, bucket, rows.getColumn(getValue())))));
      return removeSkew(countValues(new PlanCopier.Copy(summarized, rows.columns()), value, true));
    }

    private Aggregate findBuckets(PlanCopier.Copy rows) {
      Column bucket = createColumn("bucket", getValue().type());
      Aggregate states =
          countValues(
              new PlanCopier.Copy(appendBucket(rows, bucket), rows.columns()), bucket, true);
      Aggregate counts =
          removeSkew(
              new Aggregate(
                  states.input(),
                  states.keys(),
                  states.aggregates().subList(0, calls.size()),
                  true));
      Map<Column, Constant> scalarFractions = new LinkedHashMap<>();
      List<AggregateCall> bucketCalls = new ArrayList<>();
      for (int i = 0; i < calls.size(); i++) {
        AggregateCall call = calls.get(i);
        Object argument = requireNonNull(fractions.get(call.arguments().getFirst())).value();
        for (Object element :
            argument instanceof List<?> elements ? elements : Collections.singletonList(argument)) {
          Column fraction = createColumn("fraction", SqlType.DOUBLE);
          scalarFractions.put(fraction, new Constant(SqlType.DOUBLE, element));
          for (String name :
              call.name().equals("percentile_cont")
                  ? List.of(OrderedSets.PERCENTILE_FLOOR, OrderedSets.PERCENTILE_CEILING)
                  : List.of(call.name())) {
            bucketCalls.add(
                new AggregateCall(
                    createColumn("result_bucket", bucket.type()),
                    OrderedSets.WEIGHTED_PREFIX + name,
                    List.of(fraction, counts.aggregates().get(i).output()),
                    false,
                    null,
                    List.of(new SortKey(bucket, call.order().getFirst().isDescending(), false))));
          }
        }
      }
      return new Aggregate(
          appendColumns(counts, scalarFractions),
          counts.keys().subList(0, aggregate.keys().size()),
          bucketCalls,
          false);
    }

    /** Tells the memo that each worker returns few rows of {@code counts} for a group. */
    private Aggregate removeSkew(Aggregate counts) {
      List<Column> keys = counts.keys().subList(0, aggregate.keys().size());
      memo.insertEstimatedNode(
          counts,
          estimate ->
              estimate.removeFrequentKeys(
                  keys,
                  Math.min(
                      estimate.rowCount(),
                      ROWS_PER_SUMMARY
                          * Math.max(1, estimate.getDistinctCount(keys))
                          * memo.context.model().getWorkerCount())));
      return counts;
    }

    private PlanNode appendBucket(PlanCopier.Copy rows, Column bucket) {
      return appendColumns(
          rows.plan(),
          Map.of(
              bucket,
              memo.context
                  .expressions()
                  .createCall("coarsen", List.of(rows.getColumn(getValue())))));
    }

    private static PlanNode appendColumns(
        PlanNode input, Map<Column, ? extends Expression> values) {
      return new Project(
          input,
          Stream.concat(
                  input.getOutputColumns().stream().map(column -> new Assignment(column, column)),
                  values.entrySet().stream()
                      .map(entry -> new Assignment(entry.getKey(), entry.getValue())))
              .toList());
    }

    private Column createColumn(String name, SqlType type) {
      return memo.context.ids().createColumn(name, type);
    }
  }
}
