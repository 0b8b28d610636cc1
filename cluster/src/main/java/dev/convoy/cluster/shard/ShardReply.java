package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.CommandResult;
import java.util.List;

/** The outcome of a {@link ShardEntry}. */
public sealed interface ShardReply {
  /** {@code results} has one element per command. */
  record Applied(LogPosition position, long resolvedVersion, List<CommandResult> results)
      implements ShardReply {}

  /** The shard lacks writes that the commit log names, and has applied nothing. */
  record Incomplete() implements ShardReply {}
}
