package dev.convoy.cluster.schema;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the size of all definitions, which every node holds in memory and the metadata leader
 * sends as one message. The commit log replays this check, so the way of counting must never
 * change.
 */
public final class CatalogLimit {
  private static final long MAX_BYTES = 16 << 20;
  private static final long MAX_TRANSACTION_BYTES = 4 * MAX_BYTES;
  private static final long MAX_SNAPSHOT_BYTES = 3 * MAX_BYTES;
  private static final int BYTES_PER_STRING = 8;

  /** A node holds several copies of the catalog while it encodes a snapshot or a message. */
  private static final long MAX_RAISED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 12, 4 * MAX_BYTES, 12 * MAX_BYTES);

  /** Smaller properties are always accepted, so that grants work at the limit. */
  private static final int MIN_CHECKED_PROPERTY_BYTES = 4096;

  private static final int BYTES_PER_CHANGE = 128;
  private static final long MAX_SMALL_CHANGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private CatalogLimit() {}

  /** Returns the heap of {@code change} that {@link #appendCheck} does not count. */
  public static long estimateSmallChangeBytes(SchemaChange change) {
    return BYTES_PER_CHANGE
        + (change instanceof SchemaChange.SetProperty(var key, var value)
                && measureText(value) < MIN_CHECKED_PROPERTY_BYTES
            ? measureText(key) + measureText(value)
            : 0);
  }

  /**
   * Throws 54000 if one transaction may not hold {@code byteCount} such bytes. Only a gateway
   * checks this.
   */
  public static void checkSmallChangeBytes(long byteCount) {
    if (byteCount > MAX_SMALL_CHANGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the changes of one transaction to roles, privileges and the schema exceed %d MiB, an eighth of the node's heap: commit more often"
              .formatted(MAX_SMALL_CHANGE_BYTES >> 20));
    }
  }

  /**
   * Returns {@code changes}, followed by a check of the limit if they can add definitions.
   *
   * @param isRaised whether the limit is the larger one for restoring a backup of version 0.1.0
   */
  public static List<SchemaChange> appendCheck(List<SchemaChange> changes, boolean isRaised) {
    long addedBytes = changes.stream().mapToLong(CatalogLimit::measureAddition).sum();
    if (addedBytes > MAX_TRANSACTION_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the schema changes of one transaction exceed the limit of %d MiB"
              .formatted(MAX_TRANSACTION_BYTES >> 20));
    }
    return addedBytes == 0
        ? changes
        : Stream.concat(
                changes.stream(),
                Stream.of(
                    new SchemaChange.RequireDefinitionSize(
                        isRaised ? MAX_RAISED_BYTES : MAX_BYTES)))
            .toList();
  }

  /** Returns whether {@link #appendCheck} counts {@code change}. */
  public static boolean addsDefinitions(SchemaChange change) {
    return measureAddition(change) > 0;
  }

  /**
   * Throws 54000 if {@code schema} may retain no further snapshot. Each has a copy of the
   * definitions, and the first is always allowed.
   */
  public static void checkSnapshotCapacity(CatalogContents schema) {
    Map<String, String> snapshots =
        Maps.filterKeys(schema.properties(), RetainedSnapshot::isPropertyKey);
    long byteCount = snapshots.values().stream().mapToLong(CatalogLimit::measureText).sum();
    if (byteCount > MAX_SNAPSHOT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions in the retained snapshots %s take %d bytes, above the limit of %d MiB; call convoy_release_snapshot for one"
              .formatted(snapshots.keySet(), byteCount, MAX_SNAPSHOT_BYTES >> 20));
    }
  }

  /** A catalog of an earlier release may exceed the limit, as long as it does not grow. */
  static void requireSize(CatalogContents previous, CatalogContents changed, long maxBytes) {
    long byteCount = measureSchema(changed);
    if (byteCount > maxBytes && byteCount > measureSchema(previous)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables, views, indexes and comments would take %d bytes, above the limit of %d MiB; drop some, or keep long lists of values in a table"
              .formatted(byteCount, maxBytes >> 20));
    }
  }

  private static long measureAddition(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable(var table) -> measureTable(table);
      case SchemaChange.AlterTable(_, var table) -> measureTable(table);
      case SchemaChange.CreateView(var view, _) -> measureView(view);
      case SchemaChange.CreateIndex(_, var index) -> measureIndex(index);
      case SchemaChange.SetProperty(var key, var value)
          when measureText(value) >= MIN_CHECKED_PROPERTY_BYTES
              && !RetainedSnapshot.isPropertyKey(key) ->
          measureText(value);
      default -> 0;
    };
  }

  private static long measureSchema(CatalogContents schema) {
    return schema.tables().values().stream().mapToLong(CatalogLimit::measureTable).sum()
        + schema.views().values().stream().mapToLong(CatalogLimit::measureView).sum()
        + schema.indexes().values().stream()
            .mapToLong(index -> measureIndex(index.descriptor()))
            .sum()
        + schema.properties().values().stream().mapToLong(CatalogLimit::measureText).sum();
  }

  private static long measureTable(TableDescriptor table) {
    return measureText(table.name())
        + table.columns().stream()
            .mapToLong(column -> measureText(column.name()) + measureText(column.defaultSql()))
            .sum();
  }

  private static long measureView(ViewDescriptor view) {
    return measureText(view.name())
        + measureText(view.querySql())
        + view.columnNames().stream().mapToLong(CatalogLimit::measureText).sum();
  }

  private static long measureIndex(IndexDescriptor index) {
    return measureTable(index.storage()) + measureText(index.predicateSql());
  }

  private static long measureText(@Nullable String text) {
    return BYTES_PER_STRING + (long) Strings.nullToEmpty(text).length();
  }
}
