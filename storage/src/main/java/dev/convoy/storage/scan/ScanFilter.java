package dev.convoy.storage.scan;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.segment.ColumnHeader;
import dev.convoy.storage.segment.ColumnReader;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.storage.table.ColumnRanges;
import dev.convoy.storage.table.RowFilter;
import dev.convoy.storage.table.SegmentIndex;
import dev.convoy.types.Cancellation;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A scan's filter, split by how each conjunct can be evaluated. A <em>column index</em> is an index
 * into the request's columns.
 */
public final class ScanFilter implements RowFilter {
  // Each residual retains vectors of a whole block. Further conjuncts share one.
  private static final int MAX_SEPARATE_RESIDUAL_COUNT = 64;

  // Longer ranges of keys are scanned.
  private static final int MAX_KEYS_PER_RANGE = 2;

  private final ScanRequest request;
  private final int[] storedOrdinals;
  private final Map<Integer, ValueSet> valueSets = new LinkedHashMap<>();
  private final List<KeyHint> keyHints = new ArrayList<>();
  private final List<Residual> residuals = new ArrayList<>();
  private @Nullable WholeKeyHint wholeKeyHint;

  public ScanFilter(ScanRequest request) {
    this.request = request;
    storedOrdinals =
        request.ordinals().stream().mapToInt(request.table()::getStoredOrdinal).toArray();
    List<Expression> conjuncts = Expressions.getConjuncts(request.filter());
    int addedCount = 0;
    while (addedCount < conjuncts.size() && residuals.size() < MAX_SEPARATE_RESIDUAL_COUNT) {
      Cancellation.checkCancellation();
      addConjunct(conjuncts.get(addedCount++));
    }
    if (addedCount < conjuncts.size()) {
      addConjunct(Expressions.createConjunction(conjuncts.subList(addedCount, conjuncts.size())));
    }
    valueSets.forEach(
        (columnIndex, values) -> {
          long[] points =
              values.listValues(
                  Math.max(
                      KeyHint.MAX_BLOOM_KEY_COUNT,
                      isPrimaryKeyColumn(columnIndex)
                          ? MAX_KEYS_PER_RANGE * values.getRangeCount()
                          : 0));
          // Dates have no Bloom filters.
          if (points != null
              && (request.columns().get(columnIndex).type().kind() != TypeKind.DATE
                  || isKeyColumn(columnIndex))) {
            LongVector keys = new LongVector(request.columns().get(columnIndex).type());
            for (long point : points) {
              keys.appendLong(point);
            }
            keyHints.add(new KeyHint(columnIndex, keys));
          }
        });
    for (ScanRequest.ColumnKeyFilter keyFilter : request.keyFilters()) {
      FlatVector keys = keyFilter.filter().getKeys();
      if (keys != null
          && (keys.getRowCount() <= KeyHint.MAX_BLOOM_KEY_COUNT
              || isPrimaryKeyColumn(getColumnIndex(keyFilter.column())))) {
        keyHints.add(new KeyHint(getColumnIndex(keyFilter.column()), keys));
      }
    }
    if (request.primaryKeys() != null) {
      setWholeKeyHint(request.primaryKeys());
    } else if (request.table().primaryKey().size() > 1 && keyHints.size() > 1) {
      wholeKeyHint = WholeKeyHint.combineHints(request, keyHints);
    }
  }

  private boolean isKeyColumn(int columnIndex) {
    return storedOrdinals[columnIndex] == Segment.ROW_ID_ORDINAL
        || storedOrdinals[columnIndex]
            == request.table().getStoredOrdinal(request.table().shardKey())
        || isPrimaryKeyColumn(columnIndex);
  }

  private boolean isPrimaryKeyColumn(int columnIndex) {
    return request.table().primaryKey().contains(request.ordinals().get(columnIndex));
  }

  private void addConjunct(Expression conjunct) {
    List<Column> columns = List.copyOf(Expressions.getColumns(conjunct));
    if (columns.size() == 1) {
      int columnIndex = getColumnIndex(columns.getFirst());
      ValueSet values =
          columns.getFirst().type().getPhysicalType() == PhysicalType.LONG
              ? PredicateSets.findValues(conjunct, true)
              : null;
      if (values != null) {
        valueSets.merge(columnIndex, values, ValueSet::intersect);
        return;
      }
      FlatVector keys = PredicateSets.findKeys(conjunct);
      if (keys != null) {
        keyHints.add(new KeyHint(columnIndex, keys));
      }
    }
    residuals.add(new Residual(conjunct, columns));
  }

  /**
   * Returns the columns of {@code segment} in which few keys are searched, or else {@link
   * #listReadRanges}.
   */
  List<Chunk> listSearchedRanges(Segment segment) {
    List<Chunk> ranges = new ArrayList<>();
    for (KeyHint hint : keyHints) {
      ColumnHeader column = segment.getColumn(storedOrdinals[hint.getColumnIndex()]);
      if (hint.isSelective(column)) {
        ranges.add(column.getExtent());
      }
    }
    return ranges.isEmpty() ? listReadRanges(segment) : ranges;
  }

  /** Returns the parts of {@code segment} that the scan reads if many rows match. */
  List<Chunk> listReadRanges(Segment segment) {
    List<Chunk> ranges = new ArrayList<>();
    BitSet columnIndexes = new BitSet();
    columnIndexes.set(0, request.outputCount());
    valueSets.forEach(
        (index, values) -> {
          if (!segment.getColumn(storedOrdinals[index]).isWithin(values)) {
            columnIndexes.set(index);
          }
        });
    request
        .keyFilters()
        .forEach(keyFilter -> columnIndexes.set(getColumnIndex(keyFilter.column())));
    InversionFilter inversions = InversionFilter.find(this, segment);
    if (inversions != null) {
      ranges.add(inversions.stored().entries());
    }
    for (Residual residual : residuals) {
      if (inversions == null || !inversions.residual().equals(residual)) {
        Arrays.stream(residual.columnIndexes).forEach(columnIndexes::set);
      }
    }
    for (int index = columnIndexes.nextSetBit(0);
        index >= 0;
        index = columnIndexes.nextSetBit(index + 1)) {
      ColumnHeader column = segment.getColumn(storedOrdinals[index]);
      Chunk copy =
          inversions == null ? null : inversions.stored().copies().get(storedOrdinals[index]);
      ranges.addAll(copy == null ? List.of(column.getExtent()) : List.of(column.directory(), copy));
    }
    return ranges;
  }

  /**
   * Says that only the rows with {@code keys} are needed. The request starts with the columns of
   * the primary key.
   */
  public void addPrimaryKeyHints(Batch keys) {
    for (int i = 0; i < keys.getColumnCount(); i++) {
      addKeyHint(i, keys.getVector(i).flatten());
    }
    setWholeKeyHint(keys);
  }

  private void setWholeKeyHint(Batch keys) {
    wholeKeyHint = keys.getColumnCount() > 1 ? new WholeKeyHint(request.table(), keys) : null;
  }

  @Nullable WholeKeyHint getWholeKeyHint() {
    return wholeKeyHint;
  }

  @Override
  public @Nullable WholeKeys findWholeKeyHashes(int maxKeyCount) {
    return wholeKeyHint != null && wholeKeyHint.getKeyCount() <= maxKeyCount
        ? wholeKeyHint.getHashes()
        : null;
  }

  private void addKeyHint(int columnIndex, FlatVector keys) {
    keyHints.add(new KeyHint(columnIndex, keys));
    if (keys instanceof LongVector longs) {
      valueSets.merge(
          columnIndex,
          ValueSet.ofValues(Arrays.copyOf(longs.getValues(), longs.getRowCount())),
          ValueSet::intersect);
    }
  }

  @Override
  public boolean mayMatch(SegmentIndex node) {
    ColumnRanges ranges = node.getRanges();
    for (Map.Entry<Integer, ValueSet> entry : valueSets.entrySet()) {
      int ordinal = storedOrdinals[entry.getKey()];
      if (!entry.getValue().containsNull() && !ranges.mayOverlap(ordinal, entry.getValue())) {
        return false;
      }
    }
    for (ScanRequest.ColumnKeyFilter keyFilter : request.keyFilters()) {
      int ordinal = storedOrdinals[getColumnIndex(keyFilter.column())];
      if (keyFilter.column().type().getPhysicalType() == PhysicalType.LONG
          && (ranges.getMinimum(ordinal) > ranges.getMaximum(ordinal)
              || !keyFilter
                  .filter()
                  .mayOverlap(ranges.getMinimum(ordinal), ranges.getMaximum(ordinal)))) {
        return false;
      }
    }
    return true;
  }

  ScanRequest getRequest() {
    return request;
  }

  int getColumnIndex(Column column) {
    return request.columns().indexOf(column);
  }

  SqlType getStoredType(int storedOrdinal) {
    return request.table().getStoredType(storedOrdinal);
  }

  ColumnReader createReader(int storedOrdinal) {
    return ColumnReader.create(request.table(), storedOrdinal);
  }

  @Override
  public TableDescriptor getTable() {
    return request.table();
  }

  @Override
  public int[] getStoredOrdinals() {
    return storedOrdinals;
  }

  @Override
  public Map<Integer, ValueSet> getValueSets() {
    return valueSets;
  }

  List<KeyHint> getKeyHints() {
    return keyHints;
  }

  @Override
  public List<ColumnKeys> listKeyHashes(int maxKeyCount) {
    List<ColumnKeys> columns = new ArrayList<>();
    for (KeyHint hint : keyHints) {
      if (isKeyColumn(hint.getColumnIndex()) && hint.getKeyCount() <= maxKeyCount) {
        columns.add(new ColumnKeys(storedOrdinals[hint.getColumnIndex()], hint.getHashes()));
      }
    }
    return columns;
  }

  /** Returns the other conjuncts, in the order in which they have to be evaluated. */
  List<Residual> getResiduals() {
    return residuals;
  }

  /** A conjunct that is evaluated on decoded values. */
  final class Residual {
    private final Expression predicate;
    private final List<Column> columns;
    private final int[] columnIndexes;
    private final boolean isPure;
    private final @Nullable ValueSet sufficientValues;
    private @Nullable CompiledFilter compiled;

    private Residual(Expression predicate, List<Column> columns) {
      this.predicate = predicate;
      this.columns = columns;
      columnIndexes = columns.stream().mapToInt(ScanFilter.this::getColumnIndex).toArray();
      isPure = !ExpressionFailures.needsGuard(predicate) && !Expressions.isVolatile(predicate);
      sufficientValues =
          columns.size() == 1
                  && columns.getFirst().type().getPhysicalType() == PhysicalType.LONG
                  && predicate instanceof Or(List<Expression> operands)
              ? operands.stream()
                  .flatMap(operand -> Stream.ofNullable(PredicateSets.findValues(operand, true)))
                  .reduce(ValueSet::union)
                  .orElse(null)
              : null;
    }

    /**
     * Returns true only if the header of {@code segment} shows that the predicate holds for all
     * rows.
     */
    boolean holdsFor(Segment segment) {
      return sufficientValues != null
          && segment.getColumn(storedOrdinals[columnIndexes[0]]).isWithin(sufficientValues);
    }

    Expression getPredicate() {
      return predicate;
    }

    int[] getColumnIndexes() {
      return columnIndexes;
    }

    /** Returns whether it may be evaluated on any value, and once for equal values. */
    boolean isPure() {
      return isPure;
    }

    /** {@code batch} has the columns at {@link #getColumnIndexes}. */
    int selectRows(Batch batch, int[] rows) {
      if (compiled == null) {
        compiled = ExpressionCompiler.compileFilter(predicate, columns, request.context());
      }
      return compiled.selectRows(batch, rows);
    }
  }
}
