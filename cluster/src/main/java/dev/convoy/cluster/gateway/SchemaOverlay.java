package dev.convoy.cluster.gateway;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.stream.Stream;

/**
 * A committed schema with a transaction's changes, which are applied as they are added. It omits
 * their preconditions, which are about the newest state and need not hold in a snapshot. So are the
 * indexes that a truncation removes.
 */
final class SchemaOverlay {
  private CatalogContents base = CatalogContents.EMPTY;
  private CatalogContents result = CatalogContents.EMPTY;
  private int changeCount;

  /** Returns the steps of {@code change} for {@code contents}, which may have older indexes. */
  private static Stream<SchemaChange> adaptChange(CatalogContents contents, SchemaChange change) {
    return switch (change) {
      case SchemaChange.DropIndex(long indexId) when contents.findIndex(indexId).isEmpty() ->
          Stream.of();

      case SchemaChange.ReplaceStorage replacement when replacement.isTruncation() ->
          prependIndexDrops(contents, replacement.previous(), change);
      default -> Stream.of(change);
    };
  }

  private static Stream<SchemaChange> prependIndexDrops(
      CatalogContents contents, TableDescriptor table, SchemaChange change) {
    return Stream.concat(
        contents.listIndexes(table.tableId()).stream()
            .map(index -> new SchemaChange.DropIndex(index.descriptor().getIndexId())),
        Stream.of(change));
  }

  static CatalogContents applyChange(CatalogContents contents, SchemaChange change) {
    return change instanceof SchemaChange.Precondition
        ? contents
        : contents.applyChanges(adaptChange(contents, change).toList());
  }

  /** {@code changes} must start with those of the last call since {@link #discardChanges}. */
  synchronized CatalogContents applyChanges(CatalogContents committed, List<SchemaChange> changes) {
    if (!committed.equals(base)) {
      discardChanges();
    }
    base = committed;
    CatalogContents contents = changeCount == 0 ? committed : result;
    for (SchemaChange change : changes.subList(changeCount, changes.size())) {
      contents = applyChange(contents, change);
    }
    result = contents;
    changeCount = changes.size();
    return result;
  }

  synchronized void discardChanges() {
    changeCount = 0;
  }
}
