package dev.convoy.distributed.worker;

import dev.convoy.distributed.cache.PartitionDirective;
import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.PlanDigest;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The request that a node gets for an attempt; its reply is the node's report. {@code readTokens}
 * is keyed by shard.
 *
 * @param encodedTemplate null if the node is expected to have the template with {@code digest}
 */
@Tag("AttemptStart")
public record AttemptStart(
    long attemptId,
    PlanDigest digest,
    byte @Nullable [] encodedTemplate,
    byte[] encodedInvocation,
    Map<Integer, byte[]> readTokens) {
  public static final Endpoint<AttemptStart, NodeReport> ENDPOINT =
      new Endpoint<>("query.start", TrafficClass.INTERACTIVE, AttemptStart.class, NodeReport.class);

  /** What a node runs. {@code root} has no parameters. */
  public record Program(PlanNode root, List<PartitionDirective> directives, Options options) {}

  /** How one attempt runs its plan. */
  public record Options(
      List<ExchangeLimit> limits,
      WorkerLayout layout,
      ForwardingPolicy forwarding,
      QueryPriority priority,
      EvaluationContext evaluationContext,
      long memoryLimitBytes,
      boolean isCacheEnabled,
      boolean usesSummaries,
      boolean isProfiled,
      boolean isWarmUp,
      boolean isShort) {
    public Options withoutLimits() {
      return new Options(
          List.of(),
          layout,
          forwarding,
          priority,
          evaluationContext,
          memoryLimitBytes,
          isCacheEnabled,
          usesSummaries,
          isProfiled,
          isWarmUp,
          isShort);
    }
  }

  /** Stops a node's tasks. */
  @Tag("Stop")
  public record Stop(long attemptId) {
    public static final Endpoint<Stop, Void> ENDPOINT =
        Endpoint.createOneWay("query.stop", TrafficClass.INTERACTIVE, Stop.class);
  }
}
