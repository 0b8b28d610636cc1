package dev.convoy.server.subscription;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Reads a slot on a thread of its own, which keeps answering the source while the subscriber is
 * busy. Its queue is bounded in bytes.
 */
final class ChangeStream implements AutoCloseable {
  /** The driver, the tuple and the parser each hold a copy of the text of a row. */
  static final long MAX_ROW_TEXT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

  /**
   * PostgreSQL raises this untranslated internal error each time that it decodes the same commit.
   */
  private static final String DUPLICATE_RELATION_MESSAGE = "unexpected duplicate for tablespace";

  private final SourceConnection connection;
  private final PGReplicationStream stream;
  private final Subscription.Source source;
  private final int processId;
  private final Thread reader;
  private final BlockingQueue<List<SizedMessage>> chunks = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
  private final Stopwatch statusAge = Stopwatch.createStarted();
  private volatile long confirmedLsn;
  private volatile @Nullable SqlException failure;
  private volatile SourceMessage.@Nullable Begin lastReceivedBegin;
  private Iterator<SizedMessage> currentChunk = Collections.emptyIterator();

  record SizedMessage(SourceMessage message, int byteCount) {}

  /**
   * Starts with the first transaction that committed at or above {@code appliedLsn}, and confirms
   * that LSN.
   */
  ChangeStream(ReplicationSlot slot, long appliedLsn) {
    this(slot, appliedLsn, appliedLsn, appliedLsn);
  }

  /** Starts at {@code startLsn} or the slot's LSN, whichever is higher, and confirms nothing. */
  static ChangeStream openReplay(ReplicationSlot slot, long appliedLsn, long startLsn) {
    return new ChangeStream(slot, appliedLsn, startLsn, 0);
  }

  private ChangeStream(ReplicationSlot slot, long appliedLsn, long startLsn, long confirmedLsn) {
    this.confirmedLsn = confirmedLsn;
    source = slot.source();
    slot.requireChangesFrom(appliedLsn);
    slot.terminateReader();
    connection = SourceConnection.open(slot.source(), true);
    try {
      processId = connection.getDriverConnection().getBackendPID();
      // The driver escapes no option.
      String publications = formatPublicationNames(source).replace("'", "''");
      stream =
          connection
              .getDriverConnection()
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(SourceConnection.quoteName(slot.source().slotName()))
              .withStartPosition(LogSequenceNumber.valueOf(startLsn))
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", publications)
              .withStatusInterval(
                  (int) SourceConnection.NETWORK_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .withAutomaticFlush(false)
              .start();
      // Only now can nobody else advance or replace the slot.
      slot.requireChangesFrom(appliedLsn);
      sendStatus();
    } catch (SQLException | RuntimeException cause) {
      connection.close();
      throw SourceConnection.convertFailure(cause);
    }
    reader =
        Thread.ofPlatform().daemon().name("subscription-reader").start(() -> runReader(startLsn));
  }

  SubscriptionPosition.Commit identifyCommit(SourceMessage.Begin begin) {
    return new SubscriptionPosition.Commit(
        begin.commitLsn(), begin.timeMillis(), source.publicationNames());
  }

  /** Returns the value of the option publication_names of pgoutput. */
  static String formatPublicationNames(Subscription.Source source) {
    return source.publicationNames().stream()
        .map(SourceConnection::quoteName)
        .collect(Collectors.joining(","));
  }

  int getProcessId() {
    return processId;
  }

  /** Lets the source discard its log below {@code lsn}, which must be committed. */
  void confirmLsn(long lsn) {
    confirmedLsn = lsn;
  }

  boolean isDrained() {
    return !currentChunk.hasNext() && chunks.isEmpty();
  }

  /** Returns null after {@code timeout}. */
  @Nullable SizedMessage pollMessage(Duration timeout) throws InterruptedException {
    if (!currentChunk.hasNext()) {
      throwReadFailure();
      List<SizedMessage> chunk = chunks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (chunk == null) {
        return null;
      }
      freeBytes.release(getQueuedBytes(chunk));
      currentChunk = chunk.iterator();
    }
    return currentChunk.next();
  }

  /** Raises the failure that has ended the reader, if any. */
  void throwReadFailure() {
    SqlException readFailure = failure;
    SourceMessage.Begin transaction = lastReceivedBegin;
    if (readFailure != null) {
      throw transaction == null
          ? readFailure
          : new OversizedRows(source).convertStreamFailure(readFailure, transaction);
    }
  }

  /** A chunk that exceeds the queue's capacity is alone in it. */
  private static int getQueuedBytes(List<SizedMessage> chunk) {
    return Math.clamp(
        chunk.stream().mapToLong(SizedMessage::byteCount).sum(), CHUNK_BYTES, MAX_QUEUED_BYTES);
  }

  private void runReader(long startLsn) {
    try {
      readMessages(startLsn);
    } catch (SQLException | InterruptedException | RuntimeException | VirtualMachineError cause) {
      failure = convertReadFailure(cause);
    } finally {
      // A subscriber that finds the slot released must also find the failure.
      closeConnection();
    }
  }

  private void closeConnection() {
    try {
      connection.close();
    } catch (SqlException _) {
      // The failure that has ended the reader is the cause.
    }
  }

  /** Returns a permanent failure if the source cannot decode its own log. */
  static SqlException convertReadFailure(Throwable cause) {
    if (cause instanceof OutOfMemoryError) {
      return new SqlException(
          SqlState.OUT_OF_MEMORY, "out of memory while receiving a change", cause);
    }
    SqlException converted = SourceConnection.convertFailure(cause);
    return cause instanceof SQLException sourceFailure
            && SqlState.INTERNAL_ERROR.getCode().equals(sourceFailure.getSQLState())
            && converted.getMessage().contains(DUPLICATE_RELATION_MESSAGE)
        ? new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            Subscription.describeGap(
                converted.getMessage() + "; the source cannot decode one of its transactions"))
        : converted;
  }

  private void readMessages(long startLsn) throws SQLException, InterruptedException {
    boolean isInTransaction = false;
    long queuedLsn = startLsn;
    while (!Thread.interrupted()) {
      List<SizedMessage> chunk = new ArrayList<>();
      int chunkBytes = 0;
      for (ByteBuffer input; chunkBytes < CHUNK_BYTES && (input = readPending()) != null; ) {
        int byteCount = input.remaining();
        chunkBytes += byteCount;
        SourceMessage message = SourceMessage.readFrom(input, MAX_ROW_TEXT_BYTES);
        isInTransaction = !(message instanceof SourceMessage.Commit);
        if (message instanceof SourceMessage.Begin begin) {
          lastReceivedBegin = begin;
        } else if (message instanceof SourceMessage.Commit commit) {
          queuedLsn = commit.endLsn();
        }
        if (message != null) {
          chunk.add(new SizedMessage(message, byteCount));
        }
      }
      if (!isInTransaction && stream.getLastReceiveLSN().asLong() > queuedLsn) {
        queuedLsn = stream.getLastReceiveLSN().asLong();
        chunk.add(new SizedMessage(new SourceMessage.Keepalive(queuedLsn), 0));
      }
      do {
        sendStatusIfDue();
      } while (!chunk.isEmpty()
          && !freeBytes.tryAcquire(
              getQueuedBytes(chunk), STATUS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
      if (!chunk.isEmpty()) {
        chunks.add(chunk);
      }
      if (chunkBytes < CHUNK_BYTES) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** The driver hides a timeout, after which it may have lost a part of a message. */
  private @Nullable ByteBuffer readPending() throws SQLException {
    long startNanos = System.nanoTime();
    ByteBuffer input = stream.readPending();
    if (input == null
        && System.nanoTime() - startNanos > SourceConnection.NETWORK_TIMEOUT.toNanos() / 2) {
      throw new SQLException("the replication connection has timed out");
    }
    return input;
  }

  private void sendStatusIfDue() throws SQLException {
    if (statusAge.elapsed().compareTo(STATUS_INTERVAL) >= 0) {
      sendStatus();
    }
  }

  private void sendStatus() throws SQLException {
    LogSequenceNumber lsn = LogSequenceNumber.valueOf(confirmedLsn);
    stream.setFlushedLSN(lsn);
    stream.setAppliedLSN(lsn);
    stream.forceUpdateStatus();
    statusAge.reset().start();
  }

  @Override
  public void close() {
    reader.interrupt();
  }
}
