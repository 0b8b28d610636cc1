package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** The input of {@code exchange}, and the workers that consume its rows. */
public record Fragment(Exchange exchange, Placement target) {
  /** Returns all fragments below the root fragment, consumers first. */
  public static List<Fragment> collectFragments(PlanNode root) {
    List<Fragment> fragments = new ArrayList<>();
    collect(root, new Placement.Coordinator(), fragments);
    return fragments;
  }

  private static void collect(PlanNode node, Placement placement, List<Fragment> fragments) {
    if (node instanceof Exchange exchange) {
      fragments.add(new Fragment(exchange, placement));
      collect(exchange.input(), exchange.source(), fragments);
    } else {
      node.getInputs().forEach(input -> collect(input, placement, fragments));
    }
  }

  public int getStreamCount(WorkerLayout layout) {
    return layout.getWorkerIndexes(exchange.source()).length * layout.getNodeIds(target).length;
  }
}
