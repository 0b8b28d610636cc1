package dev.convoy.execution.join;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.hash.TextDictionaries;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.Vector;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The build side in memory. Once finished it can be read by several threads, unless the join tracks
 * build rows. Rows with a NULL key are indexed too; the probe side never looks them up.
 */
final class BuildTable {
  private volatile long maxRowBytes;
  private final JoinLayout layout;
  private final int[] payloadIndexes;
  private final BuildIndex keyIndex;
  // By keys and operands. The same as keyIndex unless the mark test is hashed.
  private final BuildIndex valueIndex;
  private final BatchBuilder payload;
  private final RowSelector distinctSelector;
  private final Map<Integer, KeyFilter> runtimeFilters = new HashMap<>();
  private int rowCount;
  private Batch encodedPayload = new Batch(0);
  private RowChains keyChains = RowChains.IDENTITY;
  private RowChains valueChains = RowChains.IDENTITY;
  private @Nullable RowChains nullOperandChains;

  BuildTable(JoinLayout layout) {
    this.layout = layout;
    JoinSide side = layout.build();
    List<SqlType> types = side.getTypes();
    payloadIndexes = side.getPayloadIndexes();
    keyIndex = new BuildIndex(types, side.getKeyIndexes());
    valueIndex =
        layout.hasHashedTest() ? new BuildIndex(types, side.getKeyAndOperandIndexes()) : keyIndex;
    payload = new BatchBuilder(ColumnLayout.getTypes(side.payload()));
    distinctSelector = new RowSelector(types);
  }

  void addRows(Batch batch) {
    Batch added = batch;
    if (layout.ignoresDuplicates()) {
      added = valueIndex.addDistinctRows(batch, distinctSelector);
    } else {
      valueIndex.addRows(batch);
    }
    if (layout.hasHashedTest()) {
      keyIndex.addRows(added);
    }
    payload.appendAll(added.selectColumns(payloadIndexes));
    rowCount += added.getRowCount();
  }

  /** Writes the rows added so far, in the layout of the build side. */
  void spillRows(BuildSpiller spiller) {
    Batch groupKeys = valueIndex.getTable().getGroupKeys();
    BatchBuilder keys = new BatchBuilder(groupKeys.getTypes());
    BatchBuilder values = new BatchBuilder(payload.toBatch().getTypes());
    Batch payloadRows = payload.toBatch();
    int[] groupIds = new int[Batch.MAX_ROW_COUNT];
    for (int start = 0, count; start < rowCount; start += count) {
      // Memory has run out, so the copy must be small however wide the rows are.
      long byteCount = 0;
      for (count = 0;
          count < Math.min(groupIds.length, rowCount - start)
              && byteCount < BatchSizes.TARGET_BYTES;
          count++) {
        int groupId = valueIndex.getGroupId(start + count);
        groupIds[count] = groupId;
        byteCount +=
            BatchSizes.measureRows(groupKeys, groupId, groupId + 1)
                + BatchSizes.measureRows(payloadRows, start + count, start + count + 1);
      }
      keys.clear();
      keys.appendSelected(groupKeys, groupIds, 0, count);
      values.clear();
      values.appendRange(payloadRows, start, count);
      spiller.writeBatch(keys.toBatch().appendColumns(values.toBatch()));
    }
  }

  /** Prepares the table for probing. */
  void finish() {
    keyChains = keyIndex.createChains();
    if (layout.hasHashedTest()) {
      valueChains = valueIndex.createChains();
      nullOperandChains = createNullOperandChains();
    }
    if (layout.returnsPairs() && layout.tracksProbeRows()) {
      payload.appendValues(Collections.nCopies(payloadIndexes.length, null));
    }
    encodedPayload = TextDictionaries.encodeColumns(payload.toBatch());
  }

  private @Nullable RowChains createNullOperandChains() {
    Batch groupKeys = valueIndex.getTable().getGroupKeys();
    BitSet nullGroups = new BitSet();
    for (int column = layout.build().keys().size(); column < groupKeys.getColumnCount(); column++) {
      boolean[] nulls = groupKeys.getVector(column).flatten().getNulls();
      for (int groupId = 0; nulls != null && groupId < groupKeys.getRowCount(); groupId++) {
        if (nulls[groupId]) {
          nullGroups.set(groupId);
        }
      }
    }
    return nullGroups.isEmpty()
        ? null
        : keyIndex.createChains(row -> nullGroups.get(valueIndex.getGroupId(row)));
  }

  /** Creates the node's runtime filters. The table must hold the whole build side. */
  void createRuntimeFilters() {
    for (RuntimeFilter filter : layout.node().runtimeFilters()) {
      if (filter.isExclusion()) {
        continue;
      }
      if (filter.operator() != ComparisonOperator.EQUAL) {
        Vector bounds =
            getPayload()
                .getVector(ColumnLayout.getIndex(layout.build().payload(), filter.column()));
        runtimeFilters.put(
            filter.filterId(), RangeKeyFilter.create(filter.operator(), bounds, rowCount));
        continue;
      }
      FlatVector keys =
          keyIndex.getTable().getGroupKeys().getVector(layout.getKeyIndex(filter)).flatten();
      boolean matchesNull = layout.isNullSafe(filter) && keys.mayHaveNulls();
      KeyFilter keyFilter = matchesNull ? null : BuildKeyFilter.create(keys);
      if (keyFilter != null) {
        runtimeFilters.put(filter.filterId(), keyFilter);
      }
    }
  }

  Map<Integer, KeyFilter> getRuntimeFilters() {
    return runtimeFilters;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the payload. If probe rows are NULL-extended, row {@link #getRowCount} is all NULL. */
  Batch getPayload() {
    return encodedPayload;
  }

  GroupIdTable getKeyTable() {
    return keyIndex.getTable();
  }

  GroupIdTable getValueTable() {
    return valueIndex.getTable();
  }

  /** Returns all rows, by the groups of {@link #getKeyTable}. */
  RowChains getKeyChains() {
    return keyChains;
  }

  /** Returns all rows, by the groups of {@link #getValueTable}. */
  RowChains getValueChains() {
    return valueChains;
  }

  /**
   * Returns the rows with a NULL operand by the groups of {@link #getKeyTable}, or null if none.
   */
  @Nullable RowChains getNullOperandChains() {
    return nullOperandChains;
  }

  long getRetainedBytes() {
    return valueIndex.getRetainedBytes()
        + (layout.hasHashedTest() ? keyIndex.getRetainedBytes() + 4L * rowCount : 0)
        + payload.getRetainedBytes()
        + rowCount;
  }

  /** Returns an upper bound of the size of one row of the payload. */
  long getMaxRowBytes() {
    if (maxRowBytes == 0) {
      maxRowBytes = BatchSizes.measureWidestRow(getPayload());
    }
    return maxRowBytes;
  }
}
