package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionRegistry;
import java.util.List;
import java.util.stream.Stream;

/** The only index predicate in the tests of this module, which has no SQL binder. */
final class SlowPredicate {
  static final String SQL = "md5(repeat('x', 200000) || balance) <> ''";

  private SlowPredicate() {}

  /** {@code columns} are those of {@link Accounts}. */
  static Expression bindPredicate(IndexDescriptor index, List<Column> columns) {
    assertThat(index.predicateSql()).isEqualTo(SQL);
    Expression text =
        createCall(
            "||",
            new Constant(SqlType.TEXT, "x".repeat(200_000)),
            new Cast(columns.get(1), SqlType.TEXT, true));
    return new Comparison(
        ComparisonOperator.NOT_EQUAL, createCall("md5", text), new Constant(SqlType.TEXT, ""));
  }

  static Call createCall(String name, Expression... arguments) {
    return new Call(
        FunctionRegistry.resolve(name, Stream.of(arguments).map(Expression::type).toList()),
        List.of(arguments));
  }
}
