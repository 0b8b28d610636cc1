package dev.convoy.cluster.migration.catalog;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commit at {@code version} dropped {@code source} and copied its rows into {@code target}.
 *
 * @param shardIds the written shards of which some replica may lack that commit
 * @param droppedOrdinals the columns of {@code source} that {@code target} lacks; the others keep
 *     their order, and added ones follow them
 */
@Tag("TableRewrite")
public record TableRewrite(
    long version,
    TableDescriptor source,
    TableDescriptor target,
    List<Integer> shardIds,
    @Appended @Nullable List<Integer> droppedOrdinals) {
  public boolean dropsColumn(int ordinal) {
    return droppedOrdinals != null && droppedOrdinals.contains(ordinal);
  }

  public TableRewrite withoutShard(int shardId) {
    if (!shardIds.contains(shardId)) {
      return this;
    }
    return new TableRewrite(
        version,
        source,
        target,
        shardIds.stream().filter(id -> id != shardId).toList(),
        droppedOrdinals);
  }
}
