package dev.convoy.types;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The definition of an enum type. A value is stored as the sort key of its label. Keys ascend with
 * gaps, and never change, so that adding or renaming a label changes no row.
 */
@Tag("EnumType")
public record EnumType(
    long typeId, String schema, String name, List<String> labels, List<Long> sortKeys) {
  private static final long KEY_SPACING = 1L << 20;

  /** Leaves most of a gap for further labels that are added beside the same neighbor. */
  private static final long MAX_INSERTION_STEP = 1L << 14;

  private static final Interner<List<String>> LABEL_LISTS = Interners.newWeakInterner();
  private static final Interner<List<Long>> KEY_LISTS = Interners.newWeakInterner();

  /** Equal definitions share their lists, so a copy takes constant space and time to compare. */
  public EnumType {
    labels = LABEL_LISTS.intern(List.copyOf(labels));
    sortKeys = KEY_LISTS.intern(List.copyOf(sortKeys));
  }

  public static List<Long> listInitialKeys(int labelCount) {
    return IntStream.range(0, labelCount).mapToObj(index -> index * KEY_SPACING).toList();
  }

  /** Raises 22P02 for an unknown {@code label}. */
  public long getSortKey(String label) {
    int index = labels.indexOf(label);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input value for enum %s: \"%s\"".formatted(this, label));
    }
    return sortKeys.get(index);
  }

  /** Raises 40001 for a key that is newer than this definition. */
  public String getLabel(long sortKey) {
    int index = Collections.binarySearch(sortKeys, sortKey);
    if (index < 0) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent change of type " + this);
    }
    return labels.get(index);
  }

  /**
   * {@code isAfter} tells whether the statement has named the preceding label, or else the
   * following one.
   */
  public EnumType insertLabel(int index, String label, boolean isAfter) {
    List<String> newLabels = new ArrayList<>(labels);
    List<Long> newKeys = new ArrayList<>(sortKeys);
    newLabels.add(index, label);
    newKeys.add(index, chooseKey(index, isAfter));
    return new EnumType(typeId, schema, name, newLabels, newKeys);
  }

  private long chooseKey(int index, boolean isAfter) {
    if (index == 0) {
      return sortKeys.isEmpty() ? 0 : sortKeys.getFirst() - KEY_SPACING;
    }
    long previous = sortKeys.get(index - 1);
    if (index == sortKeys.size()) {
      return previous + KEY_SPACING;
    }
    long step = Math.min((sortKeys.get(index) - previous) / 2, MAX_INSERTION_STEP);
    if (step == 0) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "enum %s has no unused sort key between \"%s\" and \"%s\"; convert its columns to a new type"
              .formatted(this, labels.get(index - 1), labels.get(index)));
    }
    return isAfter ? sortKeys.get(index) - step : previous + step;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EnumType type
        && typeId == type.typeId
        && schema.equals(type.schema)
        && name.equals(type.name)
        && labels.equals(type.labels)
        && sortKeys.equals(type.sortKeys);
  }

  /** Takes constant time, because the optimizer hashes the type of each expression. */
  @Override
  public int hashCode() {
    return Long.hashCode(typeId);
  }

  @Override
  public String toString() {
    return schema.equals("public") ? name : schema + "." + name;
  }
}
