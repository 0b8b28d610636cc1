package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.time.EvaluationContext;
import java.nio.ByteBuffer;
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
    PlanCache.Environment environment,
    EvaluationContext evaluation) {
  long estimateBytes() {
    return sql.length()
        + parameters.stream().mapToLong(value -> BoxedValues.estimateBytes(value.value())).sum();
  }

  /** Returns bytes that are equal for requests that differ at most in their time. */
  ByteBuffer createKey() {
    return ByteBuffer.wrap(
        RecordCodec.encode(
            new PlanRequest(sql, parameters, searchPath, environment, EvaluationContext.DEFAULT)));
  }

  PlanRequest withoutClock() {
    return new PlanRequest(sql, parameters, searchPath, environment, evaluation.withoutClock());
  }
}
