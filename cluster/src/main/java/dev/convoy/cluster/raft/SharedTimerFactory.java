package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The timers of all groups in the process. Deadlines are rounded to a grid, so that the groups
 * share thread wake-ups and system calls. JRaft finds this class through its service loader.
 */
@SPI(priority = 1)
public final class SharedTimerFactory extends DefaultRaftTimerFactory {
  /** JRaft checks the election timeout once per period, and so takes up to three to notice. */
  private static final int ELECTION_CHECKS_PER_PERIOD = 6;

  /** Differs between processes, so that their elections do not coincide. */
  private static final long GRID_PHASE_NANOS =
      ThreadLocalRandom.current().nextLong(TimeUnit.SECONDS.toNanos(1));

  private static final long TIMER_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long HEARTBEAT_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Timer timer = new DefaultTimer(1, "raft-timer-");
  private final Scheduler scheduler =
      new TimerManager(1, "raft-heartbeat-") {
        @Override
        public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
          return super.schedule(
              command, roundDelay(unit.toNanos(delay), HEARTBEAT_GRID_NANOS), TimeUnit.NANOSECONDS);
        }

        @Override
        public void shutdown() {}
      };

  @Override
  public Timer getElectionTimer(boolean isShared, String name) {
    return shareTimer(ELECTION_CHECKS_PER_PERIOD);
  }

  @Override
  public Timer getVoteTimer(boolean isShared, String name) {
    return shareTimer(1);
  }

  @Override
  public Timer getStepDownTimer(boolean isShared, String name) {
    return shareTimer(1);
  }

  @Override
  public Timer getSnapshotTimer(boolean isShared, String name) {
    return shareTimer(1);
  }

  @Override
  public Scheduler getRaftScheduler(boolean isShared, int workerCount, String name) {
    return scheduler;
  }

  private Timer shareTimer(int delayDivisor) {
    return new Timer() {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return timer.newTimeout(
            task,
            roundDelay(unit.toNanos(delay) / delayDivisor, TIMER_GRID_NANOS),
            TimeUnit.NANOSECONDS);
      }

      @Override
      public Set<Timeout> stop() {
        return Set.of();
      }
    };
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
