package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends equal changes to Convoy and PostgreSQL, and compares aggregations at the latest snapshot,
 * at retained ones and inside the writing transaction, with each {@link Mechanism} on and off.
 */
final class RandomSnapshotTest {
  private static final int ROUND_COUNT = Integer.getInteger("random.roundCount", 40);
  private static final int QUERIES_PER_ROUND = 4;
  private static final int ROUNDS_PER_QUERY_SET = 5;
  private static final Pattern SCANNED_ROW_COUNT =
      Pattern.compile("Scan snapshot_sales.*actual rows=(\\d+)");

  private enum Mechanism {
    SUMMARIES,
    CACHE,
    INDEXES,
    PLAN_REUSE
  }

  /** Two connections that get the same statements, and so have equal snapshots. */
  private record Session(SqlClient convoy, SqlClient reference) implements AutoCloseable {
    static Session open(TestCluster cluster, int nodeId) throws IOException, SQLException {
      return new Session(
          new SqlClient(cluster.connect(nodeId)),
          new SqlClient(ReferenceServer.getShared().connect()));
    }

    void execute(String sql) throws SQLException {
      assertThat(convoy.execute(sql)).as(sql).isEqualTo(reference.execute(sql));
    }

    void renewSnapshot() throws SQLException {
      execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM snapshot_stores");
    }

    @Override
    public void close() throws SQLException {
      convoy.close();
      reference.close();
    }
  }

  private Random random;
  private int unusedTaskBudget = 1_000_000;
  private int cachedSubplanCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("random.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.historyCount", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void matchesReferenceAtEverySnapshot(long seed) throws Exception {
    random = new Random(seed);
    try (TestCluster cluster = new TestCluster(2, 2);
        Session writer = Session.open(cluster, 1);
        Session firstReader = Session.open(cluster, 1);
        Session laterReader = Session.open(cluster, 2)) {
      loadTables(writer);
      List<File> loadedSegments = listSegmentFiles(cluster);
      firstReader.renewSnapshot();
      runRounds(writer, firstReader, laterReader);
      assertThat(loadedSegments)
          .as("compaction has replaced a segment")
          .anyMatch(file -> !file.exists());
      assertThat(cachedSubplanCount).isPositive();
      for (String metric :
          List.of("convoy_cached_aggregates_total", "convoy_corrected_aggregates_total")) {
        assertThat(cluster.readMetric(1, metric) + cluster.readMetric(2, metric))
            .as(metric)
            .isPositive();
      }
      assertMechanismsApply(writer.convoy());
      assertPlanReuseApplies(writer);
    }
  }

  private static void loadTables(Session session) throws SQLException {
    session.reference().execute("DROP TABLE IF EXISTS snapshot_sales, snapshot_stores");
    session.reference().execute(SalesGenerator.CREATE_SALES);
    session.convoy().execute(SalesGenerator.CREATE_SALES + " WITH (sort_key = 'sold_on')");
    session.convoy().execute(SalesGenerator.CREATE_INDEX);
    session.execute(SalesGenerator.CREATE_STORES);
    for (int dayIndex = 0; dayIndex < SalesGenerator.DAY_COUNT; dayIndex++) {
      session.execute(SalesGenerator.createLoad(dayIndex));
    }
    session.reference().execute(SalesGenerator.CREATE_INDEX);
    session.execute("ANALYZE snapshot_sales, snapshot_stores");
  }

  private static List<File> listSegmentFiles(TestCluster cluster) {
    return List.of(
        cluster
            .getDataDirectory(1)
            .resolve("replicas/shard-0/work")
            .toFile()
            .listFiles((_, name) -> name.endsWith(".segment")));
  }

  private void runRounds(Session writer, Session firstReader, Session laterReader)
      throws SQLException {
    SalesGenerator generator = new SalesGenerator(random);
    List<String> templates = new ArrayList<>(SalesGenerator.QUERIES);
    Collections.shuffle(templates, random);
    List<String> queries = List.of();
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (round % ROUNDS_PER_QUERY_SET == 0) {
        Collections.rotate(templates, QUERIES_PER_ROUND);
        queries =
            templates.stream().limit(QUERIES_PER_ROUND).map(generator::drawParameters).toList();
      }
      // In the second half, compaction can drop the deleted rows.
      if (round >= ROUND_COUNT / 2 && round % 2 == 0) {
        firstReader.renewSnapshot();
      }
      if (random.nextInt(3) == 0) {
        laterReader.renewSnapshot();
      }
      writer.execute("BEGIN");
      for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
        writer.execute(generator.drawChange());
      }
      compareAnswers(writer, queries.get(round % QUERIES_PER_ROUND));
      writer.execute(random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
      for (String sql : queries) {
        compareAnswers(writer, sql);
        if (random.nextBoolean()) {
          compareAnswers(random.nextBoolean() ? firstReader : laterReader, sql);
        }
      }
    }
  }

  private void compareAnswers(Session session, String sql) throws SQLException {
    QueryOutcome expected = QueryOutcome.execute(session.reference().connection(), sql).sortRows();
    assertThat((Throwable) expected.error()).as(sql).isNull();
    EnumSet<Mechanism> all = EnumSet.allOf(Mechanism.class);
    EnumSet<Mechanism> subset = EnumSet.copyOf(all);
    subset.removeIf(_ -> random.nextBoolean());
    // The cache records a result at its second execution, and reads it at the third.
    for (Set<Mechanism> enabled : List.of(subset, EnumSet.complementOf(subset), all, all, all)) {
      enableMechanisms(session.convoy(), enabled);
      QueryOutcome actual = QueryOutcome.execute(session.convoy().connection(), sql).sortRows();
      assertThat(actual.isEquivalent(expected))
          .as(() -> sql + "\nwith " + enabled + "\n" + actual.describeDifference(expected))
          .isTrue();
      cachedSubplanCount += readCounter(session.convoy(), "cached_subplan_count");
    }
  }

  /** A plan is reused only under equal settings, so a new task budget prevents that. */
  private void enableMechanisms(SqlClient client, Set<Mechanism> enabled) throws SQLException {
    client.execute(
        "SET convoy.enable_summaries = %b; SET convoy.enable_cache = %b; SET convoy.enable_indexes = %b; SET convoy.memo_task_budget = %s"
            .formatted(
                enabled.contains(Mechanism.SUMMARIES),
                enabled.contains(Mechanism.CACHE),
                enabled.contains(Mechanism.INDEXES),
                enabled.contains(Mechanism.PLAN_REUSE) ? "DEFAULT" : "" + unusedTaskBudget++));
  }

  /** Asserts that each switch changes how the changed table is read. */
  private void assertMechanismsApply(SqlClient client) throws SQLException {
    String sql = "SELECT store, sum(price) FROM snapshot_sales GROUP BY store";
    long rowCount = countScannedRows(client, sql, Set.of());
    assertThat(countScannedRows(client, sql, Set.of(Mechanism.INDEXES))).isEqualTo(rowCount);
    assertThat(client.queryRows("EXPLAIN " + sql).toString()).contains("snapshot_sales_by_store");
    assertThat(countScannedRows(client, sql, Set.of(Mechanism.INDEXES, Mechanism.SUMMARIES)))
        .isLessThan(rowCount / 4);
  }

  /**
   * A reuse needs equal statistics and similar estimates: one snapshot, and values that no row has.
   */
  private void assertPlanReuseApplies(Session session) throws SQLException {
    session.renewSnapshot();
    int fullTaskCount = countMemoTasks(session.convoy(), -1, Set.of(Mechanism.PLAN_REUSE));
    assertThat(countMemoTasks(session.convoy(), -2, Set.of(Mechanism.PLAN_REUSE)))
        .isLessThan(fullTaskCount);
    assertThat(countMemoTasks(session.convoy(), -1, Set.of())).isEqualTo(fullTaskCount);
  }

  private int countMemoTasks(SqlClient client, int excludedUnits, Set<Mechanism> enabled)
      throws SQLException {
    enableMechanisms(client, enabled);
    client.execute(
        "SELECT count(*) FROM snapshot_sales s WHERE units <> %d AND price > (SELECT avg(price) FROM snapshot_sales p WHERE p.store = s.store)"
            .formatted(excludedUnits));
    return readCounter(client, "memo_task_count");
  }

  private long countScannedRows(SqlClient client, String sql, Set<Mechanism> enabled)
      throws SQLException {
    enableMechanisms(client, enabled);
    String plan = String.join("\n", client.queryRows("EXPLAIN ANALYZE " + sql));
    assertThat(plan).containsPattern(SCANNED_ROW_COUNT);
    return SCANNED_ROW_COUNT
        .matcher(plan)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  private static int readCounter(SqlClient client, String column) throws SQLException {
    return Integer.parseInt(client.queryValue("SELECT " + column + " FROM convoy.last_query"));
  }
}
