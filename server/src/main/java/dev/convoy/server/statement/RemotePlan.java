package dev.convoy.server.statement;

import com.google.common.hash.Hashing;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a {@link PlanRequest}.
 *
 * @param schemaDigest the plan is valid only for snapshots with this {@linkplain #computeDigest
 *     digest}
 * @param reads the relations whose privileges the coordinator must check
 */
record RemotePlan(
    String schemaDigest, List<RelationRead> reads, ResultColumns columns, PlanCache.Entry entry) {
  /** The arguments of one call of a {@link ReadListener}. */
  record RelationRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {}

  /**
   * Returns a digest of the definitions and indexes that the relations of {@code reads} have in
   * {@code catalog}.
   */
  static String computeDigest(List<RelationRead> reads, Catalog catalog) {
    ByteWriter bytes = new ByteWriter();
    for (RelationRead read : reads) {
      catalog
          .findView(read.schema(), read.name())
          .ifPresent(view -> RecordCodec.write(view, bytes));
      catalog
          .findTable(read.schema(), read.name())
          .ifPresent(
              table -> {
                RecordCodec.write(table, bytes);
                catalog
                    .getIndexes(table.tableId())
                    .forEach(index -> RecordCodec.write(index, bytes));
              });
    }
    return Hashing.sha256().hashBytes(bytes.getBuffer(), 0, bytes.getSize()).toString();
  }

  boolean isValidFor(Catalog catalog) {
    return schemaDigest.equals(computeDigest(reads, catalog));
  }

  void reportReads(ReadListener listener) {
    reads.forEach(read -> listener.handleRead(read.schema(), read.name(), read.enclosingView()));
  }
}
