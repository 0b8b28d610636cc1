package dev.convoy.optimizer.binder;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Not;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;

/** Binds expressions that read only one row of {@code table}, whose values are in {@code row}. */
record RowExpressions(BindingContext context, TableDescriptor table, List<Column> row) {
  /** Each write binds the conditions again, because they may read the clock or a setting. */
  private static final Cache<String, Term> PARSED_CONDITIONS =
      CacheBuilder.newBuilder().weakKeys().softValues().build();

  RowExpressions(BindingContext context, TableDescriptor table) {
    this(context, table, FromBinder.createScan(context, table, false).columns());
  }

  /** Returns a condition that is TRUE for the rows that violate {@code check}. */
  Expression bindViolation(TableConstraint.Check check) {
    return new Not(
        bindCheck(
            SharedCaches.getOrLoad(
                PARSED_CONDITIONS, check.conditionSql(), SqlParser::parseExpression)));
  }

  Expression bindCheck(Term condition) {
    return context.coerceArgument(
        "CHECK", bindTerm(condition, "check constraint"), SqlType.BOOLEAN);
  }

  /** {@code usage} is what an error calls {@code term}. */
  Expression bindTerm(Term term, String usage) {
    if (SyntaxTrees.streamNodes(term, Term.Parameter.class).findAny().isPresent()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "cannot use a parameter in " + usage);
    }
    Expression value =
        SyntaxTrees.streamNodes(term, Query.class).findAny().isPresent()
            ? null
            : Scope.createRoot(context)
                .createBlock()
                .withNamespace(
                    Namespace.createTable(table.name(), FromBinder.getColumnNames(table), row)
                        .withQualifiedName(new QualifiedName(table.schema(), table.name())))
                .enterClause(Clause.WHERE)
                .bindTerm(term);
    if (value == null || context.deferredValues.containsDeferredValue(value)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot use subquery in " + usage);
    }
    return value;
  }
}
