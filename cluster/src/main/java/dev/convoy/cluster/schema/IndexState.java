package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An index, and the progress of its build, which is null once the index is ready. */
@Tag("IndexState")
public record IndexState(IndexDescriptor descriptor, @Nullable IndexBuild build) {
  /** Returns whether some rows of the table may not be in the index yet. */
  public boolean isCopying() {
    return build != null && !build.isCopied();
  }

  /** Returns whether the build reads the shards of the current map. */
  public boolean hasPlannedBuild() {
    return build != null && build.units() != null;
  }

  public IndexState withDescriptor(IndexDescriptor newDescriptor) {
    return new IndexState(newDescriptor, build);
  }

  /**
   * Gives the storage the new ordinals, names and nullability. A predicate is text, so its names
   * must stay, unless the statement replaces it.
   */
  IndexState withAlteredTable(TableDescriptor previous, TableDescriptor table) {
    rejectRenaming(previous.name(), table.name());
    for (int ordinal = 0; ordinal < previous.columns().size(); ordinal++) {
      int newOrdinal = table.findOrdinal(previous, ordinal);
      rejectRenaming(
          previous.columns().get(ordinal).name(),
          newOrdinal < 0 ? "" : table.columns().get(newOrdinal).name());
    }
    List<Integer> ordinals =
        descriptor.tableOrdinals().stream()
            .map(ordinal -> table.findOrdinal(previous, ordinal))
            .toList();
    // The statement has dropped the indexes on its dropped columns, unless they are newer.
    CatalogEditor.requireUnchanged(!ordinals.contains(-1), table.name());
    TableDescriptor storage = descriptor.storage();
    return moveBuildUnits(previous, table)
        .withDescriptor(
            descriptor
                .withTableOrdinals(ordinals)
                .withStorage(
                    table.tableId(),
                    new TableDescriptor(
                        storage.tableId(),
                        storage.schema(),
                        storage.name(),
                        ordinals.stream().map(table.columns()::get).toList(),
                        storage.distribution(),
                        storage.shardKey(),
                        storage.primaryKey(),
                        storage.sortKey())));
  }

  /**
   * Returns whether the catalog refuses to rename a table or column that is called {@code name}.
   */
  public boolean preventsRenameOf(String name) {
    String predicateSql = descriptor.predicateSql();
    return predicateSql != null
        && !descriptor.isUnique()
        && Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(name.replace("\"", "\"\"")) + "(?!\\w)")
            .matcher(predicateSql)
            .find();
  }

  private void rejectRenaming(String oldName, String newName) {
    if (!oldName.equals(newName) && preventsRenameOf(oldName)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "renaming or dropping \"%s\" is not supported while the predicate of index \"%s\" names it; drop the index and create it again"
              .formatted(oldName, descriptor.storage().name()));
    }
  }

  /** Keeps the units of a running build on their column, whose ordinal DROP COLUMN may change. */
  private IndexState moveBuildUnits(TableDescriptor previous, TableDescriptor table) {
    if (build == null
        || !isCopying()
        || !(build.units() instanceof IndexBuild.RangeUnits(int ordinal, long[] bounds))
        || bounds.length == 0) {
      return this;
    }
    int newOrdinal = table.findOrdinal(previous, ordinal);
    if (newOrdinal < 0) {
      throw SqlException.createUnsupported(
          "dropping column \"%s\" during the build of index \"%s\""
              .formatted(previous.columns().get(ordinal).name(), descriptor.storage().name()));
    }
    return new IndexState(
        descriptor,
        new IndexBuild(
            build.startVersion(),
            new IndexBuild.RangeUnits(newOrdinal, bounds),
            build.copiedUnitWords()));
  }
}
