package dev.convoy.plan.node;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the columns that one node names outside its expressions, such as keys and outputs. */
final class ColumnReferences {
  private ColumnReferences() {}

  /**
   * Maps the columns outside expressions: those read by {@code read}, those defined by {@code
   * define}.
   */
  static PlanNode mapReferences(
      PlanNode node, UnaryOperator<Column> read, UnaryOperator<Column> define) {
    return switch (node) {
      case Scan scan ->
          new Scan(
              scan.table(),
              mapAll(scan.columns(), define),
              scan.ordinals(),
              scan.outputCount(),
              scan.filter(),
              mapRuntimeFilters(scan.runtimeFilters(), define),
              scan.split());
      case Values values -> new Values(mapAll(values.columns(), define), values.rows());
      case Project project ->
          new Project(
              project.input(),
              mapAll(
                  project.assignments(),
                  item -> new Assignment(define.apply(item.column()), item.expression())));
      case Join join ->
          new Join(
              join.kind(),
              join.left(),
              join.right(),
              join.condition(),
              mapOutput(join.mark(), define));
      case Apply apply ->
          new Apply(
              apply.kind(),
              apply.left(),
              apply.right(),
              apply.condition(),
              mapOutput(apply.mark(), define),
              apply.guard());
      case HashJoin join ->
          new HashJoin(
              join.kind(),
              join.left(),
              join.right(),
              mapKeys(join.keys(), read),
              join.residual(),
              mapOutput(join.mark(), define),
              join.buildsLeft(),
              join.isBuildShared(),
              mapRuntimeFilters(join.runtimeFilters(), read),
              mapAll(join.columns(), define));
      case Choice choice ->
          new Choice(
              choice.description(),
              mapAll(choice.columns(), define),
              choice.forms(),
              choice.strategies());
      case Aggregate aggregate ->
          new Aggregate(
              aggregate.input(),
              mapAll(aggregate.keys(), read),
              mapCalls(aggregate.aggregates(), read, define),
              aggregate.isPartial());
      case Window window ->
          new Window(
              window.input(),
              mapAll(window.partitionKeys(), read),
              mapOrder(window.order(), read),
              mapAll(window.calls(), call -> mapCall(call, read, define)));
      case Sort sort -> new Sort(sort.input(), mapOrder(sort.order(), read));
      case Limit limit ->
          new Limit(
              limit.input(),
              mapOrder(limit.order(), read),
              limit.count(),
              limit.offset(),
              limit.withTies());
      case TopNPerKey top ->
          new TopNPerKey(
              top.input(),
              mapAll(top.keys(), read),
              mapOrder(top.order(), read),
              top.count(),
              top.isPartial());
      case UnionAll union ->
          new UnionAll(
              union.inputs(),
              mapAll(union.columns(), define),
              mapAll(union.inputColumns(), columns -> mapAll(columns, read)));
      case Expand expand ->
          new Expand(
              expand.input(),
              mapAll(
                  expand.calls(),
                  call ->
                      new SetFunctionCall(
                          define.apply(call.output()), call.name(), call.arguments())),
              mapOptional(expand.ordinality(), define));
      case RecursiveUnion union ->
          new RecursiveUnion(
              union.workTableId(),
              union.initial(),
              union.step(),
              mapAll(union.columns(), define),
              mapAll(union.inputColumns(), columns -> mapAll(columns, read)),
              union.isDistinct());
      case WorkTableScan scan ->
          new WorkTableScan(scan.workTableId(), mapAll(scan.columns(), define));
      case SpoolScan scan ->
          new SpoolScan(scan.spoolId(), mapAll(scan.columns(), define), scan.producerColumns());
      case RangeGroupJoin join ->
          new RangeGroupJoin(
              join.left(),
              join.right(),
              mapKeys(join.keys(), read),
              read.apply(join.position()),
              mapBound(join.lower(), read),
              mapBound(join.upper(), read),
              mapRange(join.secondRange(), read),
              mapCalls(join.aggregates(), read, define));
      case AsOfJoin join ->
          new AsOfJoin(
              join.left(),
              join.right(),
              mapKeys(join.keys(), read),
              mapOrder(join.order(), read),
              read.apply(join.position()),
              mapBound(join.lower(), read),
              mapBound(join.upper(), read),
              join.count());
      case RangeSelfJoin join ->
          new RangeSelfJoin(
              join.input(),
              read.apply(join.role()),
              mapKeys(join.keys(), read),
              mapOrder(join.order(), read),
              join.lower(),
              join.upper(),
              mapCalls(join.aggregates(), read, define),
              mapAll(join.columns(), read));
      case RangeCollapse collapse ->
          new RangeCollapse(
              collapse.rows(),
              collapse.ranges(),
              mapKeys(collapse.keys(), read),
              requireNonNull(mapRange(collapse.range(), read)),
              mapRange(collapse.secondRange(), read),
              mapCalls(collapse.aggregates(), read, define),
              collapse.rangeLimit());
      case RangeDeviations(
              var input,
              var keys,
              var position,
              var isSuffix,
              var value,
              var results) ->
          new RangeDeviations(
              input,
              mapAll(keys, read),
              read.apply(position),
              read.apply(isSuffix),
              read.apply(value),
              new RangeDeviations.Results(
                  define.apply(results.count()),
                  define.apply(results.mean()),
                  define.apply(results.low()),
                  define.apply(results.high())));
      case RangeSlices(var input, var step, var definition) ->
          new RangeSlices(
              input,
              step,
              new RangeSlices.Definition(
                  mapAll(definition.keys(), read),
                  definition.spreadKeys(),
                  mapOrder(definition.order(), read),
                  read.apply(definition.role()),
                  mapCalls(definition.merges(), read, read),
                  define.apply(definition.receiver())));
      case Exchange exchange ->
          new Exchange(
              exchange.exchangeId(),
              exchange.input(),
              exchange.source(),
              mapRouting(exchange.routing(), read));
      case Filter _, With _ -> node;
    };
  }

  private static Routing mapRouting(Routing routing, UnaryOperator<Column> mapper) {
    if (routing instanceof Routing.SkewedHash skewed) {
      return new Routing.SkewedHash(
          mapper.apply(skewed.key()), skewed.frequentValues(), skewed.replicatesFrequent());
    }
    if (routing instanceof Routing.Relayed relayed) {
      return new Routing.Relayed(
          mapper.apply(relayed.key()), relayed.spreadKeys(), relayed.replicates());
    }
    if (routing instanceof Routing.Merge merge) {
      return new Routing.Merge(mapOrder(merge.order(), mapper));
    }
    return routing instanceof Routing.Hash hash
        ? new Routing.Hash(mapAll(hash.keys(), mapper))
        : routing;
  }

  private static List<AggregateCall> mapCalls(
      List<AggregateCall> calls, UnaryOperator<Column> read, UnaryOperator<Column> define) {
    return mapAll(
        calls,
        call ->
            new AggregateCall(
                define.apply(call.output()),
                call.name(),
                mapAll(call.arguments(), read),
                call.isDistinct(),
                mapOptional(call.filter(), read),
                mapOrder(call.order(), read)));
  }

  private static WindowCall mapCall(
      WindowCall call, UnaryOperator<Column> read, UnaryOperator<Column> define) {
    WindowFrame frame = call.frame();
    return new WindowCall(
        define.apply(call.output()),
        call.name(),
        mapAll(call.arguments(), read),
        mapOptional(call.filter(), read),
        new WindowFrame(
            frame.unit(),
            new WindowFrame.Bound(frame.start().kind(), mapOptional(frame.start().value(), read)),
            new WindowFrame.Bound(frame.end().kind(), mapOptional(frame.end().value(), read)),
            frame.exclusion()));
  }

  private static List<SortKey> mapOrder(List<SortKey> order, UnaryOperator<Column> mapper) {
    return mapAll(
        order,
        key -> new SortKey(mapper.apply(key.column()), key.isDescending(), key.isNullsFirst()));
  }

  private static List<JoinKey> mapKeys(List<JoinKey> keys, UnaryOperator<Column> mapper) {
    return mapAll(
        keys,
        key -> new JoinKey(mapper.apply(key.left()), mapper.apply(key.right()), key.isNullSafe()));
  }

  private static List<RuntimeFilter> mapRuntimeFilters(
      List<RuntimeFilter> filters, UnaryOperator<Column> mapper) {
    return mapAll(
        filters,
        filter ->
            new RuntimeFilter(filter.filterId(), mapper.apply(filter.column()), filter.operator()));
  }

  private static @Nullable RangeCondition mapRange(
      @Nullable RangeCondition range, UnaryOperator<Column> mapper) {
    return range == null
        ? null
        : new RangeCondition(
            mapper.apply(range.position()),
            mapBound(range.lower(), mapper),
            mapBound(range.upper(), mapper));
  }

  private static @Nullable RangeBound mapBound(
      @Nullable RangeBound bound, UnaryOperator<Column> mapper) {
    return bound == null ? null : new RangeBound(mapper.apply(bound.column()), bound.isInclusive());
  }

  private static @Nullable Mark mapOutput(@Nullable Mark mark, UnaryOperator<Column> mapper) {
    return mark == null ? null : new Mark(mapper.apply(mark.output()), mark.test());
  }

  private static @Nullable Column mapOptional(
      @Nullable Column column, UnaryOperator<Column> mapper) {
    return column == null ? null : mapper.apply(column);
  }

  static <T> List<T> mapAll(List<T> elements, UnaryOperator<T> mapper) {
    List<T> mapped = new ArrayList<>(elements.size());
    for (T element : elements) {
      mapped.add(mapper.apply(element));
    }
    return Collections.unmodifiableList(mapped);
  }
}
