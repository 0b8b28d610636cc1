package dev.convoy.plan.catalog;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes the bound operations that release 0.3.0 may evaluate differently. A replica receives a
 * predicate without its text, which {@link PredicateVersions} examines.
 */
public final class ChangedOperations {
  private static final Pattern CHANGED_ARGUMENT =
      Pattern.compile("(?i):(?:upper|lower):|\\bMSK\\b");
  private static final Pattern REGEX_FUNCTION = Pattern.compile("!?~\\*?|regexp_\\w+");
  private static final Pattern JSON_PATH_OPERATOR = Pattern.compile("#>>?");

  private ChangedOperations() {}

  public static boolean containsChangedOperation(Expression predicate) {
    return Expressions.containsMatch(
        predicate,
        node ->
            (node instanceof Cast cast && isChangedCast(cast.operand().type(), cast.type()))
                || (node instanceof Call call && isChangedCall(call)));
  }

  private static boolean isChangedCast(SqlType source, SqlType target) {
    TypeKind targetKind = target.getScalarType().kind();
    return (source.getScalarType().kind() == TypeKind.CHAR
            && (targetKind == TypeKind.BYTEA || targetKind == TypeKind.JSON))
        || (targetKind == TypeKind.TIME && target.elementType() != null);
  }

  private static boolean isChangedCall(Call call) {
    if (call.arguments().stream().anyMatch(ChangedOperations::isChangedArgument)) {
      return true;
    }
    if (call.arguments().size() < 2) {
      return false;
    }
    String name = call.function().name();
    Expression operand = call.arguments().get(1);
    boolean isComputed = !Expressions.getColumns(operand).isEmpty();
    boolean isEmptyArray = operand instanceof Constant(_, List<?> elements) && elements.isEmpty();
    return (REGEX_FUNCTION.matcher(name).matches() && isComputed)
        || (JSON_PATH_OPERATOR.matcher(name).matches() && (isComputed || isEmptyArray));
  }

  private static boolean isChangedArgument(Expression argument) {
    return argument instanceof Constant(_, String text) && CHANGED_ARGUMENT.matcher(text).find();
  }
}
