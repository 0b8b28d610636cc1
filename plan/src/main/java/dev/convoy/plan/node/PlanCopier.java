package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies a subtree with new ids for the columns and spools that it defines. Free columns keep their
 * ids.
 */
public final class PlanCopier {
  /** A copied subtree. {@code columns} maps each column that the original defines to its copy. */
  public record Copy(PlanNode plan, Map<Column, Column> columns) {
    /** Returns the copy of {@code original}, or {@code original} if it is a free column. */
    public Column getColumn(Column original) {
      return columns.getOrDefault(original, original);
    }
  }

  private final IdAllocator ids;
  private final Map<Column, Column> columns = new LinkedHashMap<>();
  private final Map<Integer, Integer> spoolIds = new HashMap<>();
  private final IdentityHashMap<PlanNode, PlanNode> copies = new IdentityHashMap<>();

  private PlanCopier(IdAllocator ids) {
    this.ids = ids;
  }

  public static Copy copy(PlanNode plan, IdAllocator ids) {
    PlanCopier copier = new PlanCopier(ids);
    return new Copy(copier.copyNode(plan), copier.columns);
  }

  private PlanNode copyNode(PlanNode node) {
    PlanNode copy = copies.get(node);
    if (copy == null) {
      copy = createCopy(node);
      copies.put(node, copy);
    }
    return copy;
  }

  private PlanNode createCopy(PlanNode node) {
    if (node instanceof With with) {
      int spoolId = spoolIds.computeIfAbsent(with.spoolId(), _ -> ids.allocateId());
      return new With(spoolId, copyNode(with.producer()), copyNode(with.body()));
    }
    // The right input of an Apply reads left columns, so the inputs are copied in order.
    List<PlanNode> inputs = node.getInputs().stream().map(this::copyNode).toList();
    for (Column column : node instanceof Scan scan ? scan.columns() : node.getOutputColumns()) {
      columns.computeIfAbsent(column, _ -> ids.createColumn(column.name(), column.type()));
    }
    PlanNode copy = NodeExpressions.mapColumns(node.withInputs(inputs), this::getCopy);
    if (copy instanceof SpoolScan scan && spoolIds.containsKey(scan.spoolId())) {
      return new SpoolScan(
          spoolIds.get(scan.spoolId()),
          scan.columns(),
          scan.producerColumns().stream().map(this::getCopy).toList());
    }
    return copy;
  }

  private Column getCopy(Column column) {
    return columns.getOrDefault(column, column);
  }
}
