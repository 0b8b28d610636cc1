package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.Comparator;

/** The next value of a sequence is {@code lastValue}, or the one after it if {@code isCalled}. */
@Tag("SequencePosition")
public record SequencePosition(long lastValue, boolean isCalled) {
  /** Returns the order in which a sequence passes its positions. */
  public static Comparator<SequencePosition> getOrder(boolean isAscending) {
    Comparator<SequencePosition> byValue = Comparator.comparingLong(SequencePosition::lastValue);
    return (isAscending ? byValue : byValue.reversed()).thenComparing(SequencePosition::isCalled);
  }

  /**
   * Returns the position after {@code count} more values, at least one. Raises 2200H at the limit.
   */
  public SequencePosition advance(RelationDescriptor.Sequence sequence, long count) {
    SequenceOptions options = sequence.options();
    long stepCount = isCalled ? count : count - 1;
    long remainingCount = options.countValuesAfter(lastValue);
    if (stepCount <= remainingCount) {
      return new SequencePosition(lastValue + stepCount * options.increment(), true);
    }
    if (!options.isCyclic()) {
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  options.increment() > 0 ? "maximum" : "minimum",
                  sequence.name(),
                  options.getLimit()));
    }
    long firstValue = options.increment() > 0 ? options.minValue() : options.maxValue();
    long offset =
        Long.remainderUnsigned(
            stepCount - remainingCount - 1, options.countValuesAfter(firstValue) + 1);
    return new SequencePosition(firstValue + offset * options.increment(), true);
  }
}
