package dev.convoy.distributed.placement;

import dev.convoy.types.Tag;
import java.util.List;

/**
 * The replicas among which a scheduler chooses.
 *
 * @param nodeIds the nodes of each shard that the coordinator does not suspect
 * @param prefersFirst whether the first node of a shard is to be chosen whatever its load
 */
@Tag("ReplicaCandidates")
public record ReplicaCandidates(List<int[]> nodeIds, boolean prefersFirst) {
  public static final ReplicaCandidates NONE = new ReplicaCandidates(List.of(), false);
}
