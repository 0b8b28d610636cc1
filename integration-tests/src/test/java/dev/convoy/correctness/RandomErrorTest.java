package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Checks which errors generated queries raise. PostgreSQL evaluates each query with several values
 * in place of a {@link FailingOperation} that fails, and an answer must equal all of those results.
 * The system properties {@code random.firstSeed} and {@code random.queryCount} set the size of the
 * run.
 */
final class RandomErrorTest {
  private static final int QUERIES_PER_DATA_SET = 100;
  private static final List<String> REPLACEMENTS = List.of("NULL", "-99", "2", "3", "99");

  @Test
  void answersIfNoFailedValueIsRead() throws Exception {
    assertThat(compareQueries(false)).as("queries that fail").isEmpty();
  }

  @Test
  void failsIfTheResultDependsOnAFailedValue() throws Exception {
    assertThat(compareQueries(true)).as("queries that fail").isNotEmpty();
  }

  /** Returns the queries that raise the error of a {@link FailingOperation}. */
  private static List<String> compareQueries(boolean readsFailedValues) throws Exception {
    long firstSeed = Long.getLong("random.firstSeed", 0);
    long endSeed = firstSeed + Long.getLong("random.queryCount", 200);
    List<String> failedQueries = new ArrayList<>();
    List<String> mismatches = new ArrayList<>();
    try (Connection reference = ReferenceServer.getShared().connect();
        Connection convoy = TestCluster.getShared().connect(1)) {
      for (long seed = firstSeed; seed < endSeed; seed++) {
        if (seed == firstSeed || seed % QUERIES_PER_DATA_SET == 0) {
          String script =
              new FailingQueryGenerator(seed / QUERIES_PER_DATA_SET, true).createScript();
          new SqlClient(reference).execute(script);
          new SqlClient(convoy).execute(script);
        }
        String query = new FailingQueryGenerator(seed, readsFailedValues).createQuery();
        String strategy = PlanVariant.STRATEGIES.get((int) (seed % 4));
        PlanVariant variant = new PlanVariant(strategy, false, false, false, seed % 3 * seed);
        new SqlClient(convoy).execute(variant.toSql());
        String sql = FailingOperation.fillPlaceholders(query, seed, FailingOperation::sql);
        QueryOutcome actual = QueryOutcome.execute(convoy, sql).sortRows();
        String description = "seed %d, %s: %s".formatted(seed, strategy, sql);
        if (FailingOperation.isRaisedState(actual.getSqlState())) {
          failedQueries.add(description + "\n");
          continue;
        }
        for (String replacement : REPLACEMENTS) {
          String referenceSql =
              FailingOperation.fillPlaceholders(
                  query, seed, operation -> operation.replaceFailure(replacement));
          QueryOutcome expected = QueryOutcome.execute(reference, referenceSql).sortRows();
          if (expected.error() != null || !actual.isEquivalent(expected)) {
            mismatches.add(description + "\n" + actual.describeDifference(expected));
            break;
          }
        }
      }
    }
    assertThat(String.join("\n", mismatches)).isEmpty();
    return failedQueries;
  }
}
