package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries a stored default, check or index predicate over a change of column types. As in
 * PostgreSQL, its literals keep their types and its calls their functions. Only the literals beside
 * a former text column are read as values of the new type.
 */
record TypeChangeRewriter(BindingContext context) {
  /** Returns the default of {@code oldColumn} as a text that a statement could have written. */
  @Nullable String rewriteDefault(ColumnDescriptor oldColumn, SqlType newType) {
    if (oldColumn.defaultSql() == null) {
      return null;
    }
    String sql = TextNormalizer.qualifyBuiltInCalls(context.catalog, oldColumn.defaultSql());
    return TypeCoercion.isWidening(oldColumn.type(), newType)
        ? sql
        : context.textNormalizer.addLiteralCasts(
            sql, () -> TargetTable.bindDefault(context, oldColumn.withDefault(sql)));
  }

  /** Returns the text to store for the condition {@code storedSql} of {@code oldTable}. */
  String rewriteCondition(
      String storedSql, TableDescriptor oldTable, TableDescriptor newTable, boolean isPredicate) {
    // A wider argument may no longer match the function of a call that has an id.
    BiPredicate<SqlType, SqlType> keepsText =
        ObjectReferences.listNames(storedSql).stream()
                .anyMatch(name -> name.isFunction() && name.findId().isPresent())
            ? SqlType::equals
            : TypeCoercion::isWidening;
    if (SqlParser.listColumnNames(storedSql).stream()
        .allMatch(name -> keepsText.test(getType(oldTable, name), getType(newTable, name)))) {
      return storedSql;
    }
    // As in PostgreSQL, the calls of a condition are resolved again for the new types.
    String sql =
        TextNormalizer.qualifyBuiltInCalls(
            context.catalog,
            ObjectReferences.replaceIds(context.catalog, storedSql, object -> !needsId(object)));
    String typed = context.textNormalizer.addLiteralCasts(sql, () -> bindCondition(oldTable, sql));
    Runnable binding = () -> bindCondition(newTable, typed);
    return isPredicate
        ? context.textNormalizer.makeAbsoluteWithNames(typed, binding)
        : context.textNormalizer.makeAbsolute(typed, binding);
  }

  /** No cast selects the overload of a call that passes a string of limited length. */
  private static boolean needsId(RelationDescriptor object) {
    return object instanceof FunctionDescriptor function
        && function.parameters().stream().anyMatch(FunctionInvocation::limitsLength);
  }

  private SqlType getType(TableDescriptor table, String columnName) {
    return table.columns().get(new TargetTable(context, table).getOrdinal(columnName)).type();
  }

  private void bindCondition(TableDescriptor table, String sql) {
    var _ = new RowExpressions(context, table).bindCheck(SqlParser.parseExpression(sql));
  }
}
