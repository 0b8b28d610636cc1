package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.ShardMap;
import dev.convoy.types.Tag;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of the running or the last resharding.
 *
 * @param copiedVersions the version that {@code target} has of each table and index, by its id
 * @param pass the unfinished pass, of which {@code copiedUnits} have committed
 * @param endState null while it runs
 * @param failure why the cluster cancelled the resharding
 */
@Tag("ReshardProgress")
public record ReshardProgress(
    ShardMap source,
    ShardMap target,
    Map<Long, Long> copiedVersions,
    long passCount,
    @Nullable CopyPass pass,
    Set<Integer> copiedUnits,
    ReshardStatus.@Nullable State endState,
    @Nullable String failure) {
  public boolean lacksUnit(long passNumber, int unit) {
    return pass != null && pass.number() == passNumber && !copiedUnits.contains(unit);
  }
}
