package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Tag;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;

/**
 * A query for another node to parse, bind and optimize.
 *
 * @param sql a SELECT statement, or the PREPARE or DECLARE statement that contains it
 */
@Tag("PlanRequest")
record PlanRequest(
    String sql,
    List<Constant> parameters,
    SearchPath searchPath,
    PlanEnvironment environment,
    EvaluationContext evaluation) {
  long estimateBytes() {
    return sql.length()
        + parameters.stream().mapToLong(value -> BoxedValues.estimateBytes(value.value())).sum();
  }
}
