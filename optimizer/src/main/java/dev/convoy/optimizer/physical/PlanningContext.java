package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.time.EvaluationContext;

/** What the planners and rules of one query share. */
public record PlanningContext(
    CostModel model,
    IdAllocator ids,
    PlanProperties properties,
    ExpressionFactory expressions,
    EvaluationContext evaluation) {}
