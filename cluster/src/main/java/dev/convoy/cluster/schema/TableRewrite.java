package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;

/**
 * The commit at {@code version} dropped {@code source} and copied its rows into {@code target}.
 *
 * @param shardIds the written shards of which some replica may lack that commit
 */
public record TableRewrite(
    long version, TableDescriptor source, TableDescriptor target, List<Integer> shardIds) {
  public TableRewrite withoutShard(int shardId) {
    return new TableRewrite(
        version, source, target, shardIds.stream().filter(id -> id != shardId).toList());
  }
}
