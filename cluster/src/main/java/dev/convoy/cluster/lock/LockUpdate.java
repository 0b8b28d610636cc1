package dev.convoy.cluster.lock;

import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;

/**
 * The queues that have changed since a node's last read of the metadata, by relation id.
 *
 * @param isComplete whether the queues of all other relations are empty
 */
@Tag("LockUpdate")
public record LockUpdate(boolean isComplete, Map<Long, List<LockRequest>> queues) {}
