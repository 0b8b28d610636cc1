package dev.convoy.plan.node;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.vector.ShardFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the scan of the shards that hold frequent values of the shard key among all workers that
 * have a replica of them. Each takes every n-th range of {@code rangeWidth} row ids, which are
 * equal on all replicas although the files are not.
 *
 * <p>A physical scan carries it as the last conjunct of its filter. That conjunct is volatile,
 * because its meaning depends on the worker, and is replaced before it is evaluated.
 */
public record ScanSplit(Column rowId, long rangeWidth, List<Constant> frequentKeys) {
  private static final String FUNCTION_NAME = "split_over_replicas";

  /** Returns {@code scan}, which lacks the row id, with this split. */
  public Scan addToScan(Scan scan) {
    List<Expression> arguments =
        new ArrayList<>(List.of(rowId, new Constant(SqlType.BIGINT, rangeWidth)));
    arguments.addAll(frequentKeys);
    Call marker =
        new Call(
            new FunctionSignature(
                FUNCTION_NAME,
                arguments.stream().map(Expression::type).toList(),
                SqlType.BOOLEAN,
                false,
                false,
                true),
            arguments);
    return new Scan(
        scan.table(),
        PlanNode.concatenate(scan.columns(), List.of(rowId)),
        Stream.concat(scan.ordinals().stream(), Stream.of(TableDescriptor.ROW_ID_ORDINAL)).toList(),
        scan.outputCount(),
        Expressions.createConjunction(List.of(scan.filter(), marker)),
        scan.runtimeFilters());
  }

  /** Returns the split of {@code scan}, or null if it has none. */
  public static @Nullable ScanSplit find(Scan scan) {
    List<Expression> conjuncts = Expressions.getConjuncts(scan.filter());
    if (conjuncts.isEmpty()
        || !(conjuncts.getLast()
            instanceof Call(FunctionSignature function, List<Expression> arguments))
        || !function.name().equals(FUNCTION_NAME)) {
      return null;
    }
    return new ScanSplit(
        (Column) arguments.get(0),
        (Long) requireNonNull(((Constant) arguments.get(1)).value()),
        arguments.stream().skip(2).map(Constant.class::cast).toList());
  }

  /**
   * Returns the filter of {@code scan}, which has a split, with {@code replacement} in its place.
   */
  public static Expression replaceSplit(Scan scan, Expression replacement) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(scan.filter()));
    conjuncts.set(conjuncts.size() - 1, replacement);
    return Expressions.createConjunction(conjuncts);
  }

  public List<Integer> getShardIds(int shardCount) {
    return frequentKeys.stream()
        .map(key -> ShardFunction.getShardOfValue(key.type(), key.value(), shardCount))
        .distinct()
        .toList();
  }
}
