package dev.convoy.simulation;

import static dev.convoy.simulation.workload.Draws.drawBoolean;
import static dev.convoy.simulation.workload.Draws.drawElement;
import static dev.convoy.simulation.workload.Draws.drawScale;

import dev.convoy.cluster.ClusterConfig;
import dev.convoy.simulation.history.SerialReplay;
import dev.convoy.simulation.history.SerialReplay.Snapshot;
import dev.convoy.simulation.history.Transaction;
import dev.convoy.simulation.workload.Client;
import dev.convoy.simulation.workload.Database;
import dev.convoy.simulation.workload.Profile;
import dev.convoy.simulation.workload.Round;
import dev.convoy.simulation.workload.Schema;
import dev.convoy.simulation.workload.Session;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** One seed: draws a cluster and its tables, and runs and checks several rounds of writes. */
final class WriteSimulation implements Database {
  private static final int ROUND_COUNT = 5;
  private static final int ROUND_TRANSACTION_COUNT = 100;
  private static final long TAGS_PER_ROUND = 100_000;

  /** Above each timeout of a node that a healed fault can leave running. */
  private static final Duration HANG_TIMEOUT = Duration.ofSeconds(150);

  /** Above the longest fault, and below the timeout of a wait for a row. */
  private static final Duration SUSPICIOUS_STALL = Duration.ofSeconds(45);

  /** Threads that keep waking each other would take hours to reach a timeout in virtual time. */
  private static final long MAX_ROUND_STEP_COUNT = 8_000_000;

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final World world;
  private final SplittableRandom random;
  private final boolean allowsFaults;
  private final Map<String, Integer> counts = new TreeMap<>();
  private Nodes nodes;
  private FaultInjector faults;
  private Schema schema;
  private Snapshot snapshot;
  private int transactionCount;

  private interface SessionTask {
    void run(Session session) throws SQLException;
  }

  WriteSimulation(World world, boolean allowsFaults) {
    this.world = world;
    this.allowsFaults = allowsFaults;
    random = world.createRandom();
  }

  int getTransactionCount() {
    return transactionCount;
  }

  /** Returns the number of faults, of outcomes by kind and of errors by SQLSTATE. */
  Map<String, Integer> getCounts() {
    return counts;
  }

  void run() throws InterruptedException {
    drawLimits();
    startCluster();
    List<Profile> profiles = new ArrayList<>();
    while (profiles.size() < ROUND_COUNT) {
      profiles.add(Profile.draw(random, allowsFaults));
    }
    // A fault would explain the errors of the rounds that follow it closely.
    profiles.sort((left, right) -> Boolean.compare(left.hasFaults(), right.hasFaults()));
    for (int index = 0; index < ROUND_COUNT; index++) {
      if (index == 0 || drawBoolean(random, 0.6)) {
        replaceTables();
      }
      runRound(index + 1, profiles.get(index));
      drawLimits();
    }
    counts.put("faults", faults.getFaultCount());
  }

  private void drawLimits() {
    world.drawLimits(drawElement(random, List.of(0.0, 0.3, 0.6, 0.9)));
  }

  private void startCluster() {
    world
        .getScheduler()
        .setPreemption(
            drawElement(random, List.of(0, 10, 50, 300)),
            drawElement(random, List.of(0.0, 0.0005, 0.005)));
    SplittableRandom delays = world.createRandom();
    long maxDelayNanos = drawScale(random, 100_000, 4_000_000);
    double outlierShare = drawElement(random, List.of(0.0, 0.002, 0.02));
    world
        .getNetwork()
        .setDelay(
            () -> delays.nextLong(maxDelayNanos * (drawBoolean(delays, outlierShare) ? 20 : 1)));
    long maxSyncNanos = drawScale(random, 50_000, 3_000_000);
    Nodes.Layout layout =
        new Nodes.Layout(
            drawElement(random, List.of(3, 3, 3, 4, 5)),
            drawElement(random, List.of(0, 0, 1)),
            drawElement(random, List.of(1, 2, 3, 4, 6)),
            drawElement(random, List.of(1, 3, 3, 3, 3, 3)),
            drawElement(random, List.of(1L << 20, ClusterConfig.DEFAULT_MAX_LOG_BYTES)),
            drawElement(
                random, List.of(Duration.ofSeconds(5), ClusterConfig.DEFAULT_REPLACEMENT_DELAY)));
    nodes = world.startNodes(layout, () -> delays.nextLong(maxSyncNanos));
    faults = new FaultInjector(nodes, world.getNetwork(), world.getLog(), world.createRandom());
  }

  private void runRound(int number, Profile profile) throws InterruptedException {
    log("round " + number + ": " + profile);
    Snapshot start = snapshot;
    Round round =
        new Round(
            profile,
            schema.getTables(),
            ROUND_TRANSACTION_COUNT,
            start.version(),
            number * TAGS_PER_ROUND);
    List<Thread> threads = new ArrayList<>();
    if (profile.hasFaults()) {
      threads.add(
          world.startThread("faults", () -> faults.injectFaults(round, ROUND_TRANSACTION_COUNT)));
    }
    if (profile.movesLeaders()) {
      threads.add(world.startThread("transfers", () -> faults.moveLeaders(round)));
    }
    if (profile.changesSchema()) {
      threads.add(world.startThread("schema", () -> schema.changeDefinitions(round)));
    }
    for (int index = 1; index <= profile.clientCount(); index++) {
      threads.add(
          world.startThread("client" + index, new Client(this, round, world.createRandom())::run));
    }
    long firstStep = world.getScheduler().getStepCount();
    boolean hasLoggedWaits = false;
    for (Thread thread : threads) {
      while (!thread.join(POLL_INTERVAL)) {
        if (world.getScheduler().getStepCount() - firstStep > MAX_ROUND_STEP_COUNT) {
          throw world.createHangError(
              "a livelock: the round has taken over " + MAX_ROUND_STEP_COUNT + " steps");
        }
        long stallNanos = System.nanoTime() - round.getProgressNanos();
        if (!hasLoggedWaits && stallNanos > SUSPICIOUS_STALL.toNanos()) {
          hasLoggedWaits = true;
          logWaits();
        }
        if (stallNanos > HANG_TIMEOUT.toNanos()) {
          throw world.createHangError(
              "no transaction has ended for %d s, and %s waits"
                  .formatted(HANG_TIMEOUT.toSeconds(), thread.getName()));
        }
      }
    }
    readSnapshot();
    SerialReplay.checkHistory(start, round.getTransactions(), snapshot);
    for (Transaction transaction : round.getTransactions()) {
      transactionCount++;
      counts.merge(transaction.outcome().name(), 1, Integer::sum);
      world.getScheduler().recordInTrace(transaction.commitVersion());
    }
    round.getErrorCounts().forEach((state, count) -> counts.merge(state, count, Integer::sum));
  }

  private void logWaits() throws InterruptedException {
    world.logSessionStacks();
    World.Task query =
        () -> {
          try (Session session = new Session(this, world.createRandom())) {
            session.connect();
            session
                .queryTexts(
                    "SELECT concat_ws(' | ', pid, wait_event, 'blocked by ' || pg_blocking_pids(pid)::text,"
                        + " left(query, 60) || '...' || right(query, 100)) FROM pg_stat_activity")
                .forEach(this::log);
          } catch (SQLException failure) {
            log("cannot list the waits: " + failure);
          }
        };
    var _ = world.startThread("waits", query).join(SUSPICIOUS_STALL);
  }

  private void replaceTables() throws InterruptedException {
    schema = new Schema(this, world.createRandom());
    log(schema.getTables().toString());
    runUntilSuccess("set-up", schema::createTables);
    readSnapshot();
  }

  private void readSnapshot() throws InterruptedException {
    runUntilSuccess("check", session -> snapshot = schema.readSettledRows(session));
  }

  /** Repeats {@code task} in a new session after each error that a past fault can cause. */
  private void runUntilSuccess(String name, SessionTask task) throws InterruptedException {
    world.runWithin(
        HANG_TIMEOUT,
        name,
        () -> {
          while (true) {
            try (Session session = new Session(this, world.createRandom())) {
              session.connect();
              task.run(session);
              return;
            } catch (SQLException failure) {
              log(name + " got " + failure.getSQLState() + ": " + failure.getMessage());
              if (!Schema.isTransient(failure)) {
                throw failure;
              }
              Thread.sleep(POLL_INTERVAL);
            }
          }
        });
  }

  @Override
  public int getNodeCount() {
    return nodes.listNodeIds().size();
  }

  @Override
  public Connection connect(int nodeId) throws SQLException {
    return nodes.connect(nodeId);
  }

  @Override
  public boolean isFaulty() {
    return faults.isFaulty();
  }

  @Override
  public boolean wasFaultyWithin(Duration duration) {
    return faults.wasFaultyWithin(duration);
  }

  @Override
  public void log(String line) {
    world.getLog().add(line);
  }
}
