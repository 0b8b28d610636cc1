package dev.convoy.simulation;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.simulation.environment.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The main class of a {@link SimulationJvm}. It runs the seeds that are its arguments, and prints
 * for each one line that starts with "seed", after indented lines on its failure.
 */
public final class SeedRunner {
  static final String SAVES_ALL_LOGS = "simulation.savesAllLogs";
  static final String OMITS_FAULTS = "simulation.omitsFaults";

  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  private static volatile Scheduler scheduler;

  private SeedRunner() {}

  public static void main(String[] arguments) throws IOException {
    Thread.ofPlatform().daemon().start(SeedRunner::exitOnStall);
    for (String seed : arguments) {
      runSeed(Long.parseLong(seed));
    }
  }

  private static void runSeed(long seed) throws IOException {
    long startNanos = System.nanoTime();
    World world = new World(seed);
    scheduler = world.getScheduler();
    WriteSimulation simulation = new WriteSimulation(world, !Boolean.getBoolean(OMITS_FAULTS));
    Throwable failure = world.run(simulation::run);
    if (failure != null || Boolean.getBoolean(SAVES_ALL_LOGS)) {
      Path file = Path.of("target", "simulation", "seed-" + seed + ".log");
      world.getLog().save(file);
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        System.out.print(cause.toString().indent(2));
      }
      System.out.println("  log: " + file.toAbsolutePath());
    }
    System.out.printf(
        "seed %d %s: %d transactions, trace %016x, %d steps, %d s simulated in %.1f s, %s%n",
        seed,
        failure == null ? "passed" : "FAILED",
        simulation.getTransactionCount(),
        scheduler.getTraceHash(),
        scheduler.getStepCount(),
        scheduler.getElapsedTime().toSeconds(),
        (System.nanoTime() - startNanos) / 1e9,
        simulation.getCounts());
  }

  /** A thread that spins, or parks while it is pinned, stops the carrier and with it the time. */
  private static void exitOnStall() {
    for (long previousCount = -1; ; ) {
      Uninterruptibles.sleepUninterruptibly(STALL_TIMEOUT);
      long stepCount = scheduler.getStepCount();
      if (stepCount == previousCount) {
        System.out.println("The carrier is stuck in " + scheduler.describeRunningThread());
        Runtime.getRuntime().halt(2);
      }
      previousCount = stepCount;
    }
  }
}
