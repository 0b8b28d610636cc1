package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The origin of a <em>recovered table</em>: an ordinary table without constraints, which received
 * rows that an accepted loss left in no readable table.
 *
 * @param storageId the table id under which the shards stored the rows
 * @param version the snapshot that the rows were read at
 * @param corruptShardIds the shards with further rows that are unreadable; null if there is none
 */
@Tag("RecoveredRows")
public record RecoveredRows(
    String sourceName,
    Reason reason,
    long storageId,
    List<Integer> shardIds,
    long version,
    long rowCount,
    @Appended @Nullable List<Integer> corruptShardIds) {
  @Tag("Reason")
  public enum Reason {
    UNKNOWN_OUTCOME("inserted by transactions that may be incomplete or may not have committed"),
    UNKNOWN_TABLE("committed to a dropped, truncated, rewritten or forgotten table"),
    DAMAGED_TABLE("the contents of the damaged table"),
    DIVERGED_COPY("absent from the copy from which the replicated table was restored"),
    REPLACED_SHARD("from before a resharding that their node has missed, and possibly outdated");

    final String description;

    Reason(String description) {
      this.description = description;
    }
  }
}
