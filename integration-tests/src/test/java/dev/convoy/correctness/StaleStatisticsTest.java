package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks estimates and plans for rows that are too few to start an analysis of their table. */
class StaleStatisticsTest {
  private static final int ANALYZED_ROW_COUNT = 400_000;
  private static final int NEW_ROW_COUNT = 30_000;
  private static final String NEW_DAY = "passed_at >= '2026-11-13'";

  /** Longer than the longest cooldown between two refreshes. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(90);

  private SqlClient convoy;

  @BeforeEach
  void analyzeTable() throws SQLException {
    convoy = new SqlClient(TestCluster.getShared().connect(1));
    convoy.execute(
        "CREATE TABLE passes (id bigint PRIMARY KEY, note text, passed_at timestamp NOT NULL, tenant text, gate integer)");
    convoy.execute(
        """
        INSERT INTO passes SELECT n, 'none', timestamp '2026-11-01' + n * interval '1 second', 't' || n %% 500, n %% 997
        FROM generate_series(1, %d) n"""
            .formatted(ANALYZED_ROW_COUNT));
    convoy.execute("ANALYZE passes");
  }

  @AfterEach
  void dropTable() throws SQLException {
    convoy.execute("DROP TABLE passes");
    convoy.close();
  }

  @Test
  void plansABandJoinOnANewDayAsAfterAnAnalysis() throws SQLException {
    String query =
        """
        SELECT count(*) FROM passes a JOIN passes b ON b.passed_at BETWEEN a.passed_at - interval '2 seconds' AND a.passed_at
        WHERE a.%1$s AND b.%1$s"""
            .formatted(NEW_DAY);
    assertThat(findJoins(query))
        .as("before the rows arrive")
        .anyMatch(join -> join.contains("bucket = bucket"));
    insertNewRows("1 second", "'t' || n % 500", "n % 997");
    assertThat(findJoins(query)).anyMatch(join -> join.contains("bucket = bucket"));
    assertThat(convoy.queryValue(query)).isEqualTo("89997");
  }

  @Test
  void estimatesABurstOfANewTenantAndLeavesOlderRowsAlone() throws Exception {
    insertNewRows("1 millisecond", "'new'", "n % 997");

    awaitEstimate("tenant = 'new'", NEW_ROW_COUNT);
    awaitEstimate("tenant = 'new' AND " + NEW_DAY, NEW_ROW_COUNT);
    awaitEstimate(NEW_DAY + " AND passed_at < '2026-11-13 00:01'", NEW_ROW_COUNT);
    awaitEstimate("tenant LIKE '%ew'", NEW_ROW_COUNT);
    awaitEstimate("id > " + ANALYZED_ROW_COUNT, NEW_ROW_COUNT);
    awaitEstimate("tenant = 't7'", 800);
    awaitEstimate("id BETWEEN 1000 AND 1099", 100);
  }

  @Test
  void expectsThePairsOfAKeyThatIsFrequentOnlyOnTheNewDay() throws Exception {
    insertNewRows("1 second", "'t' || n % 500", "7");

    awaitRowCount(
        "SELECT a.id, b.id FROM passes a JOIN passes b USING (gate) WHERE a.%1$s AND b.%1$s"
            .formatted(NEW_DAY),
        1.3 * NEW_ROW_COUNT * NEW_ROW_COUNT);
  }

  /** No statistics can describe rows that are not committed. */
  @Test
  void replansABandJoinOfATenantThatTheStatisticsLack() throws SQLException {
    convoy.execute("BEGIN");
    try {
      insertNewRows("1 second", "'new'", "7");
      String query =
          """
        SELECT count(*) FROM passes a JOIN passes b ON b.passed_at BETWEEN a.passed_at - interval '2 seconds' AND a.passed_at
        WHERE a.tenant = 'new' AND a.gate = 7 AND b.tenant = 'new' AND b.gate = 7""";
      assertThat(convoy.queryRows("EXPLAIN ANALYZE " + query))
          .anyMatch(line -> line.contains("bucket = bucket") || line.contains("RangeGroupJoin"));
    } finally {
      convoy.execute("ROLLBACK");
    }
  }

  @Test
  void refreshesAfterColumnsAreDroppedAndAdded() throws Exception {
    insertNewRows("1 second", "'new'", "7");
    convoy.execute("ALTER TABLE passes DROP COLUMN note");
    awaitEstimate("tenant = 'new' AND gate = 7", NEW_ROW_COUNT);

    convoy.execute("ALTER TABLE passes ADD COLUMN lane integer");
    convoy.execute("UPDATE passes SET lane = 3 WHERE id > " + (ANALYZED_ROW_COUNT + 27_000));
    awaitEstimate("lane IS NULL", ANALYZED_ROW_COUNT);
  }

  private void insertNewRows(String step, String tenant, String gate) throws SQLException {
    convoy.execute(
        "INSERT INTO passes SELECT %d + n, 'none', timestamp '2026-11-13' + n * interval '%s', %s, %s FROM generate_series(1, %d) n"
            .formatted(ANALYZED_ROW_COUNT, step, tenant, gate, NEW_ROW_COUNT));
  }

  private List<String> findJoins(String query) throws SQLException {
    List<String> joins =
        convoy.queryRows("EXPLAIN " + query).stream()
            .filter(line -> line.contains("Join"))
            .toList();
    assertThat(joins).isNotEmpty();
    return joins;
  }

  private void awaitEstimate(String predicate, double expectedRowCount) throws Exception {
    awaitRowCount("SELECT id FROM passes WHERE " + predicate, expectedRowCount);
  }

  /** Waits until the estimate for {@code query} is within a factor of two. */
  private void awaitRowCount(String query, double expectedRowCount) throws Exception {
    Instant deadline = Instant.now().plus(REFRESH_TIMEOUT);
    while (true) {
      String root = convoy.queryRows("EXPLAIN " + query).getFirst();
      double rowCount = Double.parseDouble(root.replaceFirst(".*\\(rows=(\\d+).*", "$1"));
      if (rowCount >= expectedRowCount / 2 && rowCount <= expectedRowCount * 2) {
        return;
      }
      assertThat(Instant.now())
          .as("%s is estimated at %.0f rows, not %.0f", query, rowCount, expectedRowCount)
          .isBefore(deadline);
      Thread.sleep(100);
    }
  }
}
