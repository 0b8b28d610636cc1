package dev.convoy.distributed.worker;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.operator.Spool;
import dev.convoy.execution.recursion.RecursiveUnionOperator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.WorkTables;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a recursive union. The operators that depend on the work table are created again
 * for each iteration. Their other inputs are invariant: they run once, into a spool.
 */
final class Recursion implements BatchSource {
  private final RecursiveUnion union;
  private final WorkerState enclosing;
  private final Map<Integer, With> spoolDefinitions;
  private final OperatorContext context;
  private final WorkTables workTables = new WorkTables(this::getProducer);
  private final IdentityHashMap<PlanNode, Spool> invariantSpools = new IdentityHashMap<>();
  private final BatchSource rows;

  Recursion(
      RecursiveUnion union,
      WorkerState enclosing,
      Map<Integer, With> spoolDefinitions,
      OperatorContext context) {
    this.union = union;
    this.enclosing = enclosing;
    this.spoolDefinitions = spoolDefinitions;
    this.context = context;
    rows =
        RecursiveUnionOperator.create(
            union,
            enclosing.createOperator(union.initial(), context),
            workTable -> new Iteration(workTable).openStep(),
            context);
  }

  @Override
  public @Nullable Batch readBatch() {
    return rows.readBatch();
  }

  @Override
  public void close() {
    rows.close();
    invariantSpools.values().forEach(Spool::close);
    enclosing.discardExchanges(union);
  }

  private PlanNode getProducer(int spoolId) {
    return requireNonNull(spoolDefinitions.get(spoolId)).producer();
  }

  /**
   * Returns the rows of {@code plan}, which the first read evaluates in {@code worker} and adds to
   * {@code spools}.
   */
  private BatchSource readSpooled(
      PlanNode plan, WorkerState worker, IdentityHashMap<PlanNode, Spool> spools) {
    return Concatenation.defer(
        () -> {
          Spool spool = spools.get(plan);
          if (spool == null) {
            spool = worker.fillSpool(plan, context);
            spools.put(plan, spool);
          }
          return spool.openReader();
        },
        () -> {});
  }

  /** One evaluation of the step. */
  final class Iteration {
    private final Spool workTable;
    private final WorkerState worker = enclosing.enterIteration(this);
    private final IdentityHashMap<PlanNode, Spool> spools = new IdentityHashMap<>();

    private Iteration(Spool workTable) {
      this.workTable = workTable;
    }

    private BatchSource openStep() {
      return Concatenation.defer(
          () -> worker.createOperator(union.step(), context),
          () -> spools.values().forEach(Spool::close));
    }

    /** Returns the stored rows of {@code plan}, or null if it needs a new operator. */
    @Nullable BatchSource findStoredRows(PlanNode plan) {
      if (!workTables.getFreeIds(plan).contains(union.workTableId())) {
        return readSpooled(plan, enclosing, invariantSpools);
      }
      if (plan instanceof SpoolScan scan) {
        PlanNode producer = getProducer(scan.spoolId());
        return MapOperator.selectColumns(
            readSpooled(producer, worker, spools),
            producer.getOutputColumns(),
            scan.producerColumns());
      }
      return plan instanceof WorkTableScan ? workTable.openReader() : null;
    }
  }
}
