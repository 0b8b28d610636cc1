package dev.convoy.plan.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * spools-10. Measures the cause, an exception for each failing row, by its heap and not its time.
 */
final class KnownCaughtErrorsIssueTest {
  private static final int ROW_COUNT = 2048;
  private static final long MAX_BYTES_PER_ROW = 16;

  @Test
  void allocatesNoObjectForEachFailingRow() throws Exception {
    assertThat(measureBytesPerRow(4)).isLessThan(MAX_BYTES_PER_ROW);
    long failingRowBytes = measureBytesPerRow(0);
    KnownIssues.expectFailure(
        "spools-10", () -> assertThat(failingRowBytes).isLessThan(MAX_BYTES_PER_ROW));
  }

  /** Measures the second evaluation of {@code try(12 / divisor)}, which reuses its vectors. */
  private static long measureBytesPerRow(long divisor) {
    Column column = new Column(0, "divisor", SqlType.INTEGER);
    Expression quotient =
        new ExpressionFactory(EvaluationContext.DEFAULT)
            .createCall("/", List.of(new Constant(SqlType.INTEGER, 12L), column));
    CompiledExpression compiled =
        ExpressionCompiler.compile(
            DeferredErrors.createTry(quotient), List.of(column), EvaluationContext.DEFAULT);
    Batch batch =
        new Batch(
            ROW_COUNT, FlatVector.of(SqlType.INTEGER, Collections.nCopies(ROW_COUNT, divisor)));
    assertThat(compiled.evaluate(batch).getValue(0)).isEqualTo(divisor == 0 ? null : 12 / divisor);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = compiled.evaluate(batch);
    return (threads.getCurrentThreadAllocatedBytes() - startBytes) / ROW_COUNT;
  }
}
