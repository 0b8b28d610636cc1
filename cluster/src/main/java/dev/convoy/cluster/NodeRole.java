package dev.convoy.cluster;

import dev.convoy.types.Tag;

/** What a node stores. Every node is a gateway, so a node without roles only serves SQL. */
@Tag("NodeRole")
public enum NodeRole {
  /** Holds shard replicas. */
  DATA,
  /** May be a member of the metadata group. */
  METADATA
}
