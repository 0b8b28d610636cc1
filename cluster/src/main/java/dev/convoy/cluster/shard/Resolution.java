package dev.convoy.cluster.shard;

import dev.convoy.storage.Outcome;
import dev.convoy.types.Tag;
import java.util.List;

/** Every commit on one shard with a version in {@code (baseVersion, version]}, ascending. */
@Tag("Resolution")
public record Resolution(long baseVersion, long version, List<Outcome> outcomes) {
  public static final Resolution NONE = new Resolution(0, 0, List.of());

  /** Returns the part above {@code resolvedVersion}. */
  public Resolution removeThrough(long resolvedVersion) {
    if (resolvedVersion <= baseVersion) {
      return this;
    }
    return new Resolution(
        resolvedVersion,
        Math.max(version, resolvedVersion),
        outcomes.stream().filter(outcome -> outcome.version() > resolvedVersion).toList());
  }
}
