package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the subtrees of a physical plan whose results may be cached, and computes their
 * fingerprints.
 */
final class SubplanAnalyzer {
  private static final PlanNode OMITTED_INPUT = new Values(List.of(), List.of());

  private final String timeZone;
  private final int shardCount;
  private final Map<Integer, With> spools = new HashMap<>();
  private final Map<Integer, Integer> spoolReaderCounts = new HashMap<>();
  private final Map<Integer, Summary> producers = new HashMap<>();

  /** A subplan, and what its parent needs to know about it. */
  private static final class Summary {
    final Map<Digest, Scan> scans = new LinkedHashMap<>();
    // Runtime filters that the subtree applies and does not publish.
    final Set<Integer> freeFilterIds = new HashSet<>();
    final Set<Integer> definedSpoolIds = new HashSet<>();
    final Map<Integer, Integer> spoolReaderCounts = new HashMap<>();
    boolean isRepeatable = true;
    // Whether two evaluations return the same rows. A LIMIT, for example, may choose different
    // ones.
    boolean isDeterministic = true;
    boolean hasExchange;
    @Nullable Subplan subplan;

    void addDependencies(Summary source) {
      scans.putAll(source.scans);
      freeFilterIds.addAll(source.freeFilterIds);
      isRepeatable &= source.isRepeatable;
      isDeterministic &= source.isDeterministic;
      hasExchange |= source.hasExchange;
    }

    Subplan getSubplan() {
      return requireNonNull(subplan);
    }
  }

  private SubplanAnalyzer(String timeZone, int shardCount) {
    this.timeZone = timeZone;
    this.shardCount = shardCount;
  }

  static Subplan analyzePlan(PlanNode root, String timeZone, int shardCount) {
    SubplanAnalyzer analyzer = new SubplanAnalyzer(timeZone, shardCount);
    analyzer.collectSpools(root);
    return analyzer.summarize(root, new Placement.Coordinator(), false).getSubplan();
  }

  private void collectSpools(PlanNode node) {
    if (node instanceof With with) {
      spools.put(with.spoolId(), with);
    } else if (node instanceof SpoolScan scan) {
      spoolReaderCounts.merge(scan.spoolId(), 1, Integer::sum);
    }
    node.getInputs().forEach(this::collectSpools);
  }

  private Summary summarizeProducer(int spoolId, Placement placement) {
    Summary summary = producers.get(spoolId);
    if (summary == null) {
      summary = summarize(requireNonNull(spools.get(spoolId)).producer(), placement, false);
      producers.put(spoolId, summary);
    }
    return summary;
  }

  private List<Summary> summarizeInputs(PlanNode node, Placement placement) {
    if (node instanceof With with) {
      return List.of(
          summarizeProducer(with.spoolId(), placement), summarize(with.body(), placement, false));
    }
    Placement inputPlacement = node instanceof Exchange exchange ? exchange.source() : placement;
    return node.getInputs().stream()
        .map(input -> summarize(input, inputPlacement, node instanceof Project))
        .toList();
  }

  private Summary summarize(PlanNode node, Placement placement, boolean isProjected) {
    Summary summary = new Summary();
    List<Summary> inputs = summarizeInputs(node, placement);
    for (Summary input : inputs) {
      summary.definedSpoolIds.addAll(input.definedSpoolIds);
      input.spoolReaderCounts.forEach(
          (spoolId, count) -> summary.spoolReaderCounts.merge(spoolId, count, Integer::sum));
    }
    List<Summary> sources =
        node instanceof SpoolScan scan
            ? List.of(summarizeProducer(scan.spoolId(), placement))
            : inputs;
    sources.forEach(summary::addDependencies);
    Digest fingerprint = computeFingerprint(node, placement, sources);
    addNode(node, fingerprint, summary);
    // A filter under a projection is no operator of its own, and a spool's definition may be
    // dropped.
    boolean isOperator =
        !(isProjected && node instanceof Filter)
            && !(node instanceof With || node instanceof SpoolScan);
    summary.subplan =
        new Subplan(
            node,
            inputs.stream().map(Summary::getSubplan).toList(),
            placement,
            fingerprint,
            summary.scans,
            isOperator && summary.hasExchange && summary.isRepeatable && isSelfContained(summary));
    return summary;
  }

  private static void addNode(PlanNode node, Digest fingerprint, Summary summary) {
    summary.isRepeatable &=
        NodeExpressions.getExpressions(node).stream().allMatch(Repeatability::isRepeatable);
    summary.isRepeatable &= !(node instanceof WorkTableScan);
    summary.isDeterministic &= isDeterministic(node);
    summary.hasExchange |= node instanceof Exchange;
    if (node instanceof Scan scan) {
      summary.scans.put(fingerprint, scan);
      // These splits may give a row to another worker in the next execution.
      summary.isDeterministic &=
          !(scan.split() instanceof ScanSplit.OverReplicas
              || scan.split() instanceof ScanSplit.BySegments);
      summary.isRepeatable &= scan.table().distribution() != TableDistribution.VIRTUAL;
      scan.runtimeFilters().forEach(filter -> summary.freeFilterIds.add(filter.filterId()));
    } else if (node instanceof HashJoin join) {
      join.runtimeFilters().forEach(filter -> summary.freeFilterIds.remove(filter.filterId()));
    } else if (node instanceof With with) {
      summary.definedSpoolIds.add(with.spoolId());
    } else if (node instanceof SpoolScan scan) {
      summary.spoolReaderCounts.put(scan.spoolId(), 1);
    }
  }

  /**
   * How a partial aggregate splits its groups does not matter, because its consumer merges them.
   */
  private static boolean isDeterministic(PlanNode node) {
    return Determinism.isDeterministic(
        node instanceof Aggregate aggregate
            ? new Aggregate(aggregate.input(), aggregate.keys(), aggregate.aggregates(), false)
            : node);
  }

  /**
   * Returns whether the subtree can be replaced: nothing outside reads its spools, and an outside
   * spool that it reads has the same rows in every execution.
   */
  private boolean isSelfContained(Summary summary) {
    return summary.freeFilterIds.isEmpty()
        && summary.definedSpoolIds.stream()
            .allMatch(
                spoolId ->
                    Objects.equals(
                        summary.spoolReaderCounts.get(spoolId), spoolReaderCounts.get(spoolId)))
        && summary.spoolReaderCounts.keySet().stream()
            .allMatch(
                spoolId ->
                    summary.definedSpoolIds.contains(spoolId)
                        || requireNonNull(producers.get(spoolId)).isDeterministic);
  }

  /**
   * Hashes the sources' fingerprints and the node, whose columns are numbered in order of
   * occurrence.
   */
  private Digest computeFingerprint(PlanNode node, Placement placement, List<Summary> sources) {
    Map<Column, Column> renamed = new HashMap<>();
    UnaryOperator<Object> renameColumn =
        value ->
            value instanceof Column column
                ? renamed.computeIfAbsent(
                    column, _ -> new Column(renamed.size(), "", column.type()))
                : value;
    ByteWriter bytes = new ByteWriter();
    bytes.writeString(timeZone);
    // The partitions of a result, and the layout of their holders, depend on it.
    bytes.writeInt(shardCount);
    RecordCodec.write(placement, bytes);
    for (Summary source : sources) {
      Subplan input = source.getSubplan();
      RecordCodec.write(input.fingerprint(), bytes);
      RecordCodec.writeSubstituting(
          new Values(input.node().getOutputColumns(), List.of()), renameColumn, bytes);
    }
    RecordCodec.writeSubstituting(removeInputsAndIds(node), renameColumn, bytes);
    return Digest.compute(bytes);
  }

  private static PlanNode removeInputsAndIds(PlanNode node) {
    if (node instanceof Exchange exchange) {
      return new Exchange(0, OMITTED_INPUT, exchange.source(), exchange.routing());
    }
    if (node instanceof SpoolScan scan) {
      return new SpoolScan(0, scan.columns(), scan.producerColumns());
    }
    return node instanceof With
        ? new With(0, OMITTED_INPUT, OMITTED_INPUT)
        : node.withInputs(Collections.nCopies(node.getInputs().size(), OMITTED_INPUT));
  }
}
