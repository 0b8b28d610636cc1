package dev.convoy.server.statement;

import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * A query for another node to plan. It carries everything on which the answer depends, so that node
 * contributes only statistics.
 *
 * @param firstFreeId above all column and spool ids of {@code boundPlan}
 * @param tables the table of each scan
 * @param indexes their indexes in the query's snapshot
 */
record PlanRequest(
    PlanNode boundPlan,
    int firstFreeId,
    PlanCache.Environment environment,
    EvaluationContext evaluation,
    List<TableDescriptor> tables,
    List<IndexDescriptor> indexes) {
  private static final int MAX_NODE_COUNT = 200;

  /** Returns nothing for a query with one scan, which is planned quickly, or a very large one. */
  static Optional<PlanRequest> tryCreate(
      PlanNode boundPlan,
      IdAllocator ids,
      Catalog catalog,
      PlanCache.Environment environment,
      EvaluationContext evaluation) {
    List<TableDescriptor> tables = new ArrayList<>();
    Deque<PlanNode> pending = new ArrayDeque<>(List.of(boundPlan));
    for (int nodeCount = 0; !pending.isEmpty(); nodeCount++) {
      if (nodeCount == MAX_NODE_COUNT) {
        return Optional.empty();
      }
      PlanNode node = pending.remove();
      if (node instanceof Scan scan) {
        tables.add(scan.table());
      }
      pending.addAll(node.getInputs());
    }
    if (tables.size() < 2) {
      return Optional.empty();
    }
    List<IndexDescriptor> indexes =
        tables.stream()
            .map(TableDescriptor::tableId)
            .distinct()
            .flatMap(tableId -> catalog.getIndexes(tableId).stream())
            .toList();
    return Optional.of(
        new PlanRequest(boundPlan, ids.getNextId(), environment, evaluation, tables, indexes));
  }

  /** Returns false for system tables, and for tables that the query's transaction has changed. */
  boolean hasTablesIn(Catalog catalog) {
    return tables.stream()
        .allMatch(
            table -> catalog.findTable(table.schema(), table.name()).equals(Optional.of(table)));
  }

  /** Returns the plan under the statistics of {@code statisticsCatalog}. */
  PlanCache.Entry findPlan(Catalog statisticsCatalog, PlanCache cache) {
    Catalog catalog = new RequestCatalog(statisticsCatalog, indexes);
    return cache.getPlan(
        boundPlan,
        catalog,
        environment,
        () ->
            PlanCache.Entry.search(
                new Optimizer(
                    boundPlan,
                    new IdAllocator(firstFreeId),
                    catalog,
                    environment.settings(),
                    evaluation),
                environment));
  }

  private record RequestCatalog(Catalog catalog, List<IndexDescriptor> indexes)
      implements ForwardingCatalog {
    @Override
    public List<IndexDescriptor> getIndexes(long tableId) {
      return indexes.stream().filter(index -> index.tableId() == tableId).toList();
    }
  }
}
