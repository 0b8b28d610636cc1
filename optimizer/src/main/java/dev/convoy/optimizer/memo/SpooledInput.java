package dev.convoy.optimizer.memo;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A spool through which a rule reads one input twice: under its own columns, and under copies of
 * them.
 */
final class SpooledInput {
  private final PlanNode producer;
  private final int spoolId;
  private final List<Column> columns;
  private final Map<Column, Column> copies = new LinkedHashMap<>();

  SpooledInput(PlanNode producer, Memo memo) {
    IdAllocator ids = memo.context.ids();
    this.producer = producer;
    spoolId = ids.allocateId();
    columns = List.copyOf(memo.getEstimate(producer).columns().keySet());
    columns.forEach(column -> copies.put(column, ids.createColumn(column.name(), column.type())));
  }

  int getSpoolId() {
    return spoolId;
  }

  Column getCopy(Column column) {
    return copies.getOrDefault(column, column);
  }

  PlanNode readOriginal() {
    return new SpoolScan(spoolId, columns, columns);
  }

  PlanNode readCopy() {
    return new SpoolScan(spoolId, List.copyOf(copies.values()), columns);
  }

  /** Returns {@code consumer}, an operator over the producer, as one over the copied columns. */
  PlanNode readCopy(PlanNode consumer) {
    return NodeExpressions.mapColumns(consumer, this::getCopy).withInputs(List.of(readCopy()));
  }

  With defineFor(PlanNode body) {
    return new With(spoolId, producer, body);
  }
}
