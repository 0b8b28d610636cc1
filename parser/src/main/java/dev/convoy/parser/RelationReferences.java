package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Trees;

/** Finds the names that the FROM clauses and TABLE queries of a parse tree read. */
final class RelationReferences {
  private RelationReferences() {}

  static List<PostgresParser.QualifiedNameContext> listNames(ParserRuleContext tree) {
    return Trees.findAllRuleNodes(tree, PostgresParser.RULE_qualifiedName).stream()
        .map(PostgresParser.QualifiedNameContext.class::cast)
        .filter(
            name ->
                name.getParent() instanceof PostgresParser.TablePrimaryContext
                    || name.getParent() instanceof PostgresParser.QueryPrimaryContext)
        .toList();
  }

  /** Returns the names that denote no WITH query. */
  static List<PostgresParser.QualifiedNameContext> listRelationNames(ParserRuleContext tree) {
    return listNames(tree).stream()
        .filter(name -> !name.label().isEmpty() || !isCommonTable(name))
        .toList();
  }

  private static boolean isCommonTable(PostgresParser.QualifiedNameContext reference) {
    String name = Lexemes.getName(reference.identifier());
    for (ParserRuleContext node = reference; node != null; node = node.getParent()) {
      PostgresParser.WithClauseContext with =
          node.getRuleContext(PostgresParser.WithClauseContext.class, 0);
      if (with != null
          && with.commonTable().stream()
              .filter(
                  table ->
                      with.RECURSIVE() != null
                          || table.getStop().getStopIndex() < reference.getStart().getStartIndex())
              .anyMatch(table -> Lexemes.getName(table.identifier()).equals(name))) {
        return true;
      }
    }
    return false;
  }
}
