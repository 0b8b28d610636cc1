package dev.convoy.cluster.shard;

import dev.convoy.types.Tag;
import java.util.List;

/** Several encoded {@link ShardEntry} records at one log position. They are applied in order. */
@Tag("EntryGroup")
record EntryGroup(List<byte[]> entries) {
  /** One reply for each entry. It stays on the leader. */
  record Replies(List<ShardReply> replies) {}
}
