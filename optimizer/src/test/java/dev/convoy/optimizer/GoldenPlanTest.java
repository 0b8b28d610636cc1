package dev.convoy.optimizer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.plan.node.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the plans of the freight templates with the files in {@code src/test/plans}. {@code
 * -Dgolden.update} rewrites the files, so that a change of plan is reviewed as a diff.
 */
class GoldenPlanTest {
  private static final Path DIRECTORY = Path.of("src/test/plans");

  @Test
  void plansFreightTemplatesForOneNode() throws IOException {
    checkPlans("freight_1_node.txt", createForOneNode());
  }

  @Test
  void plansFreightTemplatesFor64Nodes() throws IOException {
    checkPlans("freight_64_nodes.txt", TestPlanner.createForCluster());
  }

  @Test
  void plansFreightTemplatesWithAnIndex() throws IOException {
    checkPlans("freight_64_nodes_indexed.txt", TestPlanner.createWithLaneIndex());
  }

  /** The statistics end with 2026-12-31. */
  @ParameterizedTest
  @ValueSource(strings = {"2026-12-31", "2027-01-01", "2027-01-02", "2027-01-05"})
  void keepsThePlansOnDaysAfterTheStatistics(String day) throws IOException {
    Map<String, String> queries = FreightTemplates.readQueries(day);
    SoftAssertions assertions = new SoftAssertions();
    for (TestPlanner planner :
        List.of(
            createForOneNode(),
            TestPlanner.createForCluster(),
            TestPlanner.createWithLaneIndex())) {
      FreightTemplates.readQueries()
          .forEach(
              (name, sql) ->
                  assertions
                      .assertThat(listOperators(planner, requireNonNull(queries.get(name))))
                      .as("%s on %d nodes", name, planner.settings().nodeCount())
                      .isEqualTo(listOperators(planner, sql)));
    }
    assertions.assertAll();
  }

  private static List<String> listOperators(TestPlanner planner, String sql) {
    return TestPlanner.listNodes(planner.planQuery(sql)).stream()
        .map(node -> node instanceof Exchange exchange ? exchange.routing() : node)
        .map(operator -> operator.getClass().getSimpleName())
        .toList();
  }

  private static TestPlanner createForOneNode() {
    return new TestPlanner(
        new StatisticsCatalog(1_000_000),
        new OptimizerSettings(
            SubqueryStrategy.AUTO, 8, 8, 1, OptimizerSettings.DEFAULT_TASK_BUDGET));
  }

  private static void checkPlans(String fileName, TestPlanner planner) throws IOException {
    List<String> lines = new ArrayList<>();
    FreightTemplates.readQueries()
        .forEach(
            (name, sql) -> {
              OptimizedPlan plan = planner.planQuery(sql);
              lines.add("== %s: %d streams".formatted(name, planner.countStreams(plan)));
              // Estimates are omitted, so that only a change of plan changes the file.
              PlanExplainer.explainPlan(plan, false, List.of()).stream()
                  .filter(line -> !line.startsWith("Estimated cost"))
                  .forEach(line -> lines.add(line.replaceFirst(" +\\(rows=.*", "")));
            });
    Path file = DIRECTORY.resolve(fileName);
    if (Boolean.getBoolean("golden.update")) {
      Files.write(file, lines);
    }
    assertThat(file)
        .as("if the new plans are intended, run this test with -Dgolden.update")
        .hasContent(String.join("\n", lines));
  }
}
