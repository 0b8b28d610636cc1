package dev.convoy.server.statement;

/** A plan for one execution, and the columns of the query that it was made from. */
record SelectedPlan(ExecutablePlan plan, ResultColumns columns) {}
