package dev.convoy.cluster.migration.catalog;

import com.google.common.collect.Maps;
import dev.convoy.types.Tag;
import java.util.Map;

/**
 * A snapshot that any node can read until it is released or expires. It is a property of the
 * catalog, and holds back the horizon.
 *
 * @param expiryMillis the time since 1970 after which the metadata leader releases it
 * @param schema has the roles and privileges of {@code version}, and no retained snapshots
 */
@Tag("RetainedSnapshot")
record LegacyRetainedSnapshot(
    long version, long expiryMillis, LegacySchema schema, Map<Long, Long> tableVersions) {
  private static final String PROPERTY_PREFIX = "snapshot/";

  private static boolean isPropertyKey(String key) {
    return key.startsWith(PROPERTY_PREFIX);
  }

  /** Returns the snapshots that {@code current} retains, by property key. */
  static Map<String, LegacyRetainedSnapshot> listAll(LegacySchema current) {
    return Maps.transformValues(
        Maps.filterKeys(current.properties(), LegacyRetainedSnapshot::isPropertyKey),
        value -> LegacyProperties.decodeRecord(value, LegacyRetainedSnapshot.class));
  }

  /** Returns {@code current} without the snapshots that it retains. */
  static LegacySchema removeSnapshots(LegacySchema current) {
    return current.withProperties(
        Maps.filterKeys(current.properties(), key -> !isPropertyKey(key)));
  }
}
