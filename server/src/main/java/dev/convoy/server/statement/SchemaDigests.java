package dev.convoy.server.statement;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.util.Comparator;

/**
 * Digests of the permanent tables, indexes and views of a catalog. Unlike a catalog version, a
 * digest does not change with statistics or temporary tables.
 */
final class SchemaDigests {
  private static final LoadingCache<Catalog, String> DIGESTS =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(SchemaDigests::computeDigest));

  private SchemaDigests() {}

  static String getDigest(Catalog catalog) {
    return DIGESTS.getUnchecked(catalog);
  }

  private static String computeDigest(Catalog catalog) {
    ByteWriter bytes = new ByteWriter();
    catalog.getTables().stream()
        .filter(table -> !TemporarySchema.isTemporary(table.schema()))
        .sorted(Comparator.comparingLong(TableDescriptor::tableId))
        .forEachOrdered(
            table -> {
              RecordCodec.write(table, bytes);
              catalog.getIndexes(table.tableId()).forEach(index -> RecordCodec.write(index, bytes));
            });
    catalog.getViews().stream()
        .sorted(Comparator.comparing(ViewDescriptor::name))
        .forEachOrdered(view -> RecordCodec.write(view, bytes));
    return Hashing.sha256().hashBytes(bytes.getBuffer(), 0, bytes.getSize()).toString();
  }
}
