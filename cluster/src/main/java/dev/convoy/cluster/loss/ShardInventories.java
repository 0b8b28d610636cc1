package dev.convoy.cluster.loss;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.storage.LossFinding;
import dev.convoy.storage.TableInventory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** What the shards with a pending loss store. */
final class ShardInventories {
  /** By table id and shard id. */
  private final Table<Long, Integer, TableInventory> tables = TreeBasedTable.create();

  private final Map<Integer, PendingLoss> losses;

  /** Blocks. {@code losses} is by shard id. */
  ShardInventories(ShardClient shards, Map<Integer, PendingLoss> losses) {
    this.losses = losses;
    losses.forEach(
        (groupId, loss) ->
            Futures.await(shards.listTablesAfterLoss(groupId, loss.version()))
                .forEach(table -> tables.put(table.descriptor().tableId(), groupId, table)));
  }

  /** Returns the losses by shard id. */
  Map<Integer, PendingLoss> getLosses() {
    return losses;
  }

  /** Returns the parts of {@code tableId} that had a commit at the loss, by shard id. */
  Map<Integer, TableInventory> getParts(long tableId) {
    return tables.row(tableId);
  }

  /** Returns the parts with {@code finding} of each table that has some, by shard id. */
  List<Map<Integer, TableInventory>> listParts(LossFinding finding) {
    return tables.rowMap().values().stream()
        .map(parts -> Maps.filterValues(parts, part -> part.finding() == finding))
        .filter(parts -> !parts.isEmpty())
        .toList();
  }

  /** A shard learns of an added column only by a write. */
  static TableInventory getWidestPart(Map<Integer, TableInventory> parts) {
    return Collections.max(
        parts.values(), Comparator.comparingInt(part -> part.descriptor().columns().size()));
  }
}
