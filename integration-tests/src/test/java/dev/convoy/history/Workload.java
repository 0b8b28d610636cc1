package dev.convoy.history;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Writers and readers on every node, which run from construction until {@link #finishRun}. */
final class Workload implements AutoCloseable {
  private static final int PERMANENT_INDEX_COUNT = 2;
  private static final int COMPARISONS_PER_INDEX = 3;
  private static final Duration COMPARISON_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SCHEMA_CHANGE_INTERVAL = Duration.ofMillis(400);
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

  /** The number of writes that each running suite has started. */
  private final Map<Suite, AtomicInteger> writeCounts = new EnumMap<>(Suite.class);

  private final AtomicInteger nextIndexNumber = new AtomicInteger();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();

  /** The indexes that exist through all faults. */
  private final List<RandomIndex> permanentIndexes;

  private volatile boolean isRunning = true;

  Workload(ConnectionOptions cluster, History history, long seed) throws SQLException {
    this(cluster, Suite.BASIC, history, seed);
  }

  Workload(ConnectionOptions cluster, Suite suite, History history, long seed) throws SQLException {
    suite.listIncluded().forEach(included -> writeCounts.put(included, new AtomicInteger()));
    this.cluster = cluster;
    this.history = history;
    random = new SplittableRandom(seed);
    SplittableRandom indexRandom = new SplittableRandom(~seed);
    permanentIndexes =
        Stream.generate(() -> drawIndex(Suite.BASIC, indexRandom))
            .limit(PERMANENT_INDEX_COUNT)
            .toList();
    try (Connection connection = cluster.openConnection(0, Duration.ofMinutes(2))) {
      String oldTables =
          Sql.queryText(
              connection,
              "SELECT tablename FROM pg_tables WHERE tablename ~ '^history_(accounts|entries|markers|counters|tokens|registers|batches|rewritten|upserts|stream|migrated|created_\\d+)$'");
      if (!oldTables.isEmpty()) {
        Sql.executeStatement(
            connection,
            "DROP TABLE "
                + oldTables.substring(0, oldTables.length() - 1).replace(';', ',')
                + " CASCADE");
      }
      List<String> statements = new ArrayList<>(WorkloadSql.createSetup());
      permanentIndexes.forEach(index -> statements.addAll(index.formatCreate()));
      if (writeCounts.containsKey(Suite.EXTENDED)) {
        statements.addAll(ExtendedSql.createSetup());
      }
      if (writeCounts.containsKey(Suite.KEYED)) {
        statements.addAll(KeyedSql.createSetup());
        KeyedSql.INDEXES.forEach(index -> statements.addAll(index.formatCreate()));
      }
      if (writeCounts.containsKey(Suite.CONSTRAINED)) {
        statements.addAll(ConstrainedWrite.SETUP);
      }
      for (String sql : statements) {
        Sql.executeStatement(connection, sql);
      }
    }
    long setupTime = System.nanoTime();
    suite.listIncluded().forEach(this::startClients);
    if (writeCounts.containsKey(Suite.EXTENDED)) {
      SplittableRandom clientRandom = random.split();
      clients.add(executor.submit(() -> runViewClient(setupTime, clientRandom)));
    }
  }

  private void startClients(Suite suite) {
    for (int index = 0; index < suite.getWriterCount() + suite.getReaderCount(); index++) {
      int nodeId = index % cluster.getHostCount() + 1;
      boolean isWriter = index < suite.getWriterCount();
      SplittableRandom clientRandom = random.split();
      clients.add(executor.submit(() -> runClient(suite, nodeId, isWriter, clientRandom)));
    }
    for (int index = 0; index < suite.getIndexClientCount(); index++) {
      int nodeId = index % cluster.getHostCount() + 1;
      SplittableRandom clientRandom = random.split();
      clients.add(executor.submit(() -> runIndexClient(suite, nodeId, clientRandom)));
    }
    if (suite == Suite.EXTENDED) {
      SplittableRandom clientRandom = random.split();
      clients.add(executor.submit(() -> runSchemaClient(cluster.getHostCount(), clientRandom)));
    }
  }

  /** Repeatedly adds and drops columns, and rewrites a table. */
  private boolean runSchemaClient(int nodeId, SplittableRandom clientRandom)
      throws InterruptedException {
    List<String> statements = ExtendedSql.listSchemaChanges();
    try (WorkloadClient client =
        new WorkloadClient(cluster, Suite.EXTENDED, nodeId, history, clientRandom)) {
      for (int index = 0; isRunning; index++) {
        if (client.ensureConnected()
            && client.executeAll(
                "ALTER TABLE", List.of(statements.get(index % statements.size())))) {
          history.schemaChangeCount.incrementAndGet();
        }
        Thread.sleep(SCHEMA_CHANGE_INTERVAL);
      }
    }
    return true;
  }

  /** Repeatedly refreshes a materialized view through one node, and reads it through another. */
  private boolean runViewClient(long setupTime, SplittableRandom clientRandom)
      throws InterruptedException {
    try (WorkloadClient refresher =
            new WorkloadClient(cluster, Suite.EXTENDED, 1, history, clientRandom);
        WorkloadClient reader =
            new WorkloadClient(
                cluster, Suite.EXTENDED, cluster.getHostCount(), history, clientRandom)) {
      long refreshStartTime = setupTime;
      while (isRunning) {
        long startTime = System.nanoTime();
        String refresh =
            "REFRESH MATERIALIZED VIEW %s history_traces"
                .formatted(clientRandom.nextBoolean() ? "CONCURRENTLY" : "");
        if (refresher.ensureConnected() && refresher.executeAll("REFRESH", List.of(refresh))) {
          refreshStartTime = startTime;
          history.refreshCount.incrementAndGet();
        }
        if (reader.ensureConnected()) {
          reader.readView(getLastReadId(Suite.EXTENDED), refreshStartTime);
        }
        Thread.sleep(COMPARISON_INTERVAL);
      }
    }
    return true;
  }

  private RandomIndex drawIndex(Suite suite, SplittableRandom indexRandom) {
    return RandomIndex.drawIndex(
        "history_index_" + nextIndexNumber.getAndIncrement(), suite, indexRandom);
  }

  /**
   * Repeatedly builds a random index, compares it with its table several times, drops it, and
   * compares a permanent index.
   */
  private boolean runIndexClient(Suite suite, int nodeId, SplittableRandom clientRandom)
      throws InterruptedException {
    try (WorkloadClient client =
        new WorkloadClient(cluster, suite, nodeId, history, clientRandom)) {
      IndexClient indexes = new IndexClient(client, history);
      while (isRunning) {
        RandomIndex index = drawIndex(suite, clientRandom);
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
        List<RandomIndex> permanent = suite == Suite.KEYED ? KeyedSql.INDEXES : permanentIndexes;
        indexes.compareRows(permanent.get(clientRandom.nextInt(permanent.size())));
      }
    }
    return true;
  }

  private boolean runClient(
      Suite suite, int nodeId, boolean isWriter, SplittableRandom clientRandom)
      throws InterruptedException {
    AtomicInteger writeCount = writeCounts.get(suite);
    try (WorkloadClient client =
        new WorkloadClient(cluster, suite, nodeId, history, clientRandom)) {
      while (isRunning) {
        if (!client.ensureConnected()) {
          Thread.sleep(RECONNECT_DELAY);
        } else if (isWriter) {
          int writeIndex =
              writeCount.getAndUpdate(count -> Math.min(count + 1, WorkloadSql.MAX_WRITE_COUNT));
          if (writeIndex < WorkloadSql.MAX_WRITE_COUNT) {
            client.executeWrite(suite.getFirstWriteId() + writeIndex);
          }
        } else {
          int cycleLength = WriteKind.CYCLE.size();
          int firstIndex =
              clientRandom.nextInt(FULL_READ_PERIOD) == 0
                  ? 0
                  : Math.max(0, writeCount.get() - READ_RADIUS) / cycleLength * cycleLength;
          client.executeRead(suite.getFirstWriteId() + firstIndex, getLastReadId(suite));
        }
        Thread.sleep(clientRandom.nextInt(MAX_PAUSE_MILLISECONDS));
      }
    }
    return true;
  }

  private int getLastReadId(Suite suite) {
    return suite.getFirstWriteId()
        + Math.min(writeCounts.get(suite).get() + READ_RADIUS, WorkloadSql.MAX_WRITE_COUNT - 1);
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
    try (WorkloadClient client =
        new WorkloadClient(cluster, Suite.BASIC, nodeId, history, random)) {
      IndexClient indexes = new IndexClient(client, history);
      List<RandomIndex> comparedIndexes = new ArrayList<>(permanentIndexes);
      List<String> lockProbes = new ArrayList<>(WorkloadSql.createLockProbes());
      if (writeCounts.containsKey(Suite.KEYED)) {
        comparedIndexes.addAll(KeyedSql.INDEXES);
        lockProbes.add("UPDATE history_stream SET revision = revision + 1");
        lockProbes.addAll(List.of("BEGIN", "LOCK TABLE history_migrated", "COMMIT"));
      }
      return client.ensureConnected()
          && comparedIndexes.stream()
              .allMatch(index -> indexes.compareRows(index) && indexes.compareAnswers(index))
          && (nodeId != 1 || client.executeAll("lock probe", lockProbes))
          && writeCounts.keySet().stream().allMatch(suite -> readAllWrites(suite, nodeId));
    }
  }

  private boolean readAllWrites(Suite suite, int nodeId) {
    try (WorkloadClient client = new WorkloadClient(cluster, suite, nodeId, history, random)) {
      return client.ensureConnected()
          && client.executeRead(suite.getFirstWriteId(), getLastReadId(suite));
    }
  }

  @Override
  public void close() {
    isRunning = false;
    executor.close();
  }
}
