package dev.convoy.history;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Writers and readers on every node, which run from construction until {@link #finishRun}. */
final class Workload implements AutoCloseable {
  private static final int WRITER_COUNT = 10;
  private static final int READER_COUNT = 5;
  private static final int INDEX_CLIENT_COUNT = 2;
  private static final int PERMANENT_INDEX_COUNT = 2;
  private static final int COMPARISONS_PER_INDEX = 3;
  private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PAUSE_MILLISECONDS = 160;
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);

  /**
   * Most reads cover this many writes on either side of the newest; one in {@link
   * #FULL_READ_PERIOD} covers all.
   */
  private static final int READ_RADIUS = 200;

  private static final int FULL_READ_PERIOD = 40;

  private final ConnectionOptions cluster;
  private final History history;
  private final SplittableRandom random;
  private final AtomicInteger nextWriteId = new AtomicInteger();
  private final AtomicInteger nextIndexNumber = new AtomicInteger();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();

  /** The indexes that exist through all faults. */
  private final List<RandomIndex> permanentIndexes;

  private volatile boolean isRunning = true;

  Workload(ConnectionOptions cluster, History history, long seed) throws SQLException {
    this.cluster = cluster;
    this.history = history;
    random = new SplittableRandom(seed);
    SplittableRandom indexRandom = new SplittableRandom(~seed);
    permanentIndexes =
        Stream.generate(() -> drawIndex(indexRandom)).limit(PERMANENT_INDEX_COUNT).toList();
    try (Connection connection = cluster.openConnection(0, Duration.ofMinutes(2))) {
      String oldTables =
          Sql.queryText(
              connection,
              "SELECT tablename FROM pg_tables WHERE tablename ~ '^history_(accounts|entries|markers|counters|tokens|registers|created_\\d+)$'");
      if (!oldTables.isEmpty()) {
        Sql.executeStatement(
            connection,
            "DROP TABLE " + oldTables.substring(0, oldTables.length() - 1).replace(';', ','));
      }
      List<String> statements = new ArrayList<>(WorkloadSql.createSetup());
      permanentIndexes.forEach(index -> statements.addAll(index.formatCreate()));
      for (String sql : statements) {
        Sql.executeStatement(connection, sql);
      }
    }
    for (int index = 0; index < WRITER_COUNT + READER_COUNT; index++) {
      int nodeId = index % cluster.getHostCount() + 1;
      boolean isWriter = index < WRITER_COUNT;
      SplittableRandom clientRandom = random.split();
      clients.add(executor.submit(() -> runClient(nodeId, isWriter, clientRandom)));
    }
    for (int index = 0; index < INDEX_CLIENT_COUNT; index++) {
      int nodeId = index % cluster.getHostCount() + 1;
      SplittableRandom clientRandom = random.split();
      clients.add(executor.submit(() -> runIndexClient(nodeId, clientRandom)));
    }
  }

  private RandomIndex drawIndex(SplittableRandom indexRandom) {
    return RandomIndex.drawIndex("history_index_" + nextIndexNumber.getAndIncrement(), indexRandom);
  }

  /**
   * Repeatedly builds a random index, compares it with its table several times, drops it, and
   * compares a permanent index.
   */
  private boolean runIndexClient(int nodeId, SplittableRandom clientRandom)
      throws InterruptedException {
    try (WorkloadClient client = new WorkloadClient(cluster, nodeId, history, clientRandom)) {
      IndexClient indexes = new IndexClient(client, history);
      while (isRunning) {
        RandomIndex index = drawIndex(clientRandom);
        if (indexes.buildIndex(index)) {
          for (int count = 0; count < COMPARISONS_PER_INDEX && isRunning; count++) {
            indexes.compareRows(index);
            Thread.sleep(COMPARISON_INTERVAL);
          }
          indexes.compareAnswers(index);
        }
        while (isRunning && !indexes.dropIndex(index)) {
          Thread.sleep(RECONNECT_DELAY);
        }
        indexes.compareRows(permanentIndexes.get(clientRandom.nextInt(PERMANENT_INDEX_COUNT)));
      }
    }
    return true;
  }

  private boolean runClient(int nodeId, boolean isWriter, SplittableRandom clientRandom)
      throws InterruptedException {
    try (WorkloadClient client = new WorkloadClient(cluster, nodeId, history, clientRandom)) {
      while (isRunning) {
        if (!client.ensureConnected()) {
          Thread.sleep(RECONNECT_DELAY);
        } else if (isWriter) {
          int writeId =
              nextWriteId.getAndUpdate(id -> Math.min(id + 1, WorkloadSql.MAX_WRITE_COUNT));
          if (writeId < WorkloadSql.MAX_WRITE_COUNT) {
            client.executeWrite(writeId);
          }
        } else {
          int cycleLength = WriteKind.CYCLE.size();
          client.executeRead(
              clientRandom.nextInt(FULL_READ_PERIOD) == 0
                  ? 0
                  : Math.max(0, nextWriteId.get() - READ_RADIUS) / cycleLength * cycleLength,
              getLastReadId());
        }
        Thread.sleep(clientRandom.nextInt(MAX_PAUSE_MILLISECONDS));
      }
    }
    return true;
  }

  private int getLastReadId() {
    return Math.min(nextWriteId.get() + READ_RADIUS, WorkloadSql.MAX_WRITE_COUNT - 1);
  }

  /**
   * Stops the clients, checks that no row is locked, and reads every write and permanent index
   * through every node. Failed statements are repeated until {@code recoveryTimeout} has passed.
   */
  void finishRun(Duration recoveryTimeout) throws InterruptedException, ExecutionException {
    isRunning = false;
    for (Future<?> client : clients) {
      client.get();
    }
    long deadline = System.nanoTime() + recoveryTimeout.toNanos();
    for (int nodeId = 1; nodeId <= cluster.getHostCount(); nodeId++) {
      while (!executeFinalStatements(nodeId)) {
        if (System.nanoTime() - deadline >= 0) {
          history.violations.add(
              new Violation(
                  Promise.RECOVERY,
                  "the final statements failed on node "
                      + nodeId
                      + ": "
                      + List.copyOf(history.failures).getLast()));
          break;
        }
        Thread.sleep(RECONNECT_DELAY);
      }
    }
  }

  private boolean executeFinalStatements(int nodeId) {
    try (WorkloadClient client = new WorkloadClient(cluster, nodeId, history, random)) {
      IndexClient indexes = new IndexClient(client, history);
      return client.ensureConnected()
          && permanentIndexes.stream()
              .allMatch(index -> indexes.compareRows(index) && indexes.compareAnswers(index))
          && (nodeId != 1 || client.executeAll("lock probe", WorkloadSql.createLockProbes()))
          && client.executeRead(0, getLastReadId());
    }
  }

  @Override
  public void close() {
    isRunning = false;
    executor.close();
  }
}
