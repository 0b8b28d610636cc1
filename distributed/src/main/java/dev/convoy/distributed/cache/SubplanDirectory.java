package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Knows, for the subplans of the queries that ask this node, how often they are requested, how
 * often their inputs change, and where their results are. All of it is a hint: a coordinator uses a
 * result only after it has compared the digest of its inputs.
 */
public final class SubplanDirectory {
  static final Endpoint<Lookup, Reply> LOOKUP =
      new Endpoint<>("cache.lookup", TrafficClass.INTERACTIVE, Lookup.class, Reply.class);
  static final Endpoint<Report, Void> REPORT =
      Endpoint.createOneWay("cache.report", TrafficClass.INTERACTIVE, Report.class);

  static final Endpoint<ExecutionStart, Void> EXECUTION_START =
      Endpoint.createOneWay("cache.start", TrafficClass.INTERACTIVE, ExecutionStart.class);

  /** The limit on a result from a coordinator, which the directory itself stores. */
  static final long MAX_STORED_ROW_BYTES = 256 << 10;

  // A subplan's volatility rises when its inputs have changed since the last request, and falls by
  // one otherwise.
  private static final int VOLATILITY_STEP = 2;
  private static final int MAX_VOLATILITY = 8;
  // At the highest volatility, only one request in this many checks the inputs.
  private static final int SAMPLING_INTERVAL = 8;
  // Executions that overlap would queue on the holders of one result, so it gets copies on other
  // workers. Later the oldest
  // copy is replaced now and then, which follows the changing load of the nodes.
  private static final int MAX_COPY_COUNT = 3;
  private static final int OVERLAPS_PER_NEW_COPY = 4;
  private static final int OVERLAPS_PER_REPLACED_COPY = 64;
  private static final long REJECTION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int STATE_BYTES = 256;
  private static final int WORKER_BYTES = 64;

  private final int nodeId;
  private final Digest seed;
  private final Cache<Digest, State> states;
  private final RunningSubplans running = new RunningSubplans(Duration.ofSeconds(1));
  private final CacheBackoff backoff = new CacheBackoff(System::nanoTime);
  private long lookupCount;

  /**
   * {@code nodeIds} holds, by shard, the replica that would run the query without the cache. See
   * {@link CacheBackoff} for {@code shape}.
   */
  @Tag("Lookup")
  public record Lookup(long shape, List<Digest> fingerprints, int[] nodeIds) {}

  /**
   * {@code lookupResults} omits the subplans whose inputs are not worth checking. {@code holders}
   * are the workers that hold the partitions of its results. Lookups of the same shape will find
   * nothing for {@code suspensionNanos}.
   */
  @Tag("Reply")
  public record Reply(
      int directoryNodeId,
      Digest seed,
      long lookupNumber,
      Map<Digest, LookupResult> lookupResults,
      @Nullable WorkerLayout holders,
      long suspensionNanos) {
    /** Returns whether a result exists whose inputs have not been changing. */
    public boolean expectsHit() {
      return lookupResults.values().stream()
          .anyMatch(found -> found.result() != null && found.volatility() <= VOLATILITY_STEP);
    }
  }

  /**
   * What is known about one subplan.
   *
   * @param result a result from a coordinator, or from the holders in the reply
   */
  @Tag("LookupResult")
  record LookupResult(
      long requestCount,
      int volatility,
      @Nullable Digest lastInputDigest,
      @Nullable CachedResult result) {
    /** Returns whether a result for {@code inputDigest} is likely to be used again. */
    boolean isWorthRecording(Digest inputDigest) {
      return updateVolatility(volatility, lastInputDigest, inputDigest) <= VOLATILITY_STEP;
    }
  }

  /**
   * What a query has learnt, by fingerprint. {@code seed} and {@code lookupNumber} are those of its
   * lookup.
   */
  @Tag("Report")
  record Report(
      Digest seed,
      long lookupNumber,
      Map<Digest, Digest> inputDigests,
      Map<Digest, CachedResult> results,
      Set<Digest> rejected) {}

  /** The result of a query's check, and the subplans that it records until its {@link Report}. */
  @Tag("ExecutionStart")
  record ExecutionStart(
      long lookupNumber, long shape, CacheBackoff.Check check, List<Digest> fingerprints) {}

  private static final class State {
    final List<CachedResult> results = new ArrayList<>();
    long requestCount;
    int volatility;
    // Whether an execution has looked the subplan up and not reported yet.
    boolean isRunning;
    int overlapCount;
    @Nullable Digest lastInputDigest;
    long lastLookupNumber;
    // Until then the subplan is ignored, because its result was too large, incomplete or evicted.
    long acceptanceNanos = System.nanoTime();
  }

  public SubplanDirectory(int nodeId, long capacityBytes) {
    this.nodeId = nodeId;
    SecureRandom random = new SecureRandom();
    seed = new Digest(random.nextLong(), random.nextLong());
    states =
        NodeCache.createBoundedCache(
            capacityBytes,
            state ->
                STATE_BYTES
                    + state.results.stream().mapToLong(SubplanDirectory::estimateBytes).sum());
  }

  /** Returns whether the subplan has a result, and its inputs have not changed recently. */
  public synchronized boolean hasStableResult(long shape, Digest fingerprint) {
    State state = states.getIfPresent(fingerprint);
    return state != null
        && state.volatility == 0
        && !state.results.isEmpty()
        && backoff.getSuspensionNanos(shape) == 0;
  }

  /** Prefers the holders that are most similar to the nodes of {@code lookup}. */
  public Reply lookUp(Lookup lookup) {
    return lookUp(lookup, holderIds -> -countCommonReplicas(holderIds, lookup.nodeIds()));
  }

  /** Among the copies of a result, takes the one whose nodes have the lowest {@code holderCost}. */
  public synchronized Reply lookUp(Lookup lookup, ToDoubleFunction<int[]> holderCost) {
    long suspensionNanos = backoff.getSuspensionNanos(lookup.shape());
    if (suspensionNanos > 0) {
      return new Reply(nodeId, seed, ++lookupCount, Map.of(), null, suspensionNanos);
    }
    Map<Digest, State> checked = new LinkedHashMap<>();
    for (Digest fingerprint : lookup.fingerprints()) {
      State state = states.getIfPresent(fingerprint);
      if (state == null) {
        state = new State();
        states.put(fingerprint, state);
      }
      long requestCount = ++state.requestCount;
      if (requestCount > 1
          && System.nanoTime() - state.acceptanceNanos >= 0
          && (state.volatility < MAX_VOLATILITY || requestCount % SAMPLING_INTERVAL == 0)) {
        state.overlapCount += state.isRunning ? 1 : 0;
        state.isRunning = true;
        checked.put(fingerprint, state);
      }
    }
    WorkerLayout holders =
        checked.values().stream()
            .filter(state -> !state.results.isEmpty() && state.results.getFirst().layout() != null)
            .findFirst()
            .map(state -> selectHolders(state, lookup.nodeIds(), holderCost))
            .orElse(null);
    Map<Digest, LookupResult> lookupResults = new HashMap<>();
    checked.forEach(
        (fingerprint, state) ->
            lookupResults.put(
                fingerprint,
                new LookupResult(
                    state.requestCount,
                    state.volatility,
                    state.lastInputDigest,
                    state.results.stream()
                        .filter(
                            result ->
                                result.layout() == null
                                    || (holders != null && result.isReadableBy(holders)))
                        .findFirst()
                        .orElse(null))));
    return new Reply(nodeId, seed, ++lookupCount, lookupResults, holders, 0);
  }

  /** Returns the cheapest holders, or null if a new copy on {@code proposed} is due. */
  private static @Nullable WorkerLayout selectHolders(
      State state, int[] proposed, ToDoubleFunction<int[]> holderCost) {
    WorkerLayout holders =
        state.results.stream()
            .map(result -> requireNonNull(result.layout()))
            .min(
                Comparator.comparingDouble(
                    layout -> holderCost.applyAsDouble(layout.getOwnerNodeIds())))
            .orElseThrow();
    if (countCommonReplicas(holders.getOwnerNodeIds(), proposed) < proposed.length
        && state.overlapCount
            >= (state.results.size() < MAX_COPY_COUNT
                ? OVERLAPS_PER_NEW_COPY
                : OVERLAPS_PER_REPLACED_COPY)) {
      state.overlapCount = 0;
      return null;
    }
    return holders;
  }

  /** A lookup of {@code fingerprints} follows this, so that equal subplans run once. */
  public CompletableFuture<Void> awaitRecordings(List<Digest> fingerprints) {
    return running.awaitRecordings(fingerprints);
  }

  void acceptExecutionStart(ExecutionStart start) {
    backoff.recordCheck(start.shape(), start.check());
    running.startRecordings(start.lookupNumber(), start.fingerprints());
  }

  void acceptReport(Report report) {
    updateStates(report);
    running.endRecordings(report.lookupNumber(), report.inputDigests().keySet());
  }

  private synchronized void updateStates(Report report) {
    if (!report.seed().equals(seed)) {
      return;
    }
    report
        .inputDigests()
        .forEach(
            (fingerprint, inputDigest) -> {
              State state = states.getIfPresent(fingerprint);
              // A slow query that reports its older inputs would count as two more changes.
              if (state != null
                  && (report.lookupNumber() >= state.lastLookupNumber
                      || inputDigest.equals(state.lastInputDigest))) {
                state.lastLookupNumber = Math.max(state.lastLookupNumber, report.lookupNumber());
                state.volatility =
                    updateVolatility(state.volatility, state.lastInputDigest, inputDigest);
                state.lastInputDigest = inputDigest;
                state.isRunning = false;
                if (report.rejected().contains(fingerprint)) {
                  state.acceptanceNanos = System.nanoTime() + REJECTION_NANOS;
                  state.results.clear();
                }
                CachedResult result = report.results().get(fingerprint);
                if (result != null) {
                  addResult(state, result);
                } else if (state.volatility == MAX_VOLATILITY) {
                  state.results.clear();
                }
                // The cache weighs a value only when it is put.
                states.put(fingerprint, state);
              }
            });
  }

  private static void addResult(State state, CachedResult added) {
    WorkerLayout layout = added.layout();
    state.results.removeIf(
        result ->
            !result.inputDigest().equals(added.inputDigest())
                || layout == null
                || result.isReadableBy(layout));
    state.results.addFirst(added);
    if (state.results.size() > MAX_COPY_COUNT) {
      state.results.removeLast();
    }
  }

  private static int updateVolatility(int volatility, @Nullable Digest lastDigest, Digest digest) {
    return Math.clamp(
        volatility + (lastDigest == null || lastDigest.equals(digest) ? -1 : VOLATILITY_STEP),
        0,
        MAX_VOLATILITY);
  }

  private static long estimateBytes(CachedResult result) {
    RecordedRows rows = result.rows();
    WorkerLayout layout = result.layout();
    return (rows == null ? 0 : rows.getByteCount())
        + (layout == null ? 0 : (long) WORKER_BYTES * layout.workers().size());
  }

  /** Returns the number of shards that have the same node in both arrays. */
  private static int countCommonReplicas(int[] ownerIds, int[] nodeIds) {
    return (int)
        IntStream.range(0, nodeIds.length)
            .filter(shardId -> ownerIds[shardId] == nodeIds[shardId])
            .count();
  }
}
