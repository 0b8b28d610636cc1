package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.function.BatchTooLargeException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowFlags;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects rows conjunct by conjunct. Comparisons of a column with constants run first, merged into
 * one range per column.
 */
final class ConjunctionFilter implements CompiledFilter {
  private record Conjunct(RowSubset subset, PredicateFlags predicate) {}

  private final List<Conjunct> conjuncts = new ArrayList<>();
  private final BatchSplitter splitter = new BatchSplitter();
  private final int maxRowCount;

  ConjunctionFilter(Expression predicate, ExpressionCompiler compiler) {
    maxRowCount = BatchSplitter.getMaxRowCount(List.of(predicate));
    Map<Column, LongRange> ranges = new LinkedHashMap<>();
    List<Expression> others = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      LongRange range = LongRange.fromPredicate(conjunct);
      if (range != null) {
        ranges.merge(range.column(), range, LongRange::intersect);
      } else {
        others.add(conjunct);
      }
    }
    for (LongRange range : ranges.values()) {
      RowSubset subset = new RowSubset(range.column(), compiler);
      conjuncts.add(new Conjunct(subset, new PredicateFlags(range, subset.getCompiler())));
    }
    for (Expression conjunct :
        others.isEmpty() && ranges.isEmpty() ? List.of(Constant.TRUE) : others) {
      RowSubset subset = new RowSubset(conjunct, compiler);
      conjuncts.add(
          new Conjunct(subset, new PredicateFlags(conjunct, false, subset.getCompiler())));
    }
  }

  @Override
  public int selectRows(Batch batch, int[] rows) {
    int count = 0;
    for (splitter.startBatch(batch); splitter.hasNextPart(); ) {
      int start = splitter.getPosition();
      int[] partRows = start == 0 ? rows : new int[batch.getRowCount() - start];
      int partCount = splitter.applyToNextPart(part -> applyConjuncts(part, partRows));
      for (int i = 0; start > 0 && i < partCount; i++) {
        rows[count + i] = start + partRows[i];
      }
      count += partCount;
    }
    return count;
  }

  private int applyConjuncts(Batch batch, int[] rows) {
    int count = batch.getRowCount();
    if (count > maxRowCount) {
      throw new BatchTooLargeException(maxRowCount);
    }
    for (int i = 0; i < conjuncts.size() && count > 0; i++) {
      Conjunct conjunct = conjuncts.get(i);
      byte[] flags =
          conjunct.predicate().computeFlags(conjunct.subset().gatherRows(batch, rows, count));
      count =
          count == batch.getRowCount()
              ? RowFlags.collectRows(flags, count, rows)
              : keepFlagged(flags, rows, count);
    }
    return count;
  }

  private static int keepFlagged(byte[] flags, int[] rows, int count) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      rows[selectedCount] = rows[i];
      selectedCount += flags[i];
    }
    return selectedCount;
  }
}
