package dev.convoy.simulation.environment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;

/** Runs the threads and timers of one seed, in virtual time. */
public final class Scheduler {
  static final long START_NANOS = Duration.ofDays(1).toNanos();

  private static final int MAX_STEP_NANOS = 2000;
  private static final long MAX_STALL_NANOS = Duration.ofMillis(30).toNanos();

  private final SplittableRandom orderRandom;
  private final SplittableRandom programRandom;
  private final LimitValues limits;
  private final List<SimulatedThread> runnableThreads = new ArrayList<>();
  private final Set<SimulatedThread> liveThreads = new LinkedHashSet<>();
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final MonitorWaiters monitorWaiters = new MonitorWaiters();
  private long nanos = START_NANOS;
  private long nextSequenceNumber;
  private long traceHash;
  private volatile long stepCount;
  private int meanPreemptionInterval;
  private int preemptionCountdown;
  private double stallProbability;
  private SimulatedProcess currentProcess;
  private SimulatedThread currentThread;

  public Scheduler(SplittableRandom random, LimitValues limits) {
    orderRandom = random.split();
    programRandom = random.split();
    this.limits = limits;
  }

  /**
   * Preempts a thread at one of {@code meanPreemptionInterval} synchronization points (0: never),
   * and delays a preempted thread for milliseconds with {@code stallProbability}.
   */
  public void setPreemption(int meanPreemptionInterval, double stallProbability) {
    this.meanPreemptionInterval = meanPreemptionInterval;
    this.stallProbability = stallProbability;
  }

  /** Runs {@code main} in a new process, and all other threads until it has returned. */
  public void run(Runnable main) {
    Hooks.attach(this);
    try {
      Thread mainThread = new SimulatedProcess(this, "test").startThread("main", main);
      while (mainThread.isAlive()) {
        runStep();
      }
    } finally {
      Hooks.detach();
    }
  }

  public long getNanos() {
    return nanos;
  }

  public Duration getElapsedTime() {
    return Duration.ofNanos(nanos - START_NANOS);
  }

  /** May be called on any thread. */
  public long getStepCount() {
    return stepCount;
  }

  /** Returns a hash of the time and thread of each step, and of all recorded values. */
  public long getTraceHash() {
    return traceHash;
  }

  public void recordInTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  public SimulatedProcess getCurrentProcess() {
    return currentProcess;
  }

  /** Runs {@code task}, which must not block, on the carrier and outside every process. */
  public Future<?> schedule(long delayNanos, Runnable task) {
    Timer timer =
        new Timer(
            nanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), nextSequenceNumber++, task);
    timers.add(timer);
    return timer;
  }

  /**
   * Returns the stacks of the threads that have a frame whose class matches {@code
   * classNamePattern}.
   */
  public String dumpThreads(String classNamePattern) {
    StringBuilder dump = new StringBuilder();
    for (SimulatedThread thread : List.copyOf(liveThreads)) {
      List<StackTraceElement> frames = List.of(thread.getThread().getStackTrace());
      if (frames.stream().anyMatch(frame -> frame.getClassName().matches(classNamePattern))) {
        dump.append('\n').append(thread).append('\n');
        frames.forEach(frame -> dump.append("\tat ").append(frame).append('\n'));
      }
    }
    return dump.toString();
  }

  /** Describes what the carrier executes. May be called on any thread. */
  public String describeRunningThread() {
    SimulatedThread thread = currentThread;
    return thread == null ? "a timer" : thread + " " + List.of(thread.getThread().getStackTrace());
  }

  LimitValues getLimits() {
    return limits;
  }

  SplittableRandom getProgramRandom() {
    return programRandom;
  }

  SimulatedThread registerThread(Thread thread) {
    SimulatedThread simulated =
        new SimulatedThread(this, currentProcess, thread, nextSequenceNumber++);
    liveThreads.add(simulated);
    return simulated;
  }

  void runInProcess(SimulatedProcess process, Runnable action) {
    SimulatedProcess previous = currentProcess;
    currentProcess = process;
    try {
      action.run();
    } finally {
      currentProcess = previous;
    }
  }

  void addRunnable(SimulatedThread thread) {
    runnableThreads.add(thread);
  }

  void removeThreads(SimulatedProcess process) {
    liveThreads.removeIf(thread -> thread.getProcess() == process);
    monitorWaiters.removeThreads(process);
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread that yields is always unmounted.
  void passSynchronizationPoint() {
    if (meanPreemptionInterval == 0 || currentThread == null || --preemptionCountdown > 0) {
      return;
    }
    preemptionCountdown = orderRandom.nextInt(2 * meanPreemptionInterval);
    SimulatedProcess process = currentThread.getProcess();
    if (process.isPreemptible()) {
      if (orderRandom.nextDouble() < stallProbability) {
        currentThread.delayNextStep(orderRandom.nextLong(MAX_STALL_NANOS));
      }
      process.addPreemptedThreads(1);
      Thread.yield();
      process.addPreemptedThreads(-1);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the carrier writes stepCount.
  private void runStep() {
    stepCount++;
    Timer timer = timers.peek();
    if (timer != null && (timer.isCancelled() || timer.getDeadlineNanos() <= nanos)) {
      timers.remove().run();
    } else if (!runnableThreads.isEmpty()) {
      int index = orderRandom.nextInt(runnableThreads.size());
      SimulatedThread thread = runnableThreads.set(index, runnableThreads.getLast());
      runnableThreads.removeLast();
      runThread(thread);
    } else if (timer != null) {
      nanos = timer.getDeadlineNanos();
    } else {
      throw new IllegalStateException("every thread waits without a timeout:" + dumpThreads(".*"));
    }
  }

  private void runThread(SimulatedThread thread) {
    if (!thread.getProcess().admitThread(thread)) {
      return;
    }
    nanos += orderRandom.nextInt(1, MAX_STEP_NANOS);
    recordInTrace(nanos * 31 + thread.getNumber());
    currentThread = thread;
    currentProcess = thread.getProcess();
    thread.runUntilUnmounted();
    currentThread = null;
    currentProcess = null;
    if (!thread.getThread().isAlive()) {
      liveThreads.remove(thread);
    }
    monitorWaiters.updateAfterStep(thread);
  }
}
