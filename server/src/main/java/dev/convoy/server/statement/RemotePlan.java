package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a {@link PlanRequest}.
 *
 * @param schemaDigest the plan is valid only for snapshots with this {@link SchemaDigests digest}
 * @param reads the relations whose privileges the coordinator must check
 */
record RemotePlan(
    String schemaDigest, List<RelationRead> reads, ResultColumns columns, PlanCache.Entry entry) {
  /** The arguments of one call of a {@link ReadListener}. */
  record RelationRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {}

  void reportReads(ReadListener listener) {
    reads.forEach(read -> listener.handleRead(read.schema(), read.name(), read.enclosingView()));
  }
}
