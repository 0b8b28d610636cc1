package dev.convoy.execution.aggregate;

import dev.convoy.execution.hash.DirectKeyRange;
import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.execution.hash.TextDictionaries;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the group ids of an aggregation. It starts with a {@link GroupIdTable}. Once the keys are
 * known to fill their range, the ids below the slot count of a {@link DirectKeyRange} stand for
 * that range, and the table holds only the other keys.
 */
final class GroupNumbering {
  private final List<SqlType> keyTypes;
  private final RowSelector keySelector;
  private GroupIdTable table;
  private @Nullable DirectKeyRange range;
  private int slotCount;
  private int[] outsideRows = new int[0];
  private int[] outsideIds = new int[0];
  private @Nullable Batch tableKeys;

  GroupNumbering(List<SqlType> keyTypes) {
    this.keyTypes = keyTypes;
    keySelector = new RowSelector(keyTypes);
    table = new GroupIdTable(keyTypes);
  }

  /** Returns the upper bound of the ids. Slots that no key has used count too. */
  int getIdCount() {
    return slotCount + table.getGroupCount();
  }

  /** Returns the number of groups whose keys are stored. */
  int getStoredGroupCount() {
    return table.getGroupCount();
  }

  long getRetainedBytes() {
    return table.getRetainedBytes() + slotCount;
  }

  /**
   * Changes to direct addressing if the keys are dense. Returns the new id of each existing group,
   * or null if nothing changed.
   */
  int @Nullable [] tryAddressDirectly() {
    if (range != null) {
      return null;
    }
    range = table.tryDetachRange();
    if (range == null) {
      return null;
    }
    int[] newIds = new int[table.getGroupCount()];
    range.assignSlots(table.getGroupKeys(), newIds);
    slotCount = range.getSlotCount();
    table = new GroupIdTable(keyTypes);
    return newIds;
  }

  /**
   * Writes the id of each row. Unless {@code isInsert}, a key that would have to be stored gets
   * {@link GroupIdTable#NOT_FOUND}.
   */
  void assignIds(Batch keys, int[] groupIds, boolean isInsert) {
    if (range == null) {
      lookUpKeys(keys, groupIds, isInsert);
      return;
    }
    if (range.assignSlots(keys, groupIds)) {
      return;
    }
    if (outsideRows.length == 0) {
      outsideRows = new int[Batch.MAX_ROW_COUNT];
      outsideIds = new int[Batch.MAX_ROW_COUNT];
    }
    int count = 0;
    for (int row = 0; row < keys.getRowCount(); row++) {
      outsideRows[count] = row;
      count += groupIds[row] >>> 31;
    }
    lookUpKeys(
        count == keys.getRowCount() ? keys : keySelector.selectRows(keys, outsideRows, count),
        outsideIds,
        isInsert);
    for (int i = 0; i < count; i++) {
      groupIds[outsideRows[i]] =
          outsideIds[i] < 0 ? GroupIdTable.NOT_FOUND : slotCount + outsideIds[i];
    }
  }

  private void lookUpKeys(Batch keys, int[] groupIds, boolean isInsert) {
    if (isInsert) {
      table.insertGroups(keys, groupIds);
    } else {
      table.findGroups(keys, groupIds);
    }
  }

  /**
   * Returns the end of the ids that can be passed to {@link #getKeys} together with {@code
   * firstId}.
   */
  int getSectionEnd(int firstId) {
    return firstId < slotCount ? slotCount : getIdCount();
  }

  /**
   * Writes the offsets from {@code firstId} of the ids that are in use among {@code idCount}, and
   * returns their count.
   */
  int selectUsedIds(int firstId, int idCount, int[] offsets) {
    if (range != null && firstId < slotCount) {
      return range.selectUsedSlots(firstId, idCount, offsets);
    }
    for (int offset = 0; offset < idCount; offset++) {
      offsets[offset] = offset;
    }
    return idCount;
  }

  /**
   * Returns the keys of {@code groupIds[0, count)}, which it overwrites. No id may be assigned
   * afterwards.
   */
  Batch getKeys(int[] groupIds, int count) {
    if (range != null && groupIds[0] < slotCount) {
      return range.getKeys(groupIds, count);
    }
    if (tableKeys == null) {
      tableKeys = TextDictionaries.encodeColumns(table.getGroupKeys());
    }
    for (int i = 0; i < count; i++) {
      groupIds[i] -= slotCount;
    }
    return keySelector.selectRows(tableKeys, groupIds, count);
  }
}
