package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.explain.PlanExplainer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Compares the plans of the freight templates with the files in {@code src/test/plans}. {@code
 * -Dgolden.update} rewrites the files, so that a change of plan is reviewed as a diff.
 */
class GoldenPlanTest {
  private static final Path DIRECTORY = Path.of("src/test/plans");

  @Test
  void plansFreightTemplatesForOneNode() throws IOException {
    checkPlans(
        "freight_1_node.txt",
        new TestPlanner(
            new StatisticsCatalog(1_000_000),
            new OptimizerSettings(
                SubqueryStrategy.AUTO, 8, 8, 1, OptimizerSettings.DEFAULT_TASK_BUDGET)));
  }

  @Test
  void plansFreightTemplatesFor64Nodes() throws IOException {
    checkPlans("freight_64_nodes.txt", TestPlanner.createForCluster());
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
