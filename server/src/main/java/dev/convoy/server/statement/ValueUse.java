package dev.convoy.server.statement;

import com.google.common.collect.Comparators;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;

/**
 * How a query uses one of its values.
 *
 * @param keys the expressions of the value that are equated with a shard key or an index key
 */
record ValueUse(Level level, List<Key> keys) {
  static final ValueUse NONE = new ValueUse(Level.NONE, List.of());

  /** In ascending order of the value's influence on the plan. */
  enum Level {
    NONE,
    /** An operand of numeric arithmetic. */
    OPERAND,
    /** Equated with a shard key or an index key. */
    KEY,
    /** Any other part of a comparison, such as the bound of a range. */
    BOUND,
    /** Never hidden. */
    OTHER
  }

  /** {@code frequentHashes} are those of the key column's frequent values, in ascending order. */
  record Key(Expression definition, long[] frequentHashes) {
    private boolean isOrdinary(List<Constant> values, EvaluationContext evaluation) {
      return frequentHashes.length == 0
          || (ParameterValues.bindValues(definition, values, evaluation) instanceof Constant key
              && key.value() != null
              && Arrays.binarySearch(
                      frequentHashes, VectorHasher.hashValue(key.type(), key.value()))
                  < 0);
    }
  }

  /**
   * Returns whether a plan need not know {@code value}, which is one of {@code values}. A frequent
   * key gets a plan of its own.
   */
  boolean canHide(Constant value, List<Constant> values, EvaluationContext evaluation) {
    return level != Level.OTHER
        && value.value() != null
        && value.type().kind() != TypeKind.UNKNOWN
        && keys.stream().allMatch(key -> key.isOrdinary(values, evaluation));
  }

  ValueUse combine(ValueUse other) {
    return new ValueUse(
        Comparators.max(level, other.level), ImmutableLists.concatenate(keys, other.keys));
  }
}
