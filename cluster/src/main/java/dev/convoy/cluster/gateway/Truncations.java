package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a transaction has replaced by TRUNCATE. A <em>late index</em> is one that another
 * transaction has created on such a table since. The replacement takes it over at the commit.
 */
final class Truncations {
  /**
   * In a list of changes, the creation of each of these follows the drop of the table it replaces.
   */
  private final Set<Long> replacementIds = new HashSet<>();

  void addReplacement(TableDescriptor table) {
    replacementIds.add(table.tableId());
  }

  /**
   * Returns the steps that must precede {@code changes} so that they apply to {@code committed}.
   */
  List<SchemaChange> listLateIndexDrops(CatalogContents committed, List<SchemaChange> changes) {
    if (replacementIds.isEmpty()) {
      return List.of();
    }
    Set<Long> truncatedIds = new HashSet<>();
    Set<Long> droppedIndexIds = new HashSet<>();
    for (int position = 0; position < changes.size(); position++) {
      if (changes.get(position) instanceof SchemaChange.DropIndex(long indexId)) {
        droppedIndexIds.add(indexId);
      } else if (changes.get(position)
              instanceof SchemaChange.DropTable(TableDescriptor table, _, _)
          && findReplacement(changes, position) != null) {
        truncatedIds.add(table.tableId());
      }
    }
    return committed.indexes().values().stream()
        .map(IndexState::descriptor)
        .filter(
            index ->
                truncatedIds.contains(index.tableId())
                    && !droppedIndexIds.contains(index.getIndexId()))
        .<SchemaChange>map(index -> new SchemaChange.DropIndex(index.getIndexId()))
        .toList();
  }

  /** Returns {@code changes} with steps that build the late indexes on the replacements. */
  List<SchemaChange> moveLateIndexes(
      CatalogContents committed, List<SchemaChange> changes, LongSupplier idAllocator) {
    List<SchemaChange> result = new ArrayList<>();
    for (int position = 0; position < changes.size(); position++) {
      TableDescriptor replacement = findReplacement(changes, position);
      if (replacement == null || !(changes.get(position) instanceof SchemaChange.DropTable drop)) {
        result.add(changes.get(position));
        continue;
      }
      List<IndexDescriptor> indexes =
          committed.applyChanges(result).listIndexes(drop.table().tableId()).stream()
              .map(IndexState::descriptor)
              .toList();
      indexes.forEach(index -> result.add(new SchemaChange.DropIndex(index.getIndexId())));
      result.add(drop);
      result.add(changes.get(++position));
      for (IndexDescriptor index : indexes) {
        TableDescriptor storage = index.storage().withTableId(idAllocator.getAsLong());
        result.add(
            new SchemaChange.CreateIndex(
                replacement,
                index.withStorage(replacement.tableId(), storage).withReadiness(false)));
      }
    }
    return result;
  }

  /** Returns the replacement that the change after {@code position} creates, if there is one. */
  private @Nullable TableDescriptor findReplacement(List<SchemaChange> changes, int position) {
    return position + 1 < changes.size()
            && changes.get(position + 1) instanceof SchemaChange.CreateTable(TableDescriptor table)
            && replacementIds.contains(table.tableId())
        ? table
        : null;
  }
}
