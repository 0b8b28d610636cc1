package dev.convoy.cluster.raft;

import static dev.convoy.cluster.raft.PrivateFields.readField;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.lmax.disruptor.EventHandler;
import com.lmax.disruptor.EventProcessor;
import com.lmax.disruptor.ExceptionHandler;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.Sequence;
import com.lmax.disruptor.SequenceBarrier;
import com.lmax.disruptor.Sequencer;
import com.lmax.disruptor.WaitStrategy;
import com.lmax.disruptor.dsl.Disruptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One of a JRaft node's queues, without its thread. When events arrive, the queue passes itself to
 * a scheduler, which then <em>owns</em> it until it has called {@link #handleEvents}.
 */
final class EventQueue implements WaitStrategy {
  private static final Duration HALT_INTERVAL = Duration.ofMillis(10);

  private final RingBuffer<Object> events;
  private final Sequence handledSequence;
  private final EventHandler<Object> handler;
  private final ExceptionHandler<Object> exceptionHandler;
  private final Sequencer sequencer;
  private final Consumer<EventQueue> scheduler;
  private final AtomicBoolean isOwned = new AtomicBoolean(true);

  @SuppressWarnings("unchecked") // JRaft's event classes are private.
  private EventQueue(
      Disruptor<?> disruptor, EventProcessor processor, Consumer<EventQueue> scheduler) {
    this.scheduler = scheduler;
    events = (RingBuffer<Object>) disruptor.getRingBuffer();
    sequencer = readField(events, "sequencer", Sequencer.class);
    handledSequence = processor.getSequence();
    handler = readField(processor, "eventHandler", EventHandler.class);
    exceptionHandler = readField(processor, "exceptionHandler", ExceptionHandler.class);
  }

  /** Ends the thread of the Disruptor in a field of {@code owner}, after its current batch. */
  static void replaceThread(Object owner, String fieldName, Consumer<EventQueue> scheduler) {
    Disruptor<?> disruptor = readField(owner, fieldName, Disruptor.class);
    Iterable<?> consumers = readField(disruptor, "consumerRepository", Iterable.class);
    EventProcessor processor =
        readField(
            requireNonNull(Iterables.getOnlyElement(consumers)),
            "eventprocessor",
            EventProcessor.class);
    Iterable<?> threads =
        readField(readField(disruptor, "executor", Executor.class), "threads", Iterable.class);
    Thread thread = (Thread) requireNonNull(Iterables.getOnlyElement(threads));
    EventQueue queue = new EventQueue(disruptor, processor, scheduler);
    PrivateFields.writeField(queue.sequencer, "waitStrategy", queue);
    Thread.startVirtualThread(
        () -> {
          // A thread that is just starting ignores the halt.
          while (thread.isAlive()) {
            processor.halt();
            Uninterruptibles.joinUninterruptibly(thread, HALT_INTERVAL);
          }
          queue.release();
        });
  }

  /** Returns a scheduler that handles the events on {@code executor}. */
  static Consumer<EventQueue> scheduleOn(Executor executor) {
    return queue -> executor.execute(queue::handleEvents);
  }

  List<Object> peekEvents() {
    List<Object> published = new ArrayList<>();
    for (long sequence = handledSequence.get() + 1; sequencer.isAvailable(sequence); sequence++) {
      published.add(events.get(sequence));
    }
    return published;
  }

  void handleEvents() {
    handleEvents(peekEvents());
  }

  /** Passes the result of {@link #peekEvents} to JRaft as one batch, and ends the ownership. */
  void handleEvents(List<Object> batch) {
    long lastSequence = handledSequence.get() + batch.size();
    try {
      long sequence = handledSequence.get();
      for (Object event : batch) {
        sequence++;
        try {
          handler.onEvent(event, sequence, sequence == lastSequence);
        } catch (Throwable e) {
          exceptionHandler.handleEventException(e, sequence, event);
        }
      }
    } finally {
      handledSequence.set(lastSequence);
      release();
    }
  }

  private void release() {
    isOwned.set(false);
    if (sequencer.isAvailable(handledSequence.get() + 1)) {
      signalAllWhenBlocking();
    }
  }

  /** The Disruptor calls this after it has published an event. */
  @Override
  public void signalAllWhenBlocking() {
    if (!isOwned.getAndSet(true)) {
      scheduler.accept(this);
    }
  }

  @Override
  public long waitFor(long sequence, Sequence cursor, Sequence dependent, SequenceBarrier barrier) {
    throw new UnsupportedOperationException("no thread waits for events");
  }
}
