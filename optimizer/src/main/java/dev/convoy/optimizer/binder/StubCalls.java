package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * Binds {@code convoy_stub('message')}, which makes a view or function a stub: it holds its name,
 * and each use of it raises 0A000. The binder raises that, so no plan can skip the error. Elsewhere
 * the call is NULL, so that the view can be created.
 */
public final class StubCalls {
  private static final String FUNCTION_NAME = "convoy_stub";

  private StubCalls() {}

  /** Returns the query of a stub whose error has {@code message}. */
  public static String formatQuery(String message) {
    return "SELECT pg_catalog.%s(%s)"
        .formatted(FUNCTION_NAME, SequenceReferences.formatLiteral(message));
  }

  /** Returns nothing for any other call. */
  static Optional<Expression> tryBind(BindingContext context, Term.FunctionCall call) {
    List<Term> arguments = call.arguments();
    if (!call.name().equals(FUNCTION_NAME)
        || call.hasUserSchema()
        || arguments.size() != 1
        || !(arguments.getFirst() instanceof Term.StringLiteral message)) {
      return Optional.empty();
    }
    if (context.enclosingView != null || !context.enclosingFunctions.isEmpty()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message.value());
    }
    return Optional.of(new Constant(SqlType.TEXT, null));
  }
}
