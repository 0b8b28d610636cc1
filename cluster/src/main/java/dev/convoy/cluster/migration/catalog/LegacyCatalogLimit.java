package dev.convoy.cluster.migration.catalog;

import com.google.common.base.Strings;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.jspecify.annotations.Nullable;

/** The size check of a log entry below cluster version 4. */
final class LegacyCatalogLimit {
  private static final int BYTES_PER_STRING = 8;

  private LegacyCatalogLimit() {}

  static void requireSize(LegacySchema previous, LegacySchema changed, long maxBytes) {
    long byteCount = measureSchema(changed);
    if (byteCount > maxBytes && byteCount > measureSchema(previous)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definitions of all tables, views, indexes and comments would take %d bytes, above the limit of %d MiB; drop some, or keep long lists of values in a table"
              .formatted(byteCount, maxBytes >> 20));
    }
  }

  private static long measureSchema(LegacySchema schema) {
    return schema.tables().values().stream().mapToLong(LegacyCatalogLimit::measureTable).sum()
        + schema.views().values().stream().mapToLong(LegacyCatalogLimit::measureView).sum()
        + schema.indexes().values().stream()
            .mapToLong(index -> measureIndex(index.descriptor()))
            .sum()
        + schema.properties().values().stream().mapToLong(LegacyCatalogLimit::measureText).sum();
  }

  private static long measureTable(TableDescriptor table) {
    return measureText(table.name())
        + table.columns().stream()
            .mapToLong(column -> measureText(column.name()) + measureText(column.defaultSql()))
            .sum();
  }

  private static long measureView(LegacyView view) {
    return measureText(view.name())
        + measureText(view.querySql())
        + view.columnNames().stream().mapToLong(LegacyCatalogLimit::measureText).sum();
  }

  private static long measureIndex(IndexDescriptor index) {
    return measureTable(index.storage()) + measureText(index.predicateSql());
  }

  private static long measureText(@Nullable String text) {
    return BYTES_PER_STRING + (long) Strings.nullToEmpty(text).length();
  }
}
