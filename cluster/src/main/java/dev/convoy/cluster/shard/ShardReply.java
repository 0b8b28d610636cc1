package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.CommandResult;
import dev.convoy.types.Tag;
import java.util.List;

/** The outcome of a {@link ShardEntry}. */
@Tag("ShardReply")
public sealed interface ShardReply {
  /** {@code results} has one element per command. */
  @Tag("Applied")
  record Applied(LogPosition position, long resolvedVersion, List<CommandResult> results)
      implements ShardReply {}

  /** The shard lacks writes that the commit log names, and has applied nothing. */
  @Tag("Incomplete")
  record Incomplete() implements ShardReply {}
}
