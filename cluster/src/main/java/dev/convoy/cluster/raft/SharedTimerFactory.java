package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Checks the election timeout several times per period. JRaft checks once, so it notices a silent
 * leader only after one to three timeouts. JRaft finds this class through its service loader.
 */
@SPI(priority = 1)
public final class SharedTimerFactory extends DefaultRaftTimerFactory {
  private static final int CHECKS_PER_PERIOD = 6;

  @Override
  public Timer getElectionTimer(boolean isShared, String name) {
    Timer timer = super.getElectionTimer(isShared, name);
    return new Timer() {
      @Override
      public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        return timer.newTimeout(
            task, unit.toNanos(delay) / CHECKS_PER_PERIOD, TimeUnit.NANOSECONDS);
      }

      @Override
      public Set<Timeout> stop() {
        return timer.stop();
      }
    };
  }
}
