package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Collation;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.function.UnicodeFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Selects the functions that use Unicode's cases and classes. */
public record CollatedCalls(ExpressionFactory factory) {
  private static final Pattern REGEX_FUNCTION = Pattern.compile("!?~\\*?|regexp_\\w+|substring");

  /** Returns the collation of a call on {@code arguments}. */
  public static @Nullable Collation mergeCollations(List<Expression> arguments) {
    Collation merged = null;
    for (Expression argument : arguments) {
      merged = Collation.merge(merged, argument.type().getCollation());
    }
    return merged;
  }

  /** A call that cannot take text is left to raise its error under its own name. */
  boolean needsUnicode(List<Expression> arguments) {
    return factory.getDefaultCollation().isUnicode(mergeCollations(arguments))
        && !arguments.isEmpty()
        && isText(arguments.getFirst());
  }

  private static boolean isText(Expression value) {
    return TypeCoercion.canCoerce(value.type(), SqlType.TEXT, CoercionContext.IMPLICIT);
  }

  Expression createCall(String name, List<Expression> arguments) {
    return switch (name) {
      case "lower", "upper", "initcap" -> createUnicodeCall(name, arguments);
      case "~~*", "!~~*" ->
          factory.createPlainCall(
              name.replace("*", ""),
              // The pattern is text, so a char loses its padding.
              List.of(
                  foldCase(arguments.getFirst()),
                  createUnicodeCall("lower", List.of(arguments.getLast()))));
      case "ilike_any", "ilike_all" ->
          factory.createPlainCall(
              name.substring(1),
              List.of(
                  foldCase(arguments.getFirst()),
                  foldCase(
                      factory.coerce(
                          arguments.getLast(),
                          SqlType.createArray(SqlType.TEXT),
                          CoercionContext.IMPLICIT))));
      default -> factory.createPlainCall(name, markPattern(name, arguments));
    };
  }

  /** Makes the regular expression among {@code arguments} use Unicode's cases and classes. */
  public List<Expression> markPattern(String name, List<Expression> arguments) {
    if (!needsUnicode(arguments)
        || arguments.size() < 2
        || !REGEX_FUNCTION.matcher(name).matches()
        || !isText(arguments.get(1))
        || (name.equals("substring") && arguments.size() > 2)) {
      return arguments;
    }
    List<Expression> marked = new ArrayList<>(arguments);
    marked.set(1, createUnicodeCall("regex", List.of(arguments.get(1))));
    return marked;
  }

  /** Unlike {@code lower}, keeps the padding of a char. */
  private Expression foldCase(Expression value) {
    return createUnicodeCall(
        value.type().kind() == TypeKind.CHAR || value.type().elementType() != null
            ? "fold"
            : "lower",
        List.of(value));
  }

  private Expression createUnicodeCall(String name, List<Expression> arguments) {
    return factory.createPlainCall(UnicodeFunctions.NAME_PREFIX + name, arguments);
  }
}
