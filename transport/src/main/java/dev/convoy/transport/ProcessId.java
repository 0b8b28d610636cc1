package dev.convoy.transport;

import dev.convoy.types.Tag;
import java.util.Comparator;

/**
 * One process of a node. A later process supersedes an earlier one.
 *
 * @param generation above that of every earlier process that this one knows of
 * @param instanceId random, and constant for the life of the process
 */
@Tag("ProcessId")
public record ProcessId(long generation, long instanceId) {
  private static final Comparator<ProcessId> ORDER =
      Comparator.comparingLong(ProcessId::generation).thenComparingLong(ProcessId::instanceId);

  boolean supersedes(ProcessId other) {
    return instanceId != other.instanceId && ORDER.compare(this, other) > 0;
  }

  ProcessId max(ProcessId other) {
    return ORDER.compare(this, other) >= 0 ? this : other;
  }
}
