package dev.convoy.cluster.schema;

import com.google.common.base.Strings;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the size of all definitions, which every node holds in memory and the metadata leader
 * sends to a new node as one message. The commit log replays this check, so the way of counting
 * must never change.
 */
public final class CatalogLimit {
  private static final long MAX_BYTES = 16 << 20;
  private static final long MAX_TRANSACTION_BYTES = 4 * MAX_BYTES;
  private static final long MAX_SNAPSHOT_BYTES = 36 << 20;
  private static final long MAX_ENUM_VERSION_BYTES = MAX_BYTES;
  private static final int BYTES_PER_STRING = 8;

  /** A node holds several copies of the catalog while it encodes a snapshot or a message. */
  private static final long MAX_RAISED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 12, 4 * MAX_BYTES, 12 * MAX_BYTES);

  /** Smaller entries are always accepted, so that grants work at the limit. */
  private static final int MIN_CHECKED_ENTRY_BYTES = 4096;

  private static final int BYTES_PER_CHANGE = 128;
  private static final int HEAP_BYTES_PER_COLUMN = 48;
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 2;
  private static final long MAX_SMALL_CHANGE_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private CatalogLimit() {}

  /**
   * The size of the changes of one transaction. Only a gateway checks it.
   *
   * @param definitionBytes what can make the catalog exceed its limit
   * @param smallChangeBytes the heap of everything else
   */
  public record ChangeSize(long definitionBytes, long smallChangeBytes) {
    public static final ChangeSize ZERO = new ChangeSize(0, 0);

    /** Throws 54000 if the transaction may not hold {@code change} too. */
    public ChangeSize addChange(SchemaChange change) {
      long byteCount = measureChange(change);
      boolean isSmall = change instanceof SchemaChange.Put && byteCount < MIN_CHECKED_ENTRY_BYTES;
      ChangeSize size =
          new ChangeSize(
              definitionBytes + (isSmall ? 0 : byteCount),
              smallChangeBytes
                  + BYTES_PER_CHANGE
                  + (change instanceof SchemaChange.CreateTable(var table)
                      ? (long) HEAP_BYTES_PER_COLUMN * table.columns().size()
                      : 0)
                  + (isSmall ? HEAP_BYTES_PER_ENCODED_BYTE * byteCount : 0));
      if (size.smallChangeBytes > MAX_SMALL_CHANGE_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the changes of one transaction to roles, privileges and the schema exceed %d MiB, an eighth of the node's heap: commit more often"
                .formatted(MAX_SMALL_CHANGE_BYTES >> 20));
      }
      if (size.definitionBytes > MAX_TRANSACTION_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the schema changes of one transaction exceed the limit of %d MiB"
                .formatted(MAX_TRANSACTION_BYTES >> 20));
      }
      return size;
    }
  }

  /** {@code isRaised} selects the larger limit for restoring a backup. */
  public static long getMaxBytes(boolean isRaised) {
    return isRaised ? MAX_RAISED_BYTES : MAX_BYTES;
  }

  /**
   * Throws 54000 if {@code schema} may retain no further snapshot. Each has a copy of the
   * definitions, and the first is always allowed.
   */
  public static void checkSnapshotCapacity(CatalogContents schema) {
    Map<Integer, RetainedSnapshot> snapshots = schema.getMap(CatalogMap.RETAINED_SNAPSHOTS);
    long byteCount =
        snapshots.values().stream().mapToLong(snapshot -> snapshot.encodedState().length).sum();
    if (byteCount > MAX_SNAPSHOT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions in the retained snapshots %s take %d bytes, above the limit of %d MiB; call convoy_release_snapshot for one"
              .formatted(snapshots.keySet(), byteCount, MAX_SNAPSHOT_BYTES >> 20));
    }
  }

  /** A catalog may exceed the limit, as long as it does not grow. */
  public static void requireSize(CatalogContents previous, CatalogContents changed, long maxBytes) {
    long byteCount = changed.getByteCount();
    if (byteCount > maxBytes && byteCount > previous.getByteCount()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables, views, indexes and comments would take %d bytes, above the limit of %d MiB; drop some, or keep long lists of values in a table"
              .formatted(byteCount, maxBytes >> 20));
    }
  }

  /**
   * Throws 54000 if {@code change}, which has led to {@code changed}, makes the column histories
   * keep too many versions of enums. Only a gateway checks this.
   */
  public static void checkEnumVersions(SchemaChange change, CatalogContents changed) {
    if (!(change instanceof SchemaChange.AlterTable(var previous, var table))
        || listHistoryEnums(previous).containsAll(listHistoryEnums(table))) {
      return;
    }
    long byteCount =
        changed.listTables().stream()
            .flatMap(other -> listHistoryEnums(other).stream())
            .distinct()
            .flatMap(type -> type.labels().stream())
            .mapToLong(CatalogLimit::measureText)
            .sum();
    if (byteCount > MAX_ENUM_VERSION_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the labels that enums had when columns of their tables were added or dropped would take %d bytes with table \"%s\", above the limit of %d MiB; replace some of those tables by copies"
              .formatted(byteCount, table.name(), MAX_ENUM_VERSION_BYTES >> 20));
    }
  }

  private static Set<EnumType> listHistoryEnums(TableDescriptor table) {
    return Stream.ofNullable(table.history())
        .flatMap(history -> history.types().stream())
        .flatMap(type -> Stream.ofNullable(type.getScalarType().enumType()))
        .collect(Collectors.toSet());
  }

  private static long measureChange(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable(var table) -> measureTable(table);
      case SchemaChange.AlterTable(_, var table) -> measureTable(table);
      case SchemaChange.ReplaceStorage replacement -> measureTable(replacement.table());
      case SchemaChange.SetConstraints set -> measureConstraints(set.constraints());
      case SchemaChange.CreateObject(var object) -> measureRelation(object);
      case SchemaChange.Materialize(_, var materialization) -> measureView(materialization.query());
      case SchemaChange.ReplaceObject(var object) -> measureRelation(object);
      case SchemaChange.CreateIndex(_, var index) -> measureIndex(index);
      case SchemaChange.Put(var entry) -> measureEntry(entry);
      default -> 0;
    };
  }

  static long measureEntry(CatalogEntry entry) {
    return entry.value() == null ? 0 : entry.measureBytes();
  }

  static long measureRelation(RelationDescriptor relation) {
    return switch (relation) {
      case RelationDescriptor.Schema schema -> measureText(schema.name());
      case RelationDescriptor.Table table ->
          measureTable(table.descriptor())
              + measureConstraints(table.constraints())
              + table.findQuery().map(CatalogLimit::measureView).orElse(0L);
      case RelationDescriptor.Sequence _, RelationDescriptor.TypeOrFunction _ ->
          RecordCodec.measureExpanded(relation);
      case RelationDescriptor.View view -> measureView(view.descriptor());
    };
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
        + view.references().stream()
            .flatMap(reference -> reference.columnNames().stream())
            .mapToLong(CatalogLimit::measureText)
            .sum()
        + view.columnNames().stream().mapToLong(CatalogLimit::measureText).sum();
  }

  static long measureIndex(IndexDescriptor index) {
    return measureTable(index.storage()) + measureText(index.predicateSql());
  }

  private static long measureText(@Nullable String text) {
    return BYTES_PER_STRING + (long) Strings.nullToEmpty(text).length();
  }

  private static long measureConstraints(List<TableConstraint> constraints) {
    return constraints.stream()
        .mapToLong(constraint -> RecordCodec.measureExpanded(constraint))
        .sum();
  }
}
