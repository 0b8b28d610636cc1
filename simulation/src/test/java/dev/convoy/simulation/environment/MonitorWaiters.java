package dev.convoy.simulation.environment;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Resumes the threads that wait for a monitor. The JVM lists those that may try again, for a
 * platform thread whose timing would differ between runs. The agent keeps that thread from
 * starting, and the carrier takes the list after each step.
 */
final class MonitorWaiters {
  // The values of VirtualThread.state.
  private static final int BLOCKED = 13;
  private static final int WAIT = 16;
  private static final int TIMED_WAIT = 18;

  private static final VarHandle STATE;
  private static final VarHandle IS_LISTED;
  private static final VarHandle NEXT;
  private static final MethodHandle TAKE_LIST;
  private static final MethodHandle UNBLOCK;

  static {
    try {
      Class<?> type = Class.forName("java.lang.VirtualThread");
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      STATE = lookup.findVarHandle(type, "state", int.class);
      IS_LISTED = lookup.findVarHandle(type, "onWaitingList", boolean.class);
      NEXT = lookup.findVarHandle(type, "next", type);
      TAKE_LIST =
          lookup.findStatic(type, "takeVirtualThreadListToUnblock", MethodType.methodType(type));
      UNBLOCK = lookup.findVirtual(type, "unblock", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the simulation needs the VirtualThread of JDK 25", e);
    }
  }

  private final List<SimulatedThread> waiters = new ArrayList<>();

  void updateAfterStep(SimulatedThread thread) {
    waiters.remove(thread);
    int state = (int) STATE.get(thread.getThread());
    if (state == BLOCKED || state == WAIT || state == TIMED_WAIT) {
      waiters.add(thread);
    }
    for (SimulatedThread waiter : waiters) {
      if ((boolean) IS_LISTED.getVolatile(waiter.getThread())) {
        unblockListedThreads();
        return;
      }
    }
  }

  void removeThreads(SimulatedProcess process) {
    waiters.removeIf(waiter -> waiter.getProcess() == process);
  }

  /** Would block if the JVM's list were empty. */
  private static void unblockListedThreads() {
    try {
      for (Thread thread = (Thread) TAKE_LIST.invoke(); thread != null; ) {
        Thread next = (Thread) NEXT.get(thread);
        NEXT.set(thread, (Thread) null);
        IS_LISTED.setVolatile(thread, false);
        UNBLOCK.invoke(thread);
        thread = next;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot unblock a virtual thread", e);
    }
  }
}
