package dev.convoy.simulation.environment;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The threads, static fields and operating system resources of one run of a program. */
public final class SimulatedProcess {
  private static final long KILL_POLL_NANOS = 10_000;

  private enum State {
    RUNNING,
    PAUSED,
    /** Its preempted threads run on until they block. */
    DYING,
    DEAD
  }

  private final Scheduler scheduler;
  private final String name;
  private final List<SimulatedThread> pausedThreads = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final Set<String> initializedClassNames = new HashSet<>();
  private final Map<String, Object> staticValues = new HashMap<>();
  private State state = State.RUNNING;
  private int preemptedThreadCount;
  private LongSupplier syncDelayNanos = () -> 0;

  public SimulatedProcess(Scheduler scheduler, String name) {
    this.scheduler = scheduler;
    this.name = name;
  }

  public Thread startThread(String threadName, Runnable task) {
    Thread[] started = new Thread[1];
    runAsProcess(() -> started[0] = Thread.ofVirtual().name(threadName).start(task));
    return started[0];
  }

  /** Runs {@code action}, which must not block. The threads that it starts join this process. */
  public void runAsProcess(Runnable action) {
    scheduler.runInProcess(this, action);
  }

  /** Sets the source of the time before, and of the time after, a synced write takes effect. */
  public void setSyncDelay(LongSupplier syncDelayNanos) {
    this.syncDelayNanos = syncDelayNanos;
  }

  public boolean isAlive() {
    return state != State.DEAD;
  }

  /** Stops all threads, as SIGSTOP does. */
  public void pause() {
    if (state == State.RUNNING) {
      state = State.PAUSED;
    }
  }

  public void resume() {
    if (state == State.PAUSED) {
      state = State.RUNNING;
      pausedThreads.forEach(scheduler::addRunnable);
      pausedThreads.clear();
    }
  }

  /** Ends all threads, as SIGKILL does. Call it on a thread of another process. */
  public void kill() {
    resume();
    state = State.DYING;
    // A preempted thread may hold a lock that the JVM's other processes share.
    while (preemptedThreadCount > 0) {
      LockSupport.parkNanos(KILL_POLL_NANOS);
    }
    state = State.DEAD;
    scheduler.removeThreads(this);
    staticValues.clear();
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception _) {
        // The program has closed it.
      }
    }
    resources.clear();
  }

  @Override
  public String toString() {
    return name;
  }

  /** Returns whether {@code thread} may run now. */
  boolean admitThread(SimulatedThread thread) {
    if (state == State.PAUSED) {
      pausedThreads.add(thread);
    }
    return state == State.RUNNING || state == State.DYING;
  }

  boolean isPreemptible() {
    return state == State.RUNNING;
  }

  void addPreemptedThreads(int count) {
    preemptedThreadCount += count;
  }

  void closeWhenKilled(AutoCloseable resource) {
    resources.add(resource);
  }

  long drawSyncDelayNanos() {
    return syncDelayNanos.getAsLong();
  }

  Object getStatic(Class<?> owner, String fieldKey) {
    initializeClass(owner);
    return staticValues.get(fieldKey);
  }

  void putStatic(Class<?> owner, String fieldKey, Object value) {
    initializeClass(owner);
    staticValues.put(fieldKey, value);
  }

  private void initializeClass(Class<?> owner) {
    if (!initializedClassNames.add(owner.getName())) {
      return;
    }
    // Another thread would see the fields before their values.
    Hooks.setPreemptionSuspended(true);
    try {
      Method initializer = owner.getDeclaredMethod(ProcessLocalFields.INITIALIZER_NAME);
      initializer.setAccessible(true);
      initializer.invoke(null);
    } catch (NoSuchMethodException _) {
      // The class has no static initializer.
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot initialize " + owner + " for " + name, e);
    } finally {
      Hooks.setPreemptionSuspended(false);
    }
  }
}
