package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import dev.convoy.transport.WriteBatch;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Appends and sends the proposals of many groups, and syncs their new entries, in rounds. A round
 * has one sync, and one packet to each peer before and after it. Work that could delay the other
 * groups goes to a thread of its own. Thread-safe.
 */
final class LogWriter {
  private static final int MAX_ROUND_BYTES_PER_GROUP = 256 << 10;

  /** JRaft would split more events into several batches. */
  private static final int MAX_EVENT_COUNT = 256;

  private static final VarHandle PROPOSED_ENTRY =
      PrivateFields.findEventField(NodeImpl.class, "LogEntryAndClosure", "entry", LogEntry.class);
  private static final VarHandle DISK_OPERATION =
      PrivateFields.findEventField(
          LogManagerImpl.class, "StableClosureEvent", "done", LogManager.StableClosure.class);
  private static final ScopedValue<LogWriter> PROPOSING_WRITER = ScopedValue.newInstance();

  private final Executor roundExecutor;
  private final Executor blockingExecutor;
  private final SharedLog sharedLog;
  private final Queue<Work> proposals = new ConcurrentLinkedQueue<>();
  private final Queue<Work> diskOperations = new ConcurrentLinkedQueue<>();
  private final Queue<Append> unsyncedAppends = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSyncing = new AtomicBoolean();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  private record Work(JRaftNode node, EventQueue queue) {}

  private record Append(Work work, List<Object> events, RaftLog.SharedAppend append) {}

  LogWriter(String threadName, SharedLog sharedLog, Executor blockingExecutor) {
    roundExecutor = new ElasticExecutor(threadName, 1);
    this.sharedLog = sharedLog;
    this.blockingExecutor = blockingExecutor;
  }

  void submitProposals(JRaftNode node, EventQueue queue) {
    proposals.add(new Work(node, queue));
    WriteBatch.runAtFlush(this::scheduleRound);
  }

  void submitDiskOperations(JRaftNode node, EventQueue queue) {
    diskOperations.add(new Work(node, queue));
    if (!PROPOSING_WRITER.isBound() || !equals(PROPOSING_WRITER.get())) {
      WriteBatch.runAtFlush(this::scheduleRound);
    }
  }

  private void scheduleRound() {
    if (!isScheduled.getAndSet(true)) {
      roundExecutor.execute(this::runRound);
    }
  }

  private void runRound() {
    isScheduled.set(false);
    new WriteBatch()
        .flushWith(
            () ->
                ScopedValue.where(PROPOSING_WRITER, this)
                    .run(() -> takeAll(proposals).forEach(this::appendProposals)));

    List<Work> operations = takeAll(diskOperations);
    for (Work work : operations) {
      List<Object> events = work.queue().peekEvents();
      RaftLog.SharedAppend append = prepareAppend(work.node(), events);
      if (append != null) {
        unsyncedAppends.add(new Append(work, events, append));
      } else if (operations.size() == 1 && work.node().isOnlyGroupOfWriter()) {
        work.queue().handleEvents(events);
      } else {
        blockingExecutor.execute(work.queue()::handleEvents);
      }
    }
    // Rounds overlap on a slow disk. Their appends then share the next sync.
    if (!unsyncedAppends.isEmpty() && !isSyncing.getAndSet(true)) {
      syncAppends(takeAll(unsyncedAppends));
    }
  }

  private static <T> List<T> takeAll(Queue<T> queue) {
    List<T> taken = new ArrayList<>();
    for (T element = queue.poll(); element != null; element = queue.poll()) {
      taken.add(element);
    }
    return taken;
  }

  private void appendProposals(Work work) {
    List<Object> events = work.queue().peekEvents();
    List<LogEntry> entries = new ArrayList<>();
    for (Object event : events) {
      if (PROPOSED_ENTRY.get(event) instanceof LogEntry entry) {
        entries.add(entry);
      }
    }
    runTask(
        work,
        RaftLog.countDataBytes(entries) <= MAX_ROUND_BYTES_PER_GROUP,
        () -> work.node().appendAndSend(() -> work.queue().handleEvents(events)));
  }

  private static RaftLog.@Nullable SharedAppend prepareAppend(JRaftNode node, List<Object> events) {
    if (events.isEmpty() || events.size() > MAX_EVENT_COUNT) {
      return null;
    }
    List<LogEntry> entries = new ArrayList<>();
    for (Object event : events) {
      if (!(DISK_OPERATION.get(event) instanceof LogManager.StableClosure operation)
          || operation.getEntries() == null
          || operation.getEntries().isEmpty()) {
        return null;
      }
      entries.addAll(operation.getEntries());
    }
    return RaftLog.countDataBytes(entries) <= MAX_ROUND_BYTES_PER_GROUP
        ? node.prepareSharedAppend(entries)
        : null;
  }

  private void syncAppends(List<Append> appends) {
    boolean isSynced;
    try {
      isSynced =
          appends.isEmpty()
              || sharedLog.tryAppend(
                  appends.stream().map(shared -> shared.append().getWrite()).toList(),
                  () -> appends.forEach(shared -> shared.append().writeToCache()));
    } finally {
      isSyncing.set(false);
      if (!unsyncedAppends.isEmpty()) {
        scheduleRound();
      }
    }
    new WriteBatch()
        .flushWith(
            () -> {
              for (Append shared : appends) {
                runTask(
                    shared.work(),
                    isSynced,
                    () -> shared.work().queue().handleEvents(shared.events()));
              }
            });
  }

  private void runTask(Work work, boolean isShort, Runnable task) {
    if (isShort && work.node().isResponsive()) {
      task.run();
    } else {
      blockingExecutor.execute(task);
    }
  }
}
