package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shard updates in a form that lists each commit once, however many shards it has. The leader sends
 * the same bytes to all nodes that know the same state.
 */
@Tag("PackedShardUpdates")
public record PackedShardUpdates(byte[] bytes) {
  static PackedShardUpdates packUpdates(List<MetadataUpdate.ShardUpdate> updates) {
    Map<Long, Integer> indexesByVersion = new HashMap<>();
    ByteWriter output = new ByteWriter();
    for (MetadataUpdate.ShardUpdate update : updates) {
      output.writeVarLong(update.shardId());
      output.writeVarLong(update.position().term());
      output.writeVarLong(update.position().index());
      output.writeVarLong(update.resolvedVersion());
      output.writeVarLong(update.newOutcomes().size());
      for (Outcome outcome : update.newOutcomes()) {
        int newIndex = indexesByVersion.size();
        int index = indexesByVersion.computeIfAbsent(outcome.version(), _ -> newIndex);
        output.writeVarLong(index);
        if (index == newIndex) {
          output.writeVarLong(outcome.transaction().epoch());
          output.writeVarLong(outcome.transaction().sequence());
          output.writeVarLong(outcome.version());
        }
      }
    }
    return new PackedShardUpdates(output.toByteArray());
  }

  List<MetadataUpdate.ShardUpdate> unpackUpdates() {
    List<MetadataUpdate.ShardUpdate> updates = new ArrayList<>();
    List<Outcome> allOutcomes = new ArrayList<>();
    for (ByteReader input = new ByteReader(bytes); input.getRemaining() > 0; ) {
      List<Outcome> outcomes = new ArrayList<>();
      updates.add(
          new MetadataUpdate.ShardUpdate(
              input.readVarInt(),
              new LogPosition(input.readVarLong(), input.readVarLong()),
              input.readVarLong(),
              outcomes));
      for (int count = input.readVarInt(); count > 0; count--) {
        int index = input.readVarInt();
        if (index == allOutcomes.size()) {
          allOutcomes.add(
              new Outcome(
                  new TransactionId(input.readVarLong(), input.readVarLong()),
                  input.readVarLong()));
        }
        outcomes.add(allOutcomes.get(index));
      }
    }
    return updates;
  }
}
