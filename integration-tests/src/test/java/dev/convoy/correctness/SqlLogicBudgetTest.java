package dev.convoy.correctness;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the recorded cases under every strategy with the least search effort, and with the least
 * memory.
 */
final class SqlLogicBudgetTest {
  static Stream<Arguments> listRuns() {
    return SqlLogicFiles.listFileRuns(
        variant -> variant.hasMinimalBudget() || variant.forcesSpilling());
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void returnsRecordedResults(String name, PlanVariant variant) throws SQLException {
    SqlLogicFiles.runFile(name, TestCluster.getShared(), variant);
  }
}
