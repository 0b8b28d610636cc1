package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The indexes that have all writes of one transaction: those that a table had at the transaction's
 * first write to it. The transaction brings the others up to date when it commits.
 */
final class MaintainedIndexes {
  /** The state of each index, by id, at the time of the first write to its table. */
  private final Map<Long, IndexState> initialStates = new HashMap<>();

  private final Set<Long> tableIds = new HashSet<>();

  /** Call before each write to a table, with the indexes in the transaction's schema. */
  synchronized void recordWrite(long tableId, List<IndexState> indexes) {
    if (tableIds.add(tableId)) {
      indexes.stream().filter(index -> !isBuiltAfterCommit(index)).forEach(this::addIndex);
    }
  }

  synchronized void addIndex(IndexState index) {
    initialStates.put(index.descriptor().getIndexId(), index);
  }

  synchronized boolean containsIndex(IndexState index) {
    return initialStates.containsKey(index.descriptor().getIndexId());
  }

  /** If not, the commit may repeat all of the transaction's deletes in {@code index}. */
  synchronized boolean wasReadyAtFirstWrite(IndexState index) {
    IndexState initial = initialStates.get(index.descriptor().getIndexId());
    return initial != null && initial.descriptor().isReady();
  }

  /** Forgets the tables whose writes were all rolled back. */
  synchronized void retainTables(Set<Long> writtenTableIds) {
    tableIds.retainAll(writtenTableIds);
    initialStates.values().removeIf(index -> !tableIds.contains(index.descriptor().tableId()));
  }

  /**
   * Returns the indexes that lack some of the writes: new ones, and those whose copy has finished,
   * so that their build will not see the transaction's deletes.
   */
  synchronized List<IndexState> listStaleIndexes(CatalogContents schema) {
    return tableIds.stream()
        .flatMap(tableId -> schema.listIndexes(tableId).stream())
        .filter(index -> !isBuiltAfterCommit(index))
        .filter(
            index -> {
              IndexState initial = initialStates.get(index.descriptor().getIndexId());
              return initial == null || (initial.isCopying() && !index.isCopying());
            })
        .toList();
  }

  /**
   * Returns the ids of the indexes that the transaction's own queries must ignore: the stale ones,
   * and those in which it may have spread keys that {@code schema} does not have.
   */
  synchronized Set<Long> listUnusableIds(CatalogContents schema, CatalogContents latestSchema) {
    Set<Long> indexIds = new HashSet<>();
    listStaleIndexes(schema).forEach(index -> indexIds.add(index.descriptor().getIndexId()));
    initialStates.keySet().stream()
        .filter(
            indexId -> countSpreadKeys(latestSchema, indexId) != countSpreadKeys(schema, indexId))
        .forEach(indexIds::add);
    return indexIds;
  }

  /** Removes the indexes that {@code schema} lacks, and returns their ids. */
  synchronized List<Long> removeDroppedIndexes(CatalogContents schema) {
    List<Long> indexIds =
        initialStates.keySet().stream()
            .filter(indexId -> schema.findIndex(indexId).isEmpty())
            .toList();
    indexIds.forEach(initialStates::remove);
    return indexIds;
  }

  /** Returns what must still hold when the transaction commits. */
  synchronized List<SchemaChange> listPreconditions() {
    return initialStates.values().stream()
        .filter(IndexState::isCopying)
        .<SchemaChange>map(
            index -> new SchemaChange.RequireCopying(index.descriptor().getIndexId()))
        .toList();
  }

  /** Returns -1 for a missing index. */
  private static int countSpreadKeys(CatalogContents schema, long indexId) {
    return schema
        .findIndex(indexId)
        .map(index -> index.descriptor().spreadKeys().size())
        .orElse(-1);
  }

  /** The build of an index that this transaction creates copies the transaction's rows too. */
  private static boolean isBuiltAfterCommit(IndexState index) {
    return index.build() != null && index.build().startVersion() == 0;
  }
}
