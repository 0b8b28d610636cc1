package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes the {@link KeySummary summaries} of an index segment by its key and a <em>subkey</em>: a
 * column with few values per key.
 */
final class SubkeySummaries {
  private static final int MAX_SUBKEY_COUNT = 3;
  private static final long MAX_CODE_RANGE = 1 << 16;
  private static final int MIN_RUN_LENGTH = 4;

  private final RowLayout layout;
  private final List<Candidate> candidates = new ArrayList<>();

  /** The {@code codes} of NULL rows are unspecified. */
  private record Candidate(int ordinal, ColumnHeader header, long[] codes) {
    long getCodeRange() {
      return header.maximum() - header.minimum();
    }
  }

  SubkeySummaries(RowLayout layout) {
    this.layout = layout;
  }

  /** Makes a column a candidate, if it is among those with the smallest range of {@code codes}. */
  void offerColumn(int ordinal, SqlType type, ColumnHeader header, long[] codes) {
    Candidate candidate = new Candidate(ordinal, header, codes);
    if (layout.isIndex()
        && ordinal != layout.clusteringOrdinal()
        && (header.format() == ColumnFormat.DICTIONARY
            || type.isInteger()
            || type.kind() == TypeKind.BOOLEAN)
        && header.minimum() < header.getNullCode()
        && Long.compareUnsigned(candidate.getCodeRange(), MAX_CODE_RANGE) < 0) {
      candidates.add(candidate);
      candidates.sort(Comparator.comparingLong(Candidate::getCodeRange));
      if (candidates.size() > MAX_SUBKEY_COUNT) {
        candidates.removeLast();
      }
    }
  }

  /** Writes a summary for each candidate that divides the runs of {@code byKey} into long runs. */
  List<KeySummary> writeAll(List<FlatVector> columns, KeySummary byKey, ByteWriter output) {
    int rowCount = layout.rows().length;
    if (candidates.isEmpty()
        || byKey.runCount() == 0
        || rowCount / byKey.runCount() < KeySummary.LONG_RUN_LENGTH) {
      return List.of();
    }
    int[] keyRuns = new int[rowCount];
    int[] keyRunStarts = findKeyRuns((LongVector) columns.get(layout.clusteringOrdinal()), keyRuns);
    List<KeySummary> summaries = new ArrayList<>();
    for (Candidate candidate : candidates) {
      LongVector codes = encodeNulls(candidate, columns.get(candidate.ordinal));
      int[] rows = sortKeyRuns(codes, keyRuns, keyRunStarts.clone());
      int runLength = rowCount / countRuns(rows, keyRuns, codes.getValues());
      if (runLength >= MIN_RUN_LENGTH) {
        List<FlatVector> encoded = new ArrayList<>(columns);
        encoded.set(candidate.ordinal, codes);
        summaries.add(
            KeySummary.writeBySubkey(encoded, layout, rows, candidate.ordinal, runLength, output));
      }
    }
    return summaries;
  }

  /** Stores the key run of each input row in {@code keyRuns}, and returns their first positions. */
  private int[] findKeyRuns(LongVector keys, int[] keyRuns) {
    int[] rows = layout.rows();
    IntStream.Builder starts = IntStream.builder();
    int run = -1;
    int position = 0;
    for (int blockEnd : layout.blockEnds()) {
      for (int blockStart = position; position < blockEnd; position++) {
        if (position == blockStart
            || !KeySummary.isSameKey(keys, rows[position], rows[position - 1])) {
          starts.add(position);
          run++;
        }
        keyRuns[rows[position]] = run;
      }
    }
    return starts.build().toArray();
  }

  private static LongVector encodeNulls(Candidate candidate, FlatVector column) {
    LongVector codes = new LongVector(SqlType.BIGINT);
    codes.reset(column.getRowCount());
    long nullCode = candidate.header.getNullCode();
    for (int row = 0; row < column.getRowCount(); row++) {
      codes.getValues()[row] = column.isNull(row) ? nullCode : candidate.codes[row];
    }
    return codes;
  }

  /** Returns the input rows, ordered by key run and code. Overwrites {@code nextPositions}. */
  private static int[] sortKeyRuns(LongVector codes, int[] keyRuns, int[] nextPositions) {
    int[] byCode = IntStream.range(0, keyRuns.length).toArray();
    RowSorter.sortRows(codes, byCode, 0, byCode.length);
    int[] rows = new int[byCode.length];
    for (int row : byCode) {
      rows[nextPositions[keyRuns[row]]++] = row;
    }
    return rows;
  }

  private static int countRuns(int[] rows, int[] keyRuns, long[] codes) {
    int runCount = 1;
    for (int position = 1; position < rows.length; position++) {
      int row = rows[position];
      int previous = rows[position - 1];
      runCount += keyRuns[row] == keyRuns[previous] && codes[row] == codes[previous] ? 0 : 1;
    }
    return runCount;
  }
}
