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
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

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
    return rejectSideEffects(
        "check constraint",
        () ->
            context.textNormalizer.bindOtherText(
                () -> new Not(bindCheck(parseCondition(check.conditionSql())))));
  }

  /**
   * A condition runs with the privileges of other roles than its author. A function that it calls
   * may have been replaced since {@link #normalizeCondition}.
   */
  private Expression rejectSideEffects(String usage, Supplier<Expression> binding) {
    int effectCount = context.sideEffectCount + context.sequenceChangeCount;
    Expression condition = binding.get();
    if (context.sideEffectCount + context.sequenceChangeCount > effectCount) {
      throw SqlException.createUnsupported("a " + usage + " that has a side effect");
    }
    return condition;
  }

  private static Term parseCondition(String sql) {
    return SharedCaches.getOrLoad(PARSED_CONDITIONS, sql, SqlParser::parseExpression);
  }

  Expression bindPolicy(String conditionSql) {
    return context.coerceArgument(
        "POLICY",
        rejectSideEffects(
            "policy expression",
            () -> bindWithSubqueries(parseCondition(conditionSql), "policy expression")),
        SqlType.BOOLEAN);
  }

  /**
   * Validates {@code conditionSql}, which {@code binding} binds, and returns the text to store:
   * with absolute time literals, and without qualifiers unless it has a subquery.
   */
  String normalizeCondition(
      String conditionSql, String usage, Function<RowExpressions, Expression> binding) {
    int literalCount = context.relationLiteralCount;
    int sideEffectCount = context.sideEffectCount;
    String sql =
        context.textNormalizer.makeAbsolute(
            conditionSql,
            () -> {
              if (Expressions.usesSequence(binding.apply(this))) {
                context.sideEffectCount++;
              }
            });

    if (context.relationLiteralCount > literalCount || context.sideEffectCount > sideEffectCount) {
      throw SqlException.createUnsupported(
          "a " + usage + " that names a relation or has a side effect");
    }
    if (containsQuery(SqlParser.parseExpression(sql))) {
      return sql;
    }
    if (!FromBinder.getColumnNames(table).containsAll(SqlParser.listColumnNames(sql))) {
      throw SqlException.createUnsupported("a whole-row reference in a " + usage);
    }
    return SqlParser.renameColumns(sql, UnaryOperator.identity());
  }

  Expression bindCheck(Term condition) {
    return context.coerceArgument(
        "CHECK", bindTerm(condition, "check constraint"), SqlType.BOOLEAN);
  }

  /** {@code usage} is what an error calls {@code term}. */
  Expression bindTerm(Term term, String usage) {
    Expression value = containsQuery(term) ? null : bindWithSubqueries(term, usage);
    if (value == null || context.deferredValues.containsDeferredValue(value)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot use subquery in " + usage);
    }
    return value;
  }

  static boolean containsQuery(Term term) {
    return SyntaxTrees.streamNodes(term, Query.class).findAny().isPresent();
  }

  private Expression bindWithSubqueries(Term term, String usage) {
    if (SyntaxTrees.streamNodes(term, Term.Parameter.class).findAny().isPresent()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "cannot use a parameter in " + usage);
    }
    return Scope.createRoot(context)
        .createBlock()
        .withNamespace(
            Namespace.createTable(table.name(), FromBinder.getColumnNames(table), row)
                .withQualifiedName(new QualifiedName(table.schema(), table.name())))
        .enterClause(Clause.WHERE)
        .bindTerm(term);
  }
}
