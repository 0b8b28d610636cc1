package dev.convoy.server.statement;

import com.google.common.hash.Hashing;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.util.List;

/**
 * The reply to a {@link PlanRequest}.
 *
 * @param digest covers the binding on the planning node, and the definitions of {@code reads}
 * @param reads the relations that the statement reads
 */
record RemotePlan(
    String digest, List<RelationRead> reads, OptimizedPlan found, PhysicalPlan executable) {
  static RemotePlan create(
      BindingDigest binding, List<RelationRead> reads, Catalog catalog, ExecutablePlan plan) {
    return new RemotePlan(
        computeDigest(binding, reads, catalog), reads, plan.found(), plan.executable());
  }

  /** Returns whether this reply was optimized from {@code binding}, with equal indexes. */
  boolean isReplyFor(BindingDigest binding, Catalog catalog) {
    return digest.equals(computeDigest(binding, reads, catalog));
  }

  ExecutablePlan toExecutablePlan() {
    return new ExecutablePlan(found, executable, null);
  }

  private static String computeDigest(
      BindingDigest binding, List<RelationRead> reads, Catalog catalog) {
    ByteWriter bytes = new ByteWriter();
    RelationRead.listDefinitions(reads, catalog)
        .forEach(definition -> RecordCodec.write(definition, bytes));
    return Hashing.sha256().hashBytes(bytes.getBuffer(), 0, bytes.getSize()) + binding.hash();
  }
}
