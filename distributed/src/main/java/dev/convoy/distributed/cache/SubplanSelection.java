package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.With;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which subplans of one execution are read from the cache and which are recorded, and
 * rewrites the plan.
 */
final class SubplanSelection {
  private final SubplanDirectory.Reply reply;
  private final Map<Digest, Digest> inputDigests;
  private final InputChecker.Reply checked;
  private final WorkerLayout layout;
  private final NodeCache cache;
  private final IdentityHashMap<Subplan, CachedResult> hits = new IdentityHashMap<>();
  private final Map<Integer, Subplan> producers = new HashMap<>();
  private final Set<Integer> readSpoolIds = new HashSet<>();
  private final List<PartitionDirective> directives = new ArrayList<>();
  private final IdentityHashMap<Subplan, PartitionDirective> recordings = new IdentityHashMap<>();
  private final Set<Digest> rejected = new HashSet<>();

  /**
   * {@code inputDigests} is keyed by the fingerprints of the subplans whose inputs were checked.
   */
  SubplanSelection(
      SubplanDirectory.Reply reply,
      Map<Digest, Digest> inputDigests,
      InputChecker.Reply checked,
      WorkerLayout layout,
      NodeCache cache) {
    this.reply = reply;
    this.inputDigests = inputDigests;
    this.checked = checked;
    this.layout = layout;
    this.cache = cache;
  }

  /** {@code reporter} receives the report for the directory when the execution ends. */
  CachePlan rewritePlan(Subplan plan, Consumer<SubplanDirectory.Report> reporter) {
    collectProducers(plan);
    findHits(plan);
    return new CachePlan(
        rewriteNode(plan, 0),
        layout,
        directives,
        checked.cpuNanos(),
        isComplete -> reporter.accept(createReport(isComplete)));
  }

  /** Returns the subplans that the result of {@link #rewritePlan} records. */
  List<Digest> listRecordedFingerprints() {
    return recordings.keySet().stream().map(Subplan::fingerprint).toList();
  }

  private void collectProducers(Subplan subplan) {
    if (subplan.node() instanceof With with) {
      producers.put(with.spoolId(), subplan.inputs().getFirst());
    }
    subplan.inputs().forEach(this::collectProducers);
  }

  /**
   * Visits the subplans that the root needs, so a spool whose readers are all cached is not
   * evaluated.
   */
  private void findHits(Subplan subplan) {
    CachedResult result = findResult(subplan);
    if (result != null) {
      hits.put(subplan, result);
    } else if (subplan.node() instanceof With) {
      findHits(subplan.inputs().getLast());
    } else if (subplan.node() instanceof SpoolScan scan && readSpoolIds.add(scan.spoolId())) {
      findHits(requireNonNull(producers.get(scan.spoolId())));
    } else {
      subplan.inputs().forEach(this::findHits);
    }
  }

  private SubplanDirectory.@Nullable LookupResult findLookupResult(Subplan subplan) {
    return subplan.isCacheable() && inputDigests.containsKey(subplan.fingerprint())
        ? reply.lookupResults().get(subplan.fingerprint())
        : null;
  }

  private @Nullable CachedResult findResult(Subplan subplan) {
    SubplanDirectory.LookupResult lookupResult = findLookupResult(subplan);
    CachedResult result = lookupResult == null ? null : lookupResult.result();
    if (result == null || !result.isReadableBy(layout)) {
      return null;
    }
    if (checked.missingResultIds().contains(result.resultId())) {
      rejected.add(subplan.fingerprint());
      return null;
    }
    return result.inputDigest().equals(inputDigests.get(subplan.fingerprint())) ? result : null;
  }

  /** {@code coveredRequestCount} is the request count of the nearest recorded ancestor, or 0. */
  private PlanNode rewriteNode(Subplan subplan, long coveredRequestCount) {
    CachedResult hit = hits.get(subplan);
    if (hit != null) {
      return createReader(subplan, hit);
    }
    if (subplan.node() instanceof With with && !readSpoolIds.contains(with.spoolId())) {
      return rewriteNode(subplan.inputs().getLast(), coveredRequestCount);
    }
    SubplanDirectory.LookupResult lookupResult = findLookupResult(subplan);
    // A part of a recorded subplan is recorded too if other queries share it.
    boolean isRecorded =
        lookupResult != null
            && lookupResult.requestCount() >= 2 * coveredRequestCount
            && lookupResult.isWorthRecording(
                requireNonNull(inputDigests.get(subplan.fingerprint())))
            && !rejected.contains(subplan.fingerprint());
    long inputRequestCount =
        isRecorded ? requireNonNull(lookupResult).requestCount() : coveredRequestCount;
    PlanNode node =
        subplan
            .node()
            .withInputs(
                subplan.inputs().stream()
                    .map(input -> rewriteNode(input, inputRequestCount))
                    .toList());
    if (isRecorded) {
      directives.add(
          PartitionDirective.create(subplan, node, ThreadLocalRandom.current().nextLong(), true));
      recordings.put(subplan, directives.getLast());
    }
    return node;
  }

  private PlanNode createReader(Subplan subplan, CachedResult result) {
    PlanNode placeholder = new Values(subplan.node().getOutputColumns(), List.of());
    directives.add(PartitionDirective.create(subplan, placeholder, result.resultId(), false));
    RecordedRows rows = result.rows();
    if (rows != null) {
      cache.putPartition(directives.getLast().getKey(layout.getCoordinatorIndex()), rows);
    }
    return placeholder;
  }

  private SubplanDirectory.Report createReport(boolean isComplete) {
    Map<Digest, CachedResult> results = new HashMap<>();
    if (isComplete) {
      recordings.forEach(
          (subplan, directive) -> {
            Digest inputDigest = requireNonNull(inputDigests.get(subplan.fingerprint()));
            if (!(subplan.placement() instanceof Placement.Coordinator)) {
              results.put(
                  subplan.fingerprint(),
                  new CachedResult(directive.resultId(), inputDigest, layout, null));
              return;
            }
            RecordedRows rows = cache.findPartition(directive.getKey(layout.getCoordinatorIndex()));
            if (rows == null) {
              rejected.add(subplan.fingerprint());
            } else {
              results.put(
                  subplan.fingerprint(),
                  new CachedResult(directive.resultId(), inputDigest, null, rows));
            }
          });
    }
    return new SubplanDirectory.Report(
        reply.seed(), reply.lookupNumber(), inputDigests, results, rejected);
  }
}
