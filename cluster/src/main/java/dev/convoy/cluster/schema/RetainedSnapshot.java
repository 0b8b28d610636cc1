package dev.convoy.cluster.schema;

import com.google.common.collect.Maps;
import dev.convoy.types.io.RecordCodec;
import java.util.Base64;
import java.util.Map;

/**
 * A snapshot that any node can read until it is released or expires. It is a property of the
 * catalog, and holds back the horizon.
 *
 * @param expiryMillis the time since 1970 after which the metadata leader releases it
 * @param storedSchema has the roles and privileges of {@code version}, and no retained snapshots
 */
public record RetainedSnapshot(
    long version,
    long expiryMillis,
    StoredSchema.IndexedSchema.Schema storedSchema,
    Map<Long, Long> tableVersions) {
  private static final String PROPERTY_PREFIX = "snapshot/";

  public RetainedSnapshot(
      long version, long expiryMillis, CatalogContents contents, Map<Long, Long> tableVersions) {
    this(version, expiryMillis, new StoredSchema.IndexedSchema(contents).schema(), tableVersions);
  }

  public CatalogContents schema() {
    return new StoredSchema.IndexedSchema(storedSchema).toSchema();
  }

  public static String getPropertyKey(int snapshotId) {
    return PROPERTY_PREFIX + snapshotId;
  }

  static boolean isPropertyKey(String key) {
    return key.startsWith(PROPERTY_PREFIX);
  }

  /** Returns the snapshots that {@code current} retains, by property key. */
  public static Map<String, RetainedSnapshot> listAll(CatalogContents current) {
    return Maps.transformValues(
        Maps.filterKeys(current.properties(), RetainedSnapshot::isPropertyKey),
        value -> RecordCodec.decode(Base64.getDecoder().decode(value), RetainedSnapshot.class));
  }

  /** Returns {@code current} without the snapshots that it retains. */
  public static CatalogContents removeSnapshots(CatalogContents current) {
    return current.withProperties(
        Maps.filterKeys(current.properties(), key -> !isPropertyKey(key)));
  }

  public String toPropertyValue() {
    return Base64.getEncoder().encodeToString(RecordCodec.encode(this));
  }
}
