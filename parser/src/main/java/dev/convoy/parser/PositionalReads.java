package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import org.antlr.v4.runtime.ParserRuleContext;

/** Finds the forms whose meaning depends on the order or the number of a relation's columns. */
public final class PositionalReads {
  private PositionalReads() {}

  /** Returns whether the first statement of {@code sql} has a star target, TABLE or NATURAL. */
  public static boolean hasPositionalRead(String sql) {
    return QueryScopes.findNodes(NameQualifier.parseTree(sql), ParserRuleContext.class).stream()
        .anyMatch(
            node ->
                switch (node) {
                  case PostgresParser.SelectItemContext item ->
                      item.STAR() != null
                          && !isOnlyTestedForExistence(item.getParent().getParent());
                  case PostgresParser.NameContext name -> name.STAR() != null;
                  case PostgresParser.QueryPrimaryContext query -> query.TABLE() != null;
                  case PostgresParser.JoinContext join -> join.NATURAL() != null;
                  default -> false;
                });
  }

  /** Set operations, OFFSET and GROUP BY make the result of EXISTS depend on the targets. */
  static boolean isOnlyTestedForExistence(ParserRuleContext node) {
    if (!(node instanceof PostgresParser.SelectContext select) || select.groupBy() != null) {
      return false;
    }
    ParserRuleContext ancestor = select.getParent();
    while (ancestor != null && ancestor.getChildCount() == 1) {
      ancestor = ancestor.getParent();
    }
    return ancestor instanceof PostgresParser.SubqueryContext subquery
        && subquery.getParent() instanceof PostgresParser.ExistsContext;
  }
}
