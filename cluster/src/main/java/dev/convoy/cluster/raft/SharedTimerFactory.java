package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.rpc.RpcUtils;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * The timers of all groups in the process. Deadlines are rounded to a grid, so that the groups
 * share thread wake-ups and system calls. The timer threads only hand tasks to a pool, because a
 * task may wait for the disk or the locks of its group. JRaft finds this class through its service
 * loader.
 */
@SPI(priority = 1)
public final class SharedTimerFactory extends DefaultRaftTimerFactory {
  /** JRaft checks the election timeout once per period, and so takes up to three to notice. */
  private static final int ELECTION_CHECKS_PER_PERIOD = 6;

  private static final int FIRST_VOTE_DIVISOR = 4;

  /** Differs between processes, so that their elections do not coincide. */
  private static final long GRID_PHASE_NANOS =
      ThreadLocalRandom.current().nextLong(TimeUnit.SECONDS.toNanos(1));

  private static final long TIMER_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long HEARTBEAT_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Runs the periodic tasks of all groups. */
  static final Executor TASK_EXECUTOR = new ElasticExecutor("raft-timer-task", 1);

  static {
    // JRaft passes each heartbeat to this pool, which would start a thread for it.
    ThreadPoolExecutor pool =
        PrivateFields.readField(RpcUtils.class, "RPC_CLOSURE_EXECUTOR", ThreadPoolExecutor.class);
    pool.setRejectedExecutionHandler((task, _) -> TASK_EXECUTOR.execute(task));
    pool.shutdown();
  }

  /** Used by the timer thread only. */
  private long holdEndNanos = System.nanoTime();

  private final Timer timer = new DefaultTimer(1, "raft-timer-");
  private final Scheduler scheduler =
      new TimerManager(1, "raft-heartbeat-") {
        @Override
        public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
          return super.schedule(
              () -> TASK_EXECUTOR.execute(command),
              roundDelay(unit.toNanos(delay), HEARTBEAT_GRID_NANOS),
              TimeUnit.NANOSECONDS);
        }

        @Override
        public void shutdown() {}
      };

  @Override
  public Timer getElectionTimer(boolean isShared, String name) {
    return shareTimer(delayNanos -> delayNanos / ELECTION_CHECKS_PER_PERIOD);
  }

  /** Retries a split vote early. The full delay returns at the third try, for slow disks. */
  @Override
  public Timer getVoteTimer(boolean isShared, String name) {
    return shareTimer(
        new LongUnaryOperator() {
          private long previousNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
          private int divisor = FIRST_VOTE_DIVISOR;

          @Override
          public long applyAsLong(long delayNanos) {
            long now = System.nanoTime();
            divisor =
                now - previousNanos > 4 * delayNanos
                    ? FIRST_VOTE_DIVISOR
                    : Math.max(1, divisor / 2);
            previousNanos = now;
            return delayNanos / divisor;
          }
        });
  }

  @Override
  public Timer getStepDownTimer(boolean isShared, String name) {
    return shareTimer(LongUnaryOperator.identity());
  }

  @Override
  public Timer getSnapshotTimer(boolean isShared, String name) {
    return shareTimer(LongUnaryOperator.identity());
  }

  @Override
  public Scheduler getRaftScheduler(boolean isShared, int workerCount, String name) {
    return scheduler;
  }

  private Timer shareTimer(LongUnaryOperator adjustDelay) {
    return new Timer() {
      private final Set<Future<?>> startedTasks = ConcurrentHashMap.newKeySet();

      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        long delayNanos =
            roundDelay(adjustDelay.applyAsLong(unit.toNanos(delay)), TIMER_GRID_NANOS);
        long deadlineNanos = System.nanoTime() + delayNanos;
        TimerTask guardedTask =
            timeout -> {
              holdAfterPause(deadlineNanos);
              startedTasks.removeIf(Future::isDone);
              FutureTask<?> future =
                  new FutureTask<>(
                      () -> {
                        task.run(timeout);
                        return timeout;
                      });
              startedTasks.add(future);
              TASK_EXECUTOR.execute(future);
            };
        return timer.newTimeout(guardedTask, delayNanos, TimeUnit.NANOSECONDS);
      }

      // Interrupts running tasks: after a failed append, JRaft never wakes those that await the
      // log.

      @Override
      public Set<Timeout> stop() {
        startedTasks.forEach(task -> task.cancel(true));
        return Set.of();
      }
    };
  }

  /**
   * Holds all timers back if this process was paused, so that it exchanges heartbeats first. A
   * leader would otherwise step down for its own silence, and its group would wait for an election.
   */
  private void holdAfterPause(long deadlineNanos) throws InterruptedException {
    long now = System.nanoTime();
    if (now - deadlineNanos > PAUSE_NANOS && now - holdEndNanos > PAUSE_NANOS) {
      TimeUnit.NANOSECONDS.sleep(HEARTBEAT_GRID_NANOS + PAUSE_NANOS);
      holdEndNanos = System.nanoTime();
    }
  }

  /** Moves the deadline to the nearest grid point, unless the delay is too short for that. */
  private static long roundDelay(long delayNanos, long gridNanos) {
    if (delayNanos < gridNanos * 3 / 4) {
      return delayNanos;
    }
    long latestNanos = delayNanos + gridNanos / 2;
    return latestNanos
        - Math.floorMod(System.nanoTime() + GRID_PHASE_NANOS + latestNanos, gridNanos);
  }
}
