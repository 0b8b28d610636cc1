package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.EvaluationContext;
import java.util.List;

/**
 * Binds statements against one catalog snapshot. An unqualified table name is searched in {@code
 * pg_catalog}, then {@code public}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Binder {
  public Binder(Catalog catalog, EvaluationContext context, SqlFunctionProvider functions) {}

  /**
   * Binds a statement. A parameter of type UNKNOWN holds text, and gets its type from its context
   * as a quoted literal does.
   */
  public BoundStatement bind(Statement.Bindable statement, List<Constant> parameters) {
    throw SqlException.createUnsupported("binding");
  }

  /**
   * Infers the parameter types that are UNKNOWN in {@code declaredTypes} or missing from it, and
   * the result types.
   */
  public StatementDescription describe(Statement.Bindable statement, List<SqlType> declaredTypes) {
    throw SqlException.createUnsupported("binding");
  }

  /** Evaluates an argument of EXECUTE as a value of {@code type}. */
  public Constant evaluateArgument(Term argument, SqlType type) {
    throw SqlException.createUnsupported("binding");
  }

  /** Resolves a parameter type of PREPARE. */
  public static SqlType resolveType(TypeName name) {
    throw SqlException.createUnsupported("binding");
  }
}
