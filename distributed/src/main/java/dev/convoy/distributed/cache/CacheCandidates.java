package dev.convoy.distributed.cache;

import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.plan.node.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The subplans of one query whose results may be cached. */
public final class CacheCandidates {
  private final Subplan plan;
  private final List<Subplan> subplans;

  private CacheCandidates(Subplan plan) {
    this.plan = plan;
    subplans = plan.listCacheable();
  }

  /** Returns null if {@code request} does not use the cache of subplans. */
  public static @Nullable CacheCandidates find(QueryRequest request) {
    return request.usesSubplanCache()
        ? new CacheCandidates(
            SubplanAnalyzer.analyzePlan(
                AggregateBeforeSemiJoin.rewritePlan(request.plan().root()),
                request.evaluationContext().timeZone(),
                request.shardCount()))
        : null;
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
