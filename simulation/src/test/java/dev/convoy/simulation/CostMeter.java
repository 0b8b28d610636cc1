package dev.convoy.simulation;

import dev.convoy.cluster.ClusterConfig;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The main class of a {@link SimulationJvm} that prints what each form of transaction costs. All
 * delays but the network's are zero, so the duration is a count of sequential round trips. Its
 * messages are the requests and one-way messages between nodes.
 */
public final class CostMeter {
  /** A node's own short timers add little to this one-way delay. */
  private static final Duration LONG_DELAY = Duration.ofMillis(20);

  /** With this one, few heartbeats fall within a transaction. */
  private static final Duration SHORT_DELAY = Duration.ofMillis(1);

  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

  /** No multiple of a timer's period, so that the repetitions meet different phases. */
  private static final Duration IDLE_TIME = Duration.ofMillis(1130);

  /** The messages of this many one-way delays after the client's reply still count. */
  private static final int TRAILING_DELAY_COUNT = 6;

  private static final int REPETITION_COUNT = 5;
  private static final int BATCH_SIZE = 100;
  private static final int FIRST_DELETED_ID = 500;
  private static final int DATA_NODE_COUNT = 6;
  private static final int SHARD_COUNT = 6;

  /** Without a role, so that each of its requests is a message. */
  private static final int GATEWAY_ID = DATA_NODE_COUNT + 1;

  private static final String UPSERT =
      "INSERT INTO t VALUES %s ON CONFLICT (id) DO UPDATE SET amount = %s";

  private final World world = new World(1);
  private Connection connection;
  private int lastDeletedId = FIRST_DELETED_ID;

  private interface Transaction {
    void run() throws SQLException;
  }

  private record Cost(double roundTripCount, Map<String, Integer> messageCounts) {
    Cost selectLeast(Cost other) {
      Map<String, Integer> counts = new TreeMap<>(messageCounts);
      counts.replaceAll(
          (name, count) -> Math.min(count, other.messageCounts.getOrDefault(name, 0)));
      counts.values().removeIf(count -> count == 0);
      return new Cost(Math.min(roundTripCount, other.roundTripCount), counts);
    }

    int countMessages() {
      return messageCounts.values().stream().mapToInt(Integer::intValue).sum();
    }
  }

  private CostMeter() {}

  public static void main(String[] arguments) throws IOException {
    CostMeter meter = new CostMeter();
    Throwable failure = meter.world.run(meter::measureForms);
    if (failure != null) {
      throw new AssertionError("the measurement has failed", failure);
    }
  }

  private void measureForms() throws InterruptedException, SQLException {
    Nodes nodes =
        world.startNodes(
            new Nodes.Layout(
                DATA_NODE_COUNT,
                1,
                SHARD_COUNT,
                3,
                ClusterConfig.DEFAULT_MAX_LOG_BYTES,
                ClusterConfig.DEFAULT_REPLACEMENT_DELAY),
            () -> 0);
    Thread.sleep(SETTLING_TIME);
    connection = nodes.connect(GATEWAY_ID);
    execute(
        "CREATE TABLE t (id bigint PRIMARY KEY, amount bigint NOT NULL)",
        "CREATE INDEX ON t (amount) INCLUDE (id)",
        "CREATE TABLE events (id bigint)",
        "INSERT INTO t SELECT i, i FROM generate_series(1, 1000) i",
        "ANALYZE");
    Thread.sleep(SETTLING_TIME);
    for (Map.Entry<String, Transaction> form : listForms().entrySet()) {
      double roundTripCount = measureLeastCost(form.getValue(), LONG_DELAY).roundTripCount();
      Cost cost = measureLeastCost(form.getValue(), SHORT_DELAY);
      System.out.printf(
          "%s: %.0f round trips, %d messages %s%n",
          form.getKey(), roundTripCount, cost.countMessages(), cost.messageCounts());
    }
  }

  /** Heartbeats and other background work only add to the cost of some repetitions. */
  private Cost measureLeastCost(Transaction transaction, Duration delay)
      throws InterruptedException, SQLException {
    world.getNetwork().setDelay(delay::toNanos);
    Cost least = measureCost(transaction, delay);
    for (int count = 1; count < REPETITION_COUNT; count++) {
      least = least.selectLeast(measureCost(transaction, delay));
    }
    return least;
  }

  private Map<String, Transaction> listForms() {
    String rows =
        IntStream.rangeClosed(1, BATCH_SIZE)
            .mapToObj(id -> "(" + id + ", " + id + ")")
            .collect(Collectors.joining(", "));
    String merge =
        ("MERGE INTO t USING (VALUES %s) s (id, amount) ON t.id = s.id WHEN MATCHED THEN UPDATE SET"
                + " amount = s.amount WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.amount)")
            .formatted(rows);
    String increment = "UPDATE t SET amount = amount + 1 WHERE id ";
    Map<String, Transaction> forms = new LinkedHashMap<>();
    forms.put("read by key", () -> execute("SELECT * FROM t WHERE id = 1"));
    forms.put("insert without a key", () -> execute("INSERT INTO events VALUES (1)"));
    forms.put("update by key", () -> execute(increment + "= 1"));
    forms.put("five updates", () -> executeFiveTimes("BEGIN", increment + "= "));
    forms.put(
        "five updates in one snapshot",
        () -> executeFiveTimes("BEGIN ISOLATION LEVEL REPEATABLE READ", increment + "= "));
    forms.put("upsert", () -> execute(UPSERT.formatted(rows, "excluded.amount")));
    forms.put("adding upsert", () -> execute(UPSERT.formatted(rows, "t.amount + excluded.amount")));
    forms.put(
        "upsert in a block",
        () -> execute("BEGIN", UPSERT.formatted(rows, "excluded.amount"), "COMMIT"));
    forms.put("upsert batch", () -> executeBatch(UPSERT.formatted("(?, 1)", "excluded.amount")));
    forms.put("update batch", () -> executeBatch(increment + "= ?"));

    forms.put("merge", () -> execute(merge));
    forms.put("update of a range", () -> execute(increment + "<= " + BATCH_SIZE));
    forms.put("mixed batch", this::executeMixedBatch);
    return forms;
  }

  private Cost measureCost(Transaction transaction, Duration delay)
      throws InterruptedException, SQLException {
    Thread.sleep(IDLE_TIME);
    var _ = world.getNetwork().getFrames().takeCounts();
    long startNanos = System.nanoTime();
    transaction.run();
    double roundTripCount = (System.nanoTime() - startNanos) / (2.0 * delay.toNanos());
    Thread.sleep(delay.multipliedBy(TRAILING_DELAY_COUNT));
    return new Cost(roundTripCount, world.getNetwork().getFrames().takeCounts());
  }

  private void execute(String... statements) throws SQLException {
    for (String sql : statements) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
    }
  }

  private void executeFiveTimes(String beginSql, String sqlBeforeId) throws SQLException {
    execute(beginSql);
    for (int id = 1; id <= 5; id++) {
      execute(sqlBeforeId + id);
    }
    execute("COMMIT");
  }

  private void executeBatch(String sql) throws SQLException {
    execute("BEGIN");
    executeBatch(sql, 1, BATCH_SIZE);
    execute("COMMIT");
  }

  /**
   * The batch of the live load. The driver splits its first upsert in two. The first run creates
   * the second table, whose compactions would add messages to the other forms.
   */
  private void executeMixedBatch() throws SQLException {
    String upsert = UPSERT.formatted("(?, " + lastDeletedId + ")", "excluded.amount");
    if (lastDeletedId == FIRST_DELETED_ID) {
      execute("CREATE TABLE u (LIKE t INCLUDING ALL)", "INSERT INTO u TABLE t");
    }
    execute("BEGIN");
    executeBatch(upsert, 1, 380);
    executeBatch("DELETE FROM t WHERE id = ?", lastDeletedId + 1, 20);
    executeBatch(upsert.replace("INTO t", "INTO u"), 1, 95);
    executeBatch("DELETE FROM u WHERE id = ?", lastDeletedId + 1, 5);
    execute("COMMIT");
    lastDeletedId += 20;
  }

  private void executeBatch(String sql, int firstId, int rowCount) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int id = firstId; id < firstId + rowCount; id++) {
        statement.setLong(1, id);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }
}
