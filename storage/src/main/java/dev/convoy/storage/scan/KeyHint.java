package dev.convoy.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.convoy.storage.segment.ColumnFormat;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.DigitPattern;
import dev.convoy.storage.segment.PositionIndexReader;
import dev.convoy.storage.segment.SearchKeys;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.TextCodes;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.TextVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says that only rows whose column is among some non-NULL keys are needed. Other rows may still be
 * returned.
 */
final class KeyHint {
  /** With more keys, 1% false positives per key would rule out too few segments. */
  static final int MAX_BLOOM_KEY_COUNT = 128;

  private static final int MIN_VALUES_PER_KEY = 1024;

  // Sorting a key costs about as much as scanning this many rows.
  static final int SORT_COST = 32;

  private final int columnIndex;
  private final SearchKeys searchKeys;
  private long searchedRowCount;
  private final FlatVector keys;
  private long @Nullable [] hashes;
  private long @Nullable [] directoryCodes;
  private @Nullable DigitPattern cachedPattern;
  private ValueSet digitCodes = ValueSet.EMPTY;
  private @Nullable ValueSet prefixCodes;

  KeyHint(int columnIndex, FlatVector keys) {
    this.columnIndex = columnIndex;
    this.keys = keys;
    searchKeys = new SearchKeys(keys);
  }

  int getColumnIndex() {
    return columnIndex;
  }

  FlatVector getKeys() {
    return keys;
  }

  int getKeyCount() {
    return keys.getRowCount();
  }

  long[] getHashes() {
    if (hashes == null) {
      hashes = new long[keys.getRowCount()];
      VectorHasher.hashVector(keys, hashes);
    }
    return hashes;
  }

  /** Returns whether the keys are few among the possible values of {@code column}. */
  boolean isSelective(ColumnHeader column) {
    return Long.compareUnsigned(
            column.maximum() - column.minimum(), (long) MIN_VALUES_PER_KEY * keys.getRowCount())
        >= 0;
  }

  /** See {@link PositionIndexReader#findPositions}. */
  int @Nullable [] findPositions(Segment segment, int storedOrdinal, PositionIndexReader reader) {
    searchedRowCount += segment.getRowCount();
    return searchedRowCount < (long) SORT_COST * keys.getRowCount()
        ? null
        : reader.findPositions(segment, storedOrdinal, searchKeys);
  }

  /**
   * Returns the positions of the keys in the clustering column, or null if they are unknown or
   * exceed {@code maxCount}. Other rows are among them only if the keys are not LONG.
   */
  int @Nullable [] findClusteredPositions(Segment segment, SqlType columnType, int maxCount) {
    if (getKeyCount() > MAX_BLOOM_KEY_COUNT
        || columnType.getPhysicalType() != keys.getType().getPhysicalType()) {
      return null;
    }
    KeyDirectory directory = KeyDirectory.findDirectory(segment, columnType);
    return directory == null ? null : directory.findPositions(getDirectoryCodes(), maxCount);
  }

  private long[] getDirectoryCodes() {
    if (directoryCodes == null) {
      long[] codes = KeyDirectory.computeCodes(keys);
      directoryCodes = codes.length == 1 ? codes : Arrays.stream(codes).distinct().toArray();
    }
    return directoryCodes;
  }

  /** Returns whether the keys are LONG, and all among {@code values}. */
  boolean isWithin(ValueSet values) {
    return keys instanceof LongVector
        && Arrays.stream(getDirectoryCodes()).allMatch(code -> values.overlaps(code, code));
  }

  boolean mayMatch(Segment segment, int storedOrdinal) {
    return getKeyCount() > MAX_BLOOM_KEY_COUNT || segment.mayContainAny(storedOrdinal, getHashes());
  }

  /**
   * Returns a superset of the keys' codes in the open text or UUID column of {@code reader}, or
   * null.
   */
  @Nullable ValueSet findCodes(ColumnReader reader) {
    if (reader.getHeader().format() == ColumnFormat.UUID) {
      prefixCodes =
          prefixCodes == null
              ? collectCodes(
                  row -> ((UUID) requireNonNull(keys.getValue(row))).getMostSignificantBits())
              : prefixCodes;
      return prefixCodes;
    }
    if (!(keys instanceof TextVector text)) {
      return null;
    }
    if (reader.getHeader().format() == ColumnFormat.TEXT) {
      prefixCodes =
          prefixCodes == null
              ? collectCodes(row -> TextCodes.getPrefixCode(text, row))
              : prefixCodes;
      return prefixCodes;
    }
    if (reader.getHeader().format() != ColumnFormat.DIGITS) {
      return null;
    }
    DigitPattern pattern = reader.getPattern();
    if (cachedPattern == null || !cachedPattern.isSameAs(pattern)) {
      cachedPattern = pattern;
      digitCodes = collectCodes(row -> pattern.parseRow(text, row));
    }
    return digitCodes;
  }

  private ValueSet collectCodes(IntToLongFunction codes) {
    return ValueSet.ofValues(IntStream.range(0, keys.getRowCount()).mapToLong(codes).toArray());
  }
}
