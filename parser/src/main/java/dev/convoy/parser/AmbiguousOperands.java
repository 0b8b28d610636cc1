package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser.BetweenContext;
import dev.convoy.parser.grammar.PostgresParser.CastContext;
import dev.convoy.parser.grammar.PostgresParser.LikeContext;
import dev.convoy.parser.grammar.PostgresParser.QuantifiedContext;
import dev.convoy.parser.grammar.PostgresParser.SubscriptContext;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * The left operands that the grammar groups otherwise than PostgreSQL. Stored definitions depend on
 * that grouping, so a new statement needs parentheses, and no text has two meanings.
 */
public final class AmbiguousOperands {
  private AmbiguousOperands() {}

  /** Raises 0A000 if one of {@code nodes} is such an operand. */
  static void rejectOperands(List<ParserRuleContext> nodes) {
    findOperand(nodes)
        .ifPresent(
            operand -> {
              throw SqlException.createUnsupported(
                  operand instanceof CastContext
                      ? "a multidimensional array type, or a subscript of a cast without"
                          + " parentheses,"
                      : "an operator with ANY or ALL after BETWEEN or LIKE without parentheses");
            });
  }

  /** Returns the stored statement {@code sql} with each such operand in parentheses. */
  public static String parenthesizeOperands(String sql) {
    // One at a time, because an operand may contain another.
    String replaced =
        SqlParser.replaceNodes(
            sql,
            tree -> findOperand(BoundedParser.listNodes(tree)).stream().toList(),
            operand -> "(" + Lexemes.getSourceText(operand) + ")");
    return replaced.equals(sql) ? sql : parenthesizeOperands(replaced);
  }

  private static Optional<ParserRuleContext> findOperand(List<ParserRuleContext> nodes) {
    return nodes.stream().filter(AmbiguousOperands::isAmbiguous).findFirst();
  }

  private static boolean isAmbiguous(ParserRuleContext node) {
    if (node instanceof CastContext cast) {
      // PostgreSQL reads both brackets of x::int[][1] as part of the type.
      return cast.getParent() instanceof SubscriptContext && cast.typeName().OPEN_BRACKET() != null;
    }
    // PostgreSQL applies the operator to the upper bound, the pattern or the escape character.
    return (node instanceof BetweenContext || node instanceof LikeContext)
        && node.getParent() instanceof QuantifiedContext quantified
        && quantified.otherOperator() != null
        && node.equals(quantified.expression(0));
  }
}
