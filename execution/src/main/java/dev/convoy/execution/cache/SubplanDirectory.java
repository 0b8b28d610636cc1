package dev.convoy.execution.cache;

import dev.convoy.execution.exchange.WorkerLayout;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Knows, for the subplans of the queries whose <em>home</em> is this node, how often they are
 * requested, how often their inputs change, and where their results are. All of it is a hint: a
 * coordinator uses a result only after it has compared the digest of its inputs.
 */
final class SubplanDirectory {
  static final Endpoint<Lookup, Reply> LOOKUP =
      new Endpoint<>("cache.lookup", TrafficClass.INTERACTIVE, Lookup.class, Reply.class);
  static final Endpoint<Report, Void> REPORT =
      Endpoint.createOneWay("cache.report", TrafficClass.INTERACTIVE, Report.class);

  /** The limit on a result from a coordinator, which the directory itself stores. */
  static final long MAX_STORED_ROW_BYTES = 256 << 10;

  // A subplan's volatility rises when its inputs have changed since the last request, and falls by
  // one otherwise.
  private static final int VOLATILITY_STEP = 2;
  private static final int MAX_VOLATILITY = 8;
  // At the highest volatility, only one request in this many checks the inputs.
  private static final int SAMPLING_INTERVAL = 8;
  private static final int MAX_RESULT_COUNT = 6;
  private static final long REJECTION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int STATE_BYTES = 256;
  private static final int WORKER_BYTES = 64;

  private final Digest seed;
  private final LruMap<Digest, State> states;

  /** {@code layout} holds the workers that the coordinator would choose without the cache. */
  record Lookup(List<Digest> fingerprints, WorkerLayout layout) {}

  /** {@code advice} omits the subplans whose inputs are not worth checking. */
  record Reply(Digest seed, Map<Digest, Advice> advice) {}

  /**
   * What is known about one subplan.
   *
   * @param isRejected whether its result was recently too large, incomplete or evicted
   * @param result a result that suits the coordinator's workers
   */
  record Advice(
      long requestCount,
      int volatility,
      @Nullable Digest lastInputDigest,
      boolean isRejected,
      @Nullable CachedResult result) {
    /** Returns whether a result for {@code inputDigest} is likely to be used again. */
    boolean isWorthRecording(Digest inputDigest) {
      return !isRejected
          && updateVolatility(volatility, lastInputDigest, inputDigest) <= VOLATILITY_STEP;
    }
  }

  /** What a query has learnt, by fingerprint. {@code seed} is the one from its lookup. */
  record Report(
      Digest seed,
      Map<Digest, Digest> inputDigests,
      Map<Digest, CachedResult> results,
      Set<Digest> rejected) {}

  private static final class State {
    final List<CachedResult> results = new ArrayList<>();
    long requestCount;
    int volatility;
    @Nullable Digest lastInputDigest;
    long acceptanceNanos = System.nanoTime();
  }

  SubplanDirectory(long capacityBytes) {
    SecureRandom random = new SecureRandom();
    seed = new Digest(random.nextLong(), random.nextLong());
    states = new LruMap<>(capacityBytes);
  }

  synchronized Reply lookUp(Lookup lookup) {
    Map<Digest, Advice> advice = new HashMap<>();
    for (Digest fingerprint : lookup.fingerprints()) {
      State state = states.find(fingerprint);
      if (state == null) {
        state = new State();
        states.put(fingerprint, state, STATE_BYTES);
      }
      long requestCount = ++state.requestCount;
      if (requestCount > 1
          && (state.volatility < MAX_VOLATILITY || requestCount % SAMPLING_INTERVAL == 0)) {
        advice.put(
            fingerprint,
            new Advice(
                requestCount,
                state.volatility,
                state.lastInputDigest,
                System.nanoTime() - state.acceptanceNanos < 0,
                state.results.stream()
                    .filter(result -> isSimilar(result.layout(), lookup.layout()))
                    .findFirst()
                    .orElse(null)));
      }
    }
    return new Reply(seed, advice);
  }

  synchronized void acceptReport(Report report) {
    if (!report.seed().equals(seed)) {
      return;
    }
    report
        .inputDigests()
        .forEach(
            (fingerprint, inputDigest) -> {
              State state = states.find(fingerprint);
              if (state != null) {
                state.volatility =
                    updateVolatility(state.volatility, state.lastInputDigest, inputDigest);
                state.lastInputDigest = inputDigest;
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
                states.put(
                    fingerprint,
                    state,
                    STATE_BYTES
                        + state.results.stream().mapToLong(SubplanDirectory::estimateBytes).sum());
              }
            });
  }

  private static void addResult(State state, CachedResult added) {
    state.results.removeIf(
        result ->
            !result.inputDigest().equals(added.inputDigest())
                || isSimilar(result.layout(), added.layout()));
    state.results.addFirst(added);
    if (state.results.size() > MAX_RESULT_COUNT) {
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

  /**
   * Returns whether both layouts read most shards on the same nodes, so that either causes about
   * the same load.
   */
  private static boolean isSimilar(@Nullable WorkerLayout first, @Nullable WorkerLayout second) {
    if (first == null || second == null) {
      return true;
    }
    if (first.shardCount() != second.shardCount()) {
      return false;
    }
    int[] nodeIds = new int[first.shardCount()];
    first
        .workers()
        .forEach(
            worker -> worker.shardIds().forEach(shardId -> nodeIds[shardId] = worker.nodeId()));
    int commonCount = 0;
    for (WorkerLayout.Worker worker : second.workers()) {
      for (int shardId : worker.shardIds()) {
        commonCount += nodeIds[shardId] == worker.nodeId() ? 1 : 0;
      }
    }
    return 2 * commonCount >= first.shardCount();
  }
}
