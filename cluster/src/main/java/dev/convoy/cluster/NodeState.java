package dev.convoy.cluster;

import dev.convoy.types.Tag;

/** Whether a node serves queries. */
@Tag("NodeState")
public enum NodeState {
  /** The metadata group answers, every local replica has caught up, and no shard lacks data. */
  UP,
  /** Running, but a local replica waits for its peers or is catching up. */
  RECOVERING,
  /** Finishing its work before a clean shutdown. Only the metadata leader reports this state. */
  STOPPING,
  DOWN
}
