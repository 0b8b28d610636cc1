package dev.convoy.cluster.schema;

import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;

/**
 * A snapshot that any node can read until it is released or expires. It holds back the horizon.
 *
 * @param expiryMillis the time since 1970 after which the metadata leader releases it
 * @param encodedState a {@link State}, which takes several times less memory than when decoded
 */
@Tag("RetainedSnapshot")
public record RetainedSnapshot(long version, long expiryMillis, byte[] encodedState) {
  /** {@code entries} are the catalog of the snapshot, without retained snapshots. */
  @Tag("State")
  public record State(List<CatalogEntry> entries, Map<Long, Long> tableVersions) {}

  public static RetainedSnapshot create(
      long version, long expiryMillis, CatalogContents contents, Map<Long, Long> tableVersions) {
    List<CatalogEntry> entries =
        contents.listEntries().stream()
            .filter(entry -> !(entry instanceof CatalogEntry.Retention))
            .toList();
    return new RetainedSnapshot(
        version, expiryMillis, RecordCodec.encode(new State(entries, tableVersions)));
  }

  public RetainedSnapshot withExpiry(long newExpiryMillis) {
    return new RetainedSnapshot(version, newExpiryMillis, encodedState);
  }

  public State decodeState() {
    return RecordCodec.decode(encodedState, State.class);
  }
}
