package dev.convoy.plan.catalog;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every column that a table has had, in order of creation. An index into these is a <em>stored
 * ordinal</em>: adding or dropping a column changes none, and so no stored row.
 *
 * @param types those with which the columns were created
 * @param initialValues for the last columns, which were added, their value in older rows
 * @param storedOrdinals those of the current columns, ascending
 */
@Tag("ColumnHistory")
public record ColumnHistory(
    List<SqlType> types, List<@Nullable Object> initialValues, List<Integer> storedOrdinals) {
  static ColumnHistory of(List<SqlType> types, List<@Nullable Object> initialValues) {
    return new ColumnHistory(
        types, initialValues, IntStream.range(0, types.size()).boxed().toList());
  }

  /** Returns the number of columns with which the table was created. */
  public int getOriginalCount() {
    return types.size() - initialValues.size();
  }

  public @Nullable Object getInitialValue(int storedOrdinal) {
    return storedOrdinal < getOriginalCount()
        ? null
        : initialValues.get(storedOrdinal - getOriginalCount());
  }

  /** Returns the size that a row with {@code presentCount} stored columns gains from the others. */
  public long estimateAddedBytes(int presentCount) {
    return IntStream.range(presentCount, types.size())
        .mapToLong(storedOrdinal -> BoxedValues.estimateFlatBytes(getInitialValue(storedOrdinal)))
        .sum();
  }

  public ColumnHistory addColumn(SqlType type, @Nullable Object initialValue) {
    List<@Nullable Object> values = new ArrayList<>(initialValues);
    values.add(initialValue);
    return new ColumnHistory(
        Stream.concat(types.stream(), Stream.of(type)).toList(),
        values,
        Stream.concat(storedOrdinals.stream(), Stream.of(types.size())).toList());
  }

  public ColumnHistory dropColumn(int ordinal) {
    return new ColumnHistory(
        types,
        initialValues,
        storedOrdinals.stream()
            .filter(stored -> !stored.equals(storedOrdinals.get(ordinal)))
            .toList());
  }

  /**
   * Returns the history after a column has got a wider type with the same stored values. An unused
   * stored column makes a replica adopt the new definition with the first row that needs it.
   */
  public ColumnHistory addWidening() {
    return addColumn(SqlType.BOOLEAN, null).dropColumn(storedOrdinals.size());
  }

  /**
   * Returns whether the first {@code count} columns of both histories store the same values. The
   * labels and the name of an enum are those of the time when a history began, so they may differ.
   */
  public boolean hasSamePrefix(ColumnHistory other, int count) {
    return getPrefix(count).initialValues.equals(other.getPrefix(count).initialValues)
        && IntStream.range(0, count)
            .allMatch(ordinal -> isSameType(types.get(ordinal), other.types.get(ordinal)));
  }

  private static boolean isSameType(SqlType left, SqlType right) {
    return left.getScalarType().enumType() == null
        ? left.equals(right)
        : left.kind() == right.kind() && left.getScalarType().hasSameEnum(right.getScalarType());
  }

  /** Returns the history of the first {@code count} columns, with none dropped. */
  public ColumnHistory getPrefix(int count) {
    return of(types.subList(0, count), initialValues.subList(0, count - getOriginalCount()));
  }
}
