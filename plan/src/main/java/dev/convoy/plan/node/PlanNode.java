package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/** A relational operator over bags of rows. */
public sealed interface PlanNode
    permits Scan,
        Values,
        Filter,
        Project,
        Join,
        Apply,
        Choice,
        Aggregate,
        Window,
        Sort,
        Limit,
        TopNPerKey,
        UnionAll,
        Expand,
        With,
        SpoolScan,
        HashJoin,
        RangeGroupJoin,
        AsOfJoin,
        RangeSelfJoin,
        RangeCollapse,
        RangeDeviations,
        RangeSlices,
        Exchange,
        RecursiveUnion,
        WorkTableScan {
  /** Returns the output columns, in the order of the vectors in a batch. */
  List<Column> getOutputColumns();

  List<PlanNode> getInputs();

  PlanNode withInputs(List<PlanNode> newInputs);
}
