package dev.convoy.bench.freight;

import java.util.concurrent.Callable;

/** Sends the writes of a run. */
interface WriteSender {
  /**
   * Returns the task that sends and logs the write with {@code seed}. One thread calls this, in
   * arrival order.
   */
  Callable<Event.Timing> createTask(RunRecorder recorder, double arrivalSeconds, long seed);

  /** Returns the id after the newest shipment that queries ask about. */
  long getEndId();
}
