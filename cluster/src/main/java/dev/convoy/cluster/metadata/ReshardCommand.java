package dev.convoy.cluster.metadata;

import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A step of a resharding, within {@link MetadataCommand.Reshard}. */
@Tag("ReshardCommand")
public sealed interface ReshardCommand {
  /** Creates the groups of the target map, with {@code placement} as their members. */
  @Tag("Start")
  record Start(List<ReplicaSet> placement) implements ReshardCommand {}

  @Tag("BeginPass")
  record BeginPass(CopyPass pass) implements ReshardCommand {}

  /** Commits the rows of one unit. A rejected command is also rejected at every later position. */
  @Tag("CommitUnit")
  record CommitUnit(long passNumber, int unit, CommitRequest request) implements ReshardCommand {}

  /** Makes the target map the current one. Rejected unless it has every committed row. */
  @Tag("SwitchMaps")
  record SwitchMaps() implements ReshardCommand {}

  /** Releases the target map. {@code failure} is null if an operator cancels. */
  @Tag("Cancel")
  record Cancel(@Nullable String failure) implements ReshardCommand {}
}
