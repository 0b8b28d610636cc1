package dev.convoy.server.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.convoy.cluster.WarmUpPhase;
import dev.convoy.runtime.CipherWarmUp;
import dev.convoy.runtime.ThreadPriorities;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.Resources;
import dev.convoy.transport.TransportConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a workload of typical dashboard statements on a scratch cluster of two nodes within this
 * process, which shares no data, port or counter with the real node. In between, it replays the
 * real node's last queries. It pauses while that node runs queries of clients.
 */
public final class WarmUp implements AutoCloseable {
  /** The two ids above this one are those of the scratch nodes. */
  public static final int MAX_REAL_NODE_ID = SessionRegistry.MAX_NODE_ID - 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final int KEY_COUNT = 1500;
  private static final int RANDOM_PLAN_PERIOD = 7;
  private static final int CACHE_PERIOD = 3;
  private static final int DIRECT_EXCHANGE_PERIOD = 5;
  private static final int OCCASIONAL_PERIOD = 5;
  private static final int MIN_ANALYTIC_CORE_COUNT = 4;
  private static final int WARM_ATTEMPT_COUNT = 200;
  // While the node is in use, each statement is followed by a pause of this many times its
  // duration.
  private static final int BUSY_PAUSE_FACTOR = 40;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);
  private static final Duration BUSY_PERIOD = Duration.ofSeconds(2);
  // The replays are spread over the rounds, so that the compiled code suits both workloads.
  private static final int REPLAY_PERIOD = 5;
  private static final Duration SAVE_PERIOD = Duration.ofSeconds(30);
  // A machine that takes longer is so slow that queries avoid it.
  private static final Duration MAX_READINESS_DELAY = Duration.ofMinutes(3);

  // The first rounds load the classes, and end the interpretation of the hottest loops.
  private static final int COLD_ROUND_COUNT = 5;
  private static final Duration MAX_COLD_DURATION = Duration.ofSeconds(15);

  private final Path directory;
  private final TransportConfiguration.@Nullable TlsFiles tls;
  private final NodeServices node;
  private final RecentQueries recentQueries;
  private final SplittableRandom random = new SplittableRandom(1);
  private final ProcessLoad processLoad = new ProcessLoad();
  private final int roundCount;
  private final AtomicInteger remainingRoundCount;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private volatile @Nullable Long workloadStartNanos;
  private long attemptCount;
  private long busyUntilNanos = System.nanoTime();

  public WarmUp(
      Path dataDirectory,
      TransportConfiguration.@Nullable TlsFiles tls,
      int roundCount,
      NodeServices node) {
    directory = dataDirectory.resolve("warm-up");
    recentQueries = new RecentQueries(dataDirectory.resolve("recent-queries"));
    this.tls = tls;
    this.node = node;
    this.roundCount = roundCount;
    remainingRoundCount = new AtomicInteger(roundCount);
  }

  /**
   * Starts the workload in the background, once the node is up. Its statements get the plans of
   * large tables on {@code plannedNodeCount} nodes.
   */
  public void start(int plannedNodeCount) {
    Thread.ofVirtual().name("warm-up").start(() -> runInBackground(plannedNodeCount));
  }

  public int getRemainingRoundCount() {
    return Math.max(0, remainingRoundCount.get());
  }

  /** Returns whether the workload has ended or is overdue, or clients' queries have replaced it. */
  public boolean isWarm() {
    return getPhase() == WarmUpPhase.WARM
        || node.coordinator().getStartedAttemptCount() >= WARM_ATTEMPT_COUNT;
  }

  public WarmUpPhase getPhase() {
    if (getRemainingRoundCount() == 0 || hasRunFor(MAX_READINESS_DELAY)) {
      return WarmUpPhase.WARM;
    }
    return roundCount - getRemainingRoundCount() >= COLD_ROUND_COUNT || hasRunFor(MAX_COLD_DURATION)
        ? WarmUpPhase.WARMING
        : WarmUpPhase.COLD;
  }

  /** A node that has no spare CPU while it compiles counts as cold. */
  public WarmUpPhase getEffectivePhase() {
    WarmUpPhase phase = getPhase();
    return phase != WarmUpPhase.WARM && processLoad.isSaturated() ? WarmUpPhase.COLD : phase;
  }

  private boolean hasRunFor(Duration duration) {
    Long startNanos = workloadStartNanos;
    return startNanos != null && System.nanoTime() - startNanos > duration.toNanos();
  }

  @Override
  public void close() {
    remainingRoundCount.set(0);
    node.planningService().setWarmingUp(false);
    closeSignal.countDown();
  }

  private void markWarm() throws IOException {
    node.planningService().setWarmingUp(false);
    ThreadPriorities.lowerCompilerThreads();
  }

  private void runInBackground(int plannedNodeCount) {
    boolean isEnabled = getRemainingRoundCount() > 0;
    node.planningService().setWarmingUp(isEnabled);
    try {
      deleteDirectory();
      if (isEnabled) {
        ScratchCluster.waitUntilUp(node.cluster());
        long startNanos = System.nanoTime();
        workloadStartNanos = startNanos;
        if (tls != null) {
          CipherWarmUp.encryptAndDecryptRecords();
        }
        int replayedCount = runScratchCluster(plannedNodeCount);
        deleteDirectory();
        LOGGER.info(
            "Warm-up finished after {} s, and replayed {} queries",
            TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
            replayedCount);
      }
      markWarm();
      while (isEnabled && !closeSignal.await(SAVE_PERIOD.toNanos(), TimeUnit.NANOSECONDS)) {
        recentQueries.saveQueries(node.queryLog().getLocalLog());
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      LOGGER.warn("Warm-up failed; the node works without it", failure);
    } finally {
      close();
    }
  }

  private int runScratchCluster(int plannedNodeCount) throws IOException, InterruptedException {
    try (ScratchCluster cluster = new ScratchCluster(directory, tls, node.resources());
        ScratchClient client = new ScratchClient(cluster.startNodes())) {
      return runWorkload(client, plannedNodeCount);
    }
  }

  /** Returns the number of queries that were replayed successfully. */
  private int runWorkload(ScratchClient client, int plannedNodeCount)
      throws IOException, InterruptedException {
    for (String sql : readStatements("schema.sql")) {
      runPaced(client, sql);
    }
    client.runStatement("SET convoy.false_node_count = " + plannedNodeCount);
    List<String> workload = readStatements("workload.sql");
    List<String> occasional = new ArrayList<>(readStatements("occasional.sql"));
    if (node.resources().getCoreCount() >= MIN_ANALYTIC_CORE_COUNT) {
      occasional.addAll(readStatements("analytic.sql"));
    }
    List<RecentQueries.Query> replays = recentQueries.takeQueries();
    int replayedCount = 0;
    for (int round = 1;
        remainingRoundCount.get() > 0;
        round++, remainingRoundCount.decrementAndGet()) {
      // Random plans reach the operators and exchanges that these statements do not get by cost.
      client.runStatement(
          "SET convoy.cost_noise_seed = %d; SET convoy.enable_cache = %b; SET convoy.enable_indexes = %b"
              .formatted(
                  round % RANDOM_PLAN_PERIOD == 0 ? round : 0,
                  round % CACHE_PERIOD == 0,
                  round % 2 == 0));
      client.runStatement(
          "SET convoy.forwarding_node_count = " + (round % DIRECT_EXCHANGE_PERIOD == 0 ? 0 : 2));
      List<String> templates = new ArrayList<>(workload);
      // The rotation lets each statement meet all of the periodic settings above.
      for (int index = (round + round / OCCASIONAL_PERIOD) % OCCASIONAL_PERIOD;
          index < occasional.size();
          index += OCCASIONAL_PERIOD) {
        templates.add(occasional.get(index));
      }
      for (String template : templates) {
        runPaced(
            client,
            template
                .replace(
                    ":day", "DATE '" + LocalDate.of(2020, 1, 20).plusDays(random.nextInt(20)) + "'")
                .replace(":key", Integer.toString(1 + random.nextInt(KEY_COUNT)))
                .replace(":round", Integer.toString(round)));
      }
      if (round % REPLAY_PERIOD == 0
          && !replays.isEmpty()
          && ScratchClient.replayQuery(node, replays.get(round / REPLAY_PERIOD % replays.size()))) {
        replayedCount++;
      }
    }
    return replayedCount;
  }

  private void runPaced(ScratchClient client, String sql) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    client.runStatement(sql);
    long pauseNanos =
        Math.min(MAX_PAUSE.toNanos(), (System.nanoTime() - startNanos) * BUSY_PAUSE_FACTOR);
    long count = node.coordinator().getStartedAttemptCount();
    if (count != attemptCount) {
      if (attemptCount < WARM_ATTEMPT_COUNT && count >= WARM_ATTEMPT_COUNT) {
        markWarm();
      }
      attemptCount = count;
      busyUntilNanos = System.nanoTime() + BUSY_PERIOD.toNanos();
    }
    if (System.nanoTime() < busyUntilNanos) {
      Thread.sleep(Duration.ofNanos(pauseNanos));
    }
  }

  private static List<String> readStatements(String scriptName) {
    return Resources.readText(WarmUp.class, scriptName)
        .transform(script -> List.of(script.split(";\n")));
  }

  private void deleteDirectory() throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
