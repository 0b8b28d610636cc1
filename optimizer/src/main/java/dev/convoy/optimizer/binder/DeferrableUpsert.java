package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.UpsertAction;
import dev.convoy.plan.node.PlanNode;

/**
 * A second form of an upsert whose result does not depend on stored rows.
 *
 * @param input reads no stored row. It returns the input columns of {@code action} and then, in a
 *     write set, the index of each row's statement.
 */
public record DeferrableUpsert(PlanNode input, UpsertAction action) {}
