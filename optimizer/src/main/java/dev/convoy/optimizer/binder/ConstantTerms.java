package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import java.util.Set;

/** Tells immutable constants from stable ones such as current_date, which the binder folds too. */
final class ConstantTerms {
  private static final Set<String> NUMBER_TYPE_NAMES =
      Set.of(
          "smallint",
          "int",
          "integer",
          "bigint",
          "decimal",
          "real",
          "float",
          "int2",
          "int4",
          "int8",
          "numeric",
          "float4",
          "float8");
  private static final Set<String> IMMUTABLE_FUNCTION_NAMES =
      Set.of(
          "abs",
          "ceil",
          "floor",
          "round",
          "trunc",
          "sqrt",
          "power",
          "exp",
          "ln",
          "log",
          "mod",
          "pi",
          "lower",
          "upper",
          "length",
          "coalesce",
          "nullif",
          "greatest",
          "least",
          "make_date");

  private ConstantTerms() {}

  /** Returns whether PostgreSQL's planner is known to fold {@code term} to a constant. */
  static boolean isFolded(Term term) {
    return switch (term) {
      case Term.NumberLiteral _, Term.StringLiteral _, Term.BooleanLiteral _, Term.NullLiteral _ ->
          true;
      case Term.Operator operator ->
          operator.operands().stream().allMatch(ConstantTerms::isFolded)
              && !concatenatesTime(operator);
      // Many operators on timestamptz depend on the time zone.
      case Term.TypeCast(Term.StringLiteral _, TypeName type) -> !type.name().equals("timestamptz");
      case Term.TypeCast(Term operand, TypeName type) ->
          NUMBER_TYPE_NAMES.contains(type.name()) && isFolded(operand);
      case Term.FunctionCall call ->
          IMMUTABLE_FUNCTION_NAMES.contains(call.name())
              && call.arguments().stream().allMatch(ConstantTerms::isFolded);
      default -> false;
    };
  }

  /** The text of a time depends on settings. */
  private static boolean concatenatesTime(Term.Operator operator) {
    return operator.symbol().equals("||") && containsTime(operator);
  }

  private static boolean containsTime(Term term) {
    return switch (term) {
      case Term.TypeCast cast ->
          Set.of("date", "timestamp", "interval").contains(cast.type().name());
      case Term.Operator operator ->
          operator.operands().stream().anyMatch(ConstantTerms::containsTime);
      case Term.FunctionCall call ->
          call.name().equals("make_date")
              || call.arguments().stream().anyMatch(ConstantTerms::containsTime);
      default -> false;
    };
  }
}
