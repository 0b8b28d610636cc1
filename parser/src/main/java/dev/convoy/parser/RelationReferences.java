package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import java.util.List;
import java.util.Optional;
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
    return listNames(tree).stream().filter(name -> findCommonTable(name).isEmpty()).toList();
  }

  static Optional<PostgresParser.CommonTableContext> findCommonTable(
      PostgresParser.QualifiedNameContext reference) {
    return reference.label().isEmpty()
        ? findCommonTable(reference, Lexemes.getName(reference.identifier()))
        : Optional.empty();
  }

  /** Returns the WITH query that {@code name} denotes at the position of {@code reference}. */
  static Optional<PostgresParser.CommonTableContext> findCommonTable(
      ParserRuleContext reference, String name) {
    for (ParserRuleContext node = reference; node != null; node = node.getParent()) {
      for (PostgresParser.WithClauseContext with :
          node.getRuleContexts(PostgresParser.WithClauseContext.class)) {
        for (PostgresParser.CommonTableContext table : with.commonTable()) {
          if ((with.RECURSIVE() != null
                  || table.getStop().getStopIndex() < reference.getStart().getStartIndex())
              && Lexemes.getName(table.identifier()).equals(name)) {
            return Optional.of(table);
          }
        }
      }
    }
    return Optional.empty();
  }
}
