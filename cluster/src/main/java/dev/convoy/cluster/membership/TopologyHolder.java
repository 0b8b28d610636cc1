package dev.convoy.cluster.membership;

import dev.convoy.cluster.placement.Topology;
import org.jspecify.annotations.Nullable;

/** The newest topology that a node has seen. */
public interface TopologyHolder {
  Topology getTopology();

  /** Ignores null, and a topology that is not newer. */
  void offer(@Nullable Topology candidate);
}
