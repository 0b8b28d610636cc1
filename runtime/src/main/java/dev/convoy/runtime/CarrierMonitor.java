package dev.convoy.runtime;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import org.slf4j.LoggerFactory;

/**
 * Replaces the carrier threads that are blocked in the kernel. The JDK adds none for a page fault
 * or a buffered read, so a slow disk could otherwise stop every virtual thread. It needs Linux's
 * {@code /proc}, and an open {@code java.util.concurrent}. See
 * journal/decisions/execution/blocked_carriers.md.
 */
public final class CarrierMonitor {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  /** The kernel keeps 15 characters of a thread's name. */
  private static final String CARRIER_NAME_PREFIX = "(ForkJoinPool-";

  /** The default limit of the JDK's scheduler. */
  private static final int MAX_CARRIER_COUNT = 256;

  private final ForkJoinPool scheduler;
  private final int baseCount;

  /** A higher parallelism starts no carrier by itself, nor does a task behind queued ones. */
  private final Method startCarrier;

  /** The threads that are known to be no carriers, whose status is not read again. */
  private final Set<String> otherThreadIds = new HashSet<>();

  private CarrierMonitor() throws InterruptedException, NoSuchMethodException {
    Thread.startVirtualThread(() -> {}).join();
    scheduler =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getClass().getSimpleName().equals("CarrierThread"))
            .map(carrier -> ((ForkJoinWorkerThread) carrier).getPool())
            .findAny()
            .orElseThrow();
    baseCount = scheduler.getParallelism();
    startCarrier = ForkJoinPool.class.getDeclaredMethod("signalWork");
    startCarrier.setAccessible(true);
  }

  /** Starts the monitor of this process. Call it once, before any virtual thread can block. */
  public static void startThread() throws InterruptedException {
    if (Files.isDirectory(THREAD_DIRECTORY)) {
      try {
        Thread.ofPlatform().name("carrier-monitor").daemon().start(new CarrierMonitor()::runChecks);
      } catch (NoSuchMethodException | InaccessibleObjectException failure) {
        LoggerFactory.getLogger(CarrierMonitor.class)
            .warn("A slow disk can delay all sessions on this JVM: {}", failure.toString());
      }
    }
  }

  private void runChecks() {
    try {
      while (baseCount < MAX_CARRIER_COUNT) {
        Thread.sleep(PERIOD);
        adjustParallelism();
      }
    } catch (InterruptedException | ReflectiveOperationException failure) {
      throw new IllegalStateException("the monitor of the carrier threads has ended", failure);
    }
  }

  /** Keeps {@link #baseCount} carriers beside the blocked ones. */
  private void adjustParallelism() throws ReflectiveOperationException {
    int activeCount = scheduler.getActiveThreadCount();
    if (activeCount < baseCount) {
      if (scheduler.getParallelism() > baseCount) {
        scheduler.setParallelism(baseCount);
      }
    } else if (scheduler.hasQueuedSubmissions() || scheduler.getQueuedTaskCount() > 0) {
      int blockedCount = Math.max(0, activeCount - countRunningCarriers());
      int parallelism = Math.min(MAX_CARRIER_COUNT, baseCount + blockedCount);
      scheduler.setParallelism(parallelism);
      for (int count = activeCount; count < parallelism; count++) {
        startCarrier.invoke(scheduler);
      }
    }
  }

  /** Counts the carriers that run or wait for a core. */
  private int countRunningCarriers() {
    Set<String> threadIds =
        new HashSet<>(List.of(requireNonNullElse(THREAD_DIRECTORY.toFile().list(), new String[0])));
    otherThreadIds.retainAll(threadIds);
    threadIds.removeAll(otherThreadIds);
    int runningCount = 0;
    for (String threadId : threadIds) {
      try {
        // The line begins with the id, the name in parentheses, and the state.
        String status = Files.readString(THREAD_DIRECTORY.resolve(threadId, "stat"));
        if (!status.contains(CARRIER_NAME_PREFIX)) {
          otherThreadIds.add(threadId);
        } else if (status.contains(") R ")) {
          runningCount++;
        }
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return runningCount;
  }
}
