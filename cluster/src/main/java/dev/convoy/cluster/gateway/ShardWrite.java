package dev.convoy.cluster.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A write, and the group id of the shard that gets it. */
record ShardWrite(int shardId, EncodedWrite write) {
  /**
   * Returns the same changes with one write for each table and shard, as far as their payloads can
   * be concatenated. {@code writes} must commute, and can no longer be rolled back by statement.
   */
  static List<ShardWrite> mergeWrites(List<ShardWrite> writes) {
    Map<Map.Entry<Integer, Long>, List<EncodedWrite>> groups = new LinkedHashMap<>();
    for (ShardWrite entry : writes) {
      groups
          .computeIfAbsent(
              Map.entry(entry.shardId, entry.write.table().tableId()), _ -> new ArrayList<>())
          .add(entry.write);
    }
    List<ShardWrite> merged = new ArrayList<>();
    groups.forEach(
        (key, group) ->
            EncodedWrite.mergeWrites(group)
                .forEach(write -> merged.add(new ShardWrite(key.getKey(), write))));
    return merged;
  }

  static long estimateBytes(List<ShardWrite> writes) {
    return writes.stream().mapToLong(entry -> entry.write.estimateBytes()).sum();
  }
}
