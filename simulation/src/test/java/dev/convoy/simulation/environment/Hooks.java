package dev.convoy.simulation.environment;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.security.SecureRandomSpi;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * The targets of the calls that {@link ClassRewriter} redirects. A method has the name of the one
 * that it replaces, and takes that one's receiver as its first parameter.
 */
public final class Hooks {
  private static final long EPOCH_OFFSET_NANOS =
      Duration.ofSeconds(Instant.parse("2025-12-31T00:00:00Z").getEpochSecond()).toNanos();
  private static final long VOLUME_BYTES = 1L << 40;
  private static final SplittableRandom UNSEEDED_RANDOM = new SplittableRandom(0);

  private static Scheduler scheduler;
  private static Thread carrier;
  private static SimulatedProcess initializerProcess;
  private static int initializerDepth;
  private static int preemptionSuspensionDepth;

  private Hooks() {}

  static void attach(Scheduler newScheduler) {
    carrier = Thread.currentThread();
    scheduler = newScheduler;
    initializerProcess = new SimulatedProcess(newScheduler, "static initializers");
  }

  static void detach() {
    scheduler = null;
  }

  /** Returns whether the caller is a simulated thread or a timer, and not a thread of the JVM. */
  public static boolean isSimulated() {
    Thread thread = Thread.currentThread();
    return scheduler != null && (thread.isVirtual() || thread.equals(carrier));
  }

  private static boolean isSeeded() {
    return initializerDepth == 0 && isSimulated();
  }

  private static SimulatedProcess getProcess() {
    return isSeeded() ? scheduler.getCurrentProcess() : initializerProcess;
  }

  public static void enterInitializer() {
    if (isSimulated()) {
      initializerDepth++;
    }
  }

  public static void exitInitializer() {
    if (isSimulated()) {
      initializerDepth--;
    }
  }

  public static Object getStatic(Class<?> owner, String fieldKey) {
    return getProcess().getStatic(owner, fieldKey);
  }

  public static long getStaticLong(Class<?> owner, String fieldKey) {
    return getStatic(owner, fieldKey) instanceof Long value ? value : 0;
  }

  public static void putStatic(Object value, Class<?> owner, String fieldKey) {
    getProcess().putStatic(owner, fieldKey, value);
  }

  public static void putStatic(long value, Class<?> owner, String fieldKey) {
    putStatic(Long.valueOf(value), owner, fieldKey);
  }

  // Clocks

  public static long nanoTime() {
    if (!isSimulated()) {
      return System.nanoTime();
    }
    return initializerDepth == 0 ? scheduler.getNanos() : Scheduler.START_NANOS;
  }

  public static long currentTimeMillis() {
    return isSimulated()
        ? TimeUnit.NANOSECONDS.toMillis(EPOCH_OFFSET_NANOS + nanoTime())
        : System.currentTimeMillis();
  }

  public static Instant currentInstant() {
    return isSimulated()
        ? Instant.EPOCH.plusNanos(EPOCH_OFFSET_NANOS + nanoTime())
        : Instant.ofEpochMilli(System.currentTimeMillis());
  }

  // Random sources and limits

  public static long nextSeed(Object unusedRandom) {
    return seedUniquifier();
  }

  public static long seedUniquifier() {
    return getRandom().nextLong();
  }

  public static double random() {
    return getRandom().nextDouble();
  }

  /** The JDK's default source would keep its state from one seed to the next. */
  public static void shuffle(List<?> list) {
    Collections.shuffle(list, getRandom());
  }

  public static void shuffle(List<?> list, Random random) {
    Collections.shuffle(list, random);
  }

  public static void shuffle(List<?> list, RandomGenerator random) {
    Collections.shuffle(list, random);
  }

  public static void engineNextBytes(SecureRandomSpi unusedSource, byte[] bytes) {
    getRandom().nextBytes(bytes);
  }

  private static SplittableRandom getRandom() {
    return isSeeded() ? scheduler.getProgramRandom() : UNSEEDED_RANDOM;
  }

  public static long getLimit(String name, long minValue, long defaultValue) {
    return isSeeded() ? scheduler.getLimits().getLimit(name, minValue, defaultValue) : defaultValue;
  }

  public static int getLimit(String name, int minValue, int defaultValue) {
    return (int) getLimit(name, (long) minValue, (long) defaultValue);
  }

  // Threads

  public static Executor createExecutor(Executor unusedDefault, Thread thread) {
    return isSeeded() ? scheduler.registerThread(thread) : _ -> {};
  }

  public static void passSynchronizationPoint() {
    if (preemptionSuspensionDepth == 0 && isSeeded()) {
      scheduler.passSynchronizationPoint();
    }
  }

  static void setPreemptionSuspended(boolean isSuspended) {
    preemptionSuspensionDepth += isSuspended ? 1 : -1;
  }

  public static Thread newThread(Runnable task) {
    return newThread(task, "");
  }

  public static Thread newThread(Runnable task, String name) {
    return isSimulated()
        ? Thread.ofVirtual().name(name == null ? "" : name).unstarted(task)
        : new Thread(task, name == null ? "" : name);
  }

  public static Thread newThread(ThreadGroup unusedGroup, Runnable task, String name) {
    return newThread(task, name);
  }

  public static Thread newThread(
      ThreadGroup unusedGroup, Runnable task, String name, long unusedStackSize) {
    return newThread(task, name);
  }

  public static Thread newThread(
      ThreadGroup unusedGroup, String name, int unusedFlags, Runnable task, long unusedStackSize) {
    return newThread(task, name);
  }

  public static void setDaemon(Thread thread, boolean isDaemon) {
    thread.setDaemon(isDaemon || thread.isVirtual());
  }

  public static void daemon(Thread thread, boolean isDaemon) {
    setDaemon(thread, isDaemon);
  }

  /** Replaces the start of the JDK's thread whose work {@link MonitorWaiters} does. */
  public static void start(Thread unusedUnblocker) {}

  /** Replaces the hash code of a thread, which counts the threads of earlier seeds. */
  public static long threadId(Thread unusedThread) {
    return 1;
  }

  // Timers

  public static Future<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return scheduler.schedule(unit.toNanos(delay), task);
  }

  public static <T> CompletableFuture<T> orTimeout(
      CompletableFuture<T> future, long timeout, TimeUnit unit) {
    return runOnTimeout(
        future, timeout, unit, () -> future.completeExceptionally(new TimeoutException()));
  }

  public static <T> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> future, T value, long timeout, TimeUnit unit) {
    return runOnTimeout(future, timeout, unit, () -> future.complete(value));
  }

  private static <T> CompletableFuture<T> runOnTimeout(
      CompletableFuture<T> future, long timeout, TimeUnit unit, Runnable action) {
    if (!future.isDone()) {
      Future<?> timer = startLater(timeout, unit, action);
      var _ = future.whenComplete((_, _) -> timer.cancel(false));
    }
    return future;
  }

  public static Executor delayedExecutor(long delay, TimeUnit unit) {
    return delayedExecutor(delay, unit, Runnable::run);
  }

  public static Executor delayedExecutor(long delay, TimeUnit unit, Executor executor) {
    return task -> {
      var _ = startLater(delay, unit, () -> executor.execute(task));
    };
  }

  private static Future<?> startLater(long delay, TimeUnit unit, Runnable task) {
    SimulatedProcess process = getProcess();
    return schedule(() -> process.startThread("delayed-task", task), delay, unit);
  }

  public static ScheduledFuture<?> schedule(
      ForkJoinPool unusedPool, Runnable task, long delay, TimeUnit unit) {
    var executor = new ScheduledThreadPoolExecutor(1);
    ScheduledFuture<?> future = executor.schedule(task, delay, unit);
    executor.shutdown();
    return future;
  }

  // Files and native memory

  public static RandomAccessFile newRandomAccessFile(File file, String mode)
      throws FileNotFoundException {
    return mode.equals("rwd") ? new SyncedFile(file) : new RandomAccessFile(file, mode);
  }

  public static void force(FileChannel channel, boolean includesMetadata) throws IOException {
    awaitDisk();
    if (!channel.isOpen()) {
      channel.force(includesMetadata);
    }
  }

  /** Like a system call, ignores interrupts, and keeps the permit of {@link LockSupport#unpark}. */
  static void awaitDisk() {
    long remainingNanos = getProcess().drawSyncDelayNanos();
    long deadlineNanos = nanoTime() + remainingNanos;
    boolean wasInterrupted = false;
    for (; remainingNanos > 0; remainingNanos = deadlineNanos - nanoTime()) {
      wasInterrupted |= Thread.interrupted();
      LockSupport.parkNanos(remainingNanos);
    }
    LockSupport.unpark(Thread.currentThread());
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  public static FileLock tryLock(FileChannel channel) throws IOException {
    getProcess().closeWhenKilled(channel);
    return channel.tryLock();
  }

  @SuppressWarnings("MustBeClosedChecker") // The caller closes it, or else the kill.
  public static Arena ofShared() {
    Arena arena = Arena.ofShared();
    getProcess().closeWhenKilled(arena);
    return arena;
  }

  public static long getUsableSpace(File unusedFile) {
    return VOLUME_BYTES / 2;
  }

  public static long getTotalSpace(File unusedFile) {
    return VOLUME_BYTES;
  }
}
