package dev.convoy.simulation;

import dev.convoy.simulation.environment.LimitValues;
import dev.convoy.simulation.environment.Scheduler;
import dev.convoy.simulation.network.Network;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.commons.io.FileUtils;

/** The scheduler, network, log and directory of one seed. */
final class World {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private final SplittableRandom random;
  private final LimitValues limits = new LimitValues();
  private final Scheduler scheduler;
  private final Network network;
  private final RunLog log;
  private final CompletableFuture<Throwable> end = new CompletableFuture<>();
  private Path directory;
  private Nodes nodes;

  /** The body of a simulated thread. */
  interface Task {
    void run() throws Exception;
  }

  World(long seed) {
    random = new SplittableRandom(seed);

    scheduler = new Scheduler(random.split(), limits);
    network = Network.install(scheduler, random.split());
    log = new RunLog(scheduler);
  }

  SplittableRandom createRandom() {
    return random.split();
  }

  void drawLimits(double reductionProbability) {
    log.add("limits until now: " + limits);
    limits.drawValues(random.nextLong(), reductionProbability);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  Network getNetwork() {
    return network;
  }

  RunLog getLog() {
    return log;
  }

  Nodes startNodes(Nodes.Layout layout, LongSupplier syncDelayNanos) {
    log.add(layout.toString());
    nodes = new Nodes(scheduler, network, directory, layout, syncDelayNanos);
    nodes.listNodeIds().forEach(nodes::startNode);
    return nodes;
  }

  /** Starts a thread of the caller's process. Its exception ends the run. */
  Thread startThread(String name, Task task) {
    return Thread.ofVirtual()
        .name(name)
        .start(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                end.complete(e);
              }
            });
  }

  /** Returns the first exception that ended any thread, or null if {@code main} has returned. */
  Throwable run(Task main) throws IOException {
    directory =
        Files.isWritable(SHARED_MEMORY)
            ? Files.createTempDirectory(SHARED_MEMORY, "convoy-simulation")
            : Files.createTempDirectory("convoy-simulation");
    PrintStream standardError = System.err;
    System.setErr(log.createStream());
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> end.complete(failure));
    try {
      scheduler.run(() -> supervise(main));
    } finally {
      System.setErr(standardError);
      Thread.setDefaultUncaughtExceptionHandler(null);
      FileUtils.deleteDirectory(directory.toFile());
    }
    return end.join() == null && log.getFirstBug() != null
        ? new AssertionError(log.getFirstBug())
        : end.join();
  }

  private void supervise(Task main) {
    startThread(
        "driver",
        () -> {
          main.run();
          end.complete(null);
        });
    Throwable failure = end.join();
    log.add("limits until now: " + limits);
    if (failure != null) {
      failure.printStackTrace();
    }
    if (nodes != null) {
      nodes.close();
    }
  }

  void logSessionStacks() {
    log.add(
        scheduler.dumpThreads("dev\\.convoy\\.(server\\.session|cluster\\.(shard|gateway))\\..*"));
  }

  /** Fails the run with the stacks of the threads that serve statements. */
  AssertionError createHangError(String problem) {
    logSessionStacks();
    return new AssertionError(problem + "; the log has the stacks of the sessions");
  }

  /** Runs {@code task}, which counts as hung after {@code timeout}. */
  void runWithin(Duration timeout, String name, Task task) throws InterruptedException {
    if (!startThread(name, task).join(timeout)) {
      throw createHangError("%s took over %d s".formatted(name, TimeUnit.SECONDS.convert(timeout)));
    }
  }
}
