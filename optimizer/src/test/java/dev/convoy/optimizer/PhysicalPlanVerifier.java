package dev.convoy.optimizer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.PlanPrinter;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the invariants on which the executor relies. */
final class PhysicalPlanVerifier {
  private final Map<Integer, Set<Placement>> spoolPlacements = new HashMap<>();
  private final Map<Integer, With> spools = new HashMap<>();
  private final List<SpoolScan> readers = new ArrayList<>();
  private final Set<Integer> exchangeIds = new HashSet<>();

  private PhysicalPlanVerifier() {}

  static void verifyPlan(PhysicalPlan plan) {
    PhysicalPlanVerifier verifier = new PhysicalPlanVerifier();
    verifier.verifyNode(plan.root(), new Placement.Coordinator(), Set.of());
    assertThat(verifier.spoolPlacements.values()).allMatch(placements -> placements.size() == 1);
    for (SpoolScan reader : verifier.readers) {
      assertThat(
              requireNonNull(verifier.spools.get(reader.spoolId())).producer().getOutputColumns())
          .containsAll(reader.producerColumns());
    }
  }

  private void verifyNode(PlanNode node, Placement placement, Set<Integer> publishedFilterIds) {
    List<Column> available =
        node.getInputs().stream().flatMap(input -> input.getOutputColumns().stream()).toList();
    assertThat(available)
        .as("columns below %s", PlanPrinter.describe(node))
        .containsAll(NodeExpressions.getReadColumns(node));
    assertThat(node.getClass()).isNotIn(Join.class, Apply.class, Choice.class);
    Set<Integer> filterIds = new HashSet<>(publishedFilterIds);
    switch (node) {
      case Scan scan -> {
        assertThat(placement)
            .isInstanceOfAny(
                switch (scan.table().distribution()) {
                  case SHARDED -> new Class<?>[] {Placement.AllWorkers.class};
                  case REPLICATED ->
                      new Class<?>[] {Placement.AllWorkers.class, Placement.SomeWorkers.class};
                  case VIRTUAL -> new Class<?>[] {Placement.Coordinator.class};
                });
        assertThat(scan.runtimeFilters())
            .allMatch(
                filter ->
                    filterIds.contains(filter.filterId())
                        && scan.getOutputColumns().contains(filter.column()));
      }
      case HashJoin join -> {
        assertThat(join.kind().getOutputColumns(join.left(), join.right(), join.mark()))
            .containsAll(join.columns());
        join.runtimeFilters().forEach(filter -> filterIds.add(filter.filterId()));
      }
      case With with ->
          assertThat(spools.put(with.spoolId(), with) == null)
              .as("spool %d has one definition", with.spoolId())
              .isTrue();
      case SpoolScan reader -> {
        readers.add(reader);
        spoolPlacements.computeIfAbsent(reader.spoolId(), _ -> new HashSet<>()).add(placement);
      }
      case Exchange exchange -> {
        assertThat(exchangeIds.add(exchange.exchangeId())).isTrue();
        filterIds.clear();
      }
      default -> {}
    }
    node.getInputs()
        .forEach(
            input ->
                verifyNode(
                    input,
                    node instanceof Exchange exchange ? exchange.source() : placement,
                    filterIds));
  }
}
