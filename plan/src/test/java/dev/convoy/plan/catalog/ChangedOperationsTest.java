package dev.convoy.plan.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionRegistry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ChangedOperationsTest {
  private static final SqlType TEXT_ARRAY = SqlType.createArray(SqlType.TEXT);
  private static final Column NAME = createColumn(SqlType.TEXT);
  private static final Column NOTE = createColumn(SqlType.JSON);

  @Test
  void recognizesEachChangedOperation() {
    assertThat(
            List.of(
                createCall("~", NAME, createText("[[:upper:]]")),
                createCall("!~*", NAME, NAME),
                createCall("regexp_like", NAME, NAME),
                createCall("#>>", NOTE, new Constant(TEXT_ARRAY, List.of())),
                createCall("#>", NOTE, createColumn(TEXT_ARRAY)),
                createCall("timezone", createText("MSK"), createColumn(SqlType.TIMESTAMP)),
                new Cast(createColumn(SqlType.BPCHAR), SqlType.BYTEA, true),
                new Cast(createColumn(SqlType.BPCHAR), SqlType.JSON, true),
                new Cast(
                    createColumn(SqlType.createArray(SqlType.TIMESTAMP)),
                    SqlType.createArray(SqlType.TIME),
                    true)))
        .allMatch(operand -> ChangedOperations.containsChangedOperation(new IsNull(operand)));
  }

  /** The lookup of index rows by their keys must never wait for the finalization. */
  @Test
  void ignoresOtherOperationsAndKeys() {
    assertThat(
            List.of(
                new InList(NAME, List.of(createText("MSK"))),
                createCall("~", NAME, createText("^a")),
                createCall("~~", NAME, NAME),
                createCall("~", createColumn(SqlType.BIGINT)),
                createCall("#>>", NOTE, new Constant(TEXT_ARRAY, List.of("a"))),
                new Cast(NAME, SqlType.JSON, true),
                new Cast(createColumn(SqlType.TIMESTAMP), SqlType.TIME, true)))
        .noneMatch(ChangedOperations::containsChangedOperation);
  }

  private static Column createColumn(SqlType type) {
    return new Column(1, "value", type);
  }

  private static Constant createText(String text) {
    return new Constant(SqlType.TEXT, text);
  }

  private static Expression createCall(String name, Expression... arguments) {
    return new Call(
        FunctionRegistry.resolve(name, Stream.of(arguments).map(Expression::type).toList()),
        List.of(arguments));
  }
}
