package dev.convoy.distributed.cache;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The subplans of one query whose results may be cached. */
public final class CacheCandidates {
  private final long shape;
  private final Subplan plan;
  private final List<Subplan> subplans;

  CacheCandidates(QueryRequest request, long shape) {
    this.shape = shape;
    plan =
        SubplanAnalyzer.analyzePlan(
            AggregateBeforeSemiJoin.rewritePlan(request.plan().root()),
            request.evaluationContext().timeZone(),
            request.shardCount());
    subplans = plan.listCacheable();
  }

  /** Returns a hash of the tables and columns that {@code root} reads. */
  static long computeShape(PlanNode root) {
    return hashScans(root).distinct().sum();
  }

  private static LongStream hashScans(PlanNode node) {
    return node instanceof Scan scan
        ? LongStream.of(
            31 * scan.table().tableId()
                + scan.ordinals().stream().distinct().mapToLong(VectorHasher::hashLong).sum())
        : node.getInputs().stream().flatMapToLong(CacheCandidates::hashScans);
  }

  public long getShape() {
    return shape;
  }

  /** Returns the query's plan, in the form that suits the cache. */
  public PlanNode getRoot() {
    return plan.node();
  }

  public List<Digest> getFingerprints() {
    return subplans.stream().map(Subplan::fingerprint).distinct().toList();
  }

  /** Returns the fingerprint of the whole query, or null if its answer may not be cached. */
  public @Nullable Digest getAnswerFingerprint() {
    return plan.isCacheable() ? plan.fingerprint() : null;
  }

  Subplan getPlan() {
    return plan;
  }

  List<Subplan> getSubplans() {
    return subplans;
  }
}
