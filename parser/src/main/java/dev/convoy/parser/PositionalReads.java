package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.types.SqlException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Finds the forms whose meaning depends on the order or the number of a relation's columns. */
public final class PositionalReads {
  private PositionalReads() {}

  /** Returns whether the first statement of {@code sql} has a star target, TABLE or NATURAL. */
  public static boolean hasPositionalRead(String sql) {
    return hasPositionalRead(NameQualifier.parseTree(sql));
  }

  /**
   * Returns whether the function that {@code creationSql} creates may use a column without naming
   * it: by its position, or as part of a whole row. That holds for a text that does not parse.
   */
  public static boolean mayUseUnnamedColumn(String creationSql) {
    ParserRuleContext body;
    try {
      body = parseBody(NameQualifier.parseTree(creationSql));
    } catch (SqlException _) {
      return true;
    }
    return hasPositionalRead(body)
        || hasWholeRowReference(body)
        || QueryScopes.findNodes(body, PostgresParser.TablePrimaryContext.class).stream()
            .filter(table -> table.qualifiedName() != null || table.tableReference() != null)
            .anyMatch(table -> table.alias() != null && table.alias().identifierList() != null)
        || QueryScopes.findNodes(body, PostgresParser.InsertContext.class).stream()
            .anyMatch(insert -> insert.identifierList() == null);
  }

  private static ParserRuleContext parseBody(ParserRuleContext creation) {
    PostgresParser.StringContext quotedBody =
        creation.getChild(0) instanceof PostgresParser.CreateFunctionContext function
            ? DefaultCollationRewriter.findQuotedBody(function)
            : null;
    return quotedBody == null ? creation : NameQualifier.parseTree(Lexemes.getString(quotedBody));
  }

  /** A column that has the name of a relation or an alias counts as such a reference. */
  private static boolean hasWholeRowReference(ParserRuleContext tree) {
    Set<String> rowNames =
        Stream.concat(
                RelationReferences.listNames(tree).stream()
                    .map(name -> Lexemes.getQualifiedName(name).name()),
                QueryScopes.findNodes(tree, PostgresParser.AliasContext.class).stream()
                    .map(alias -> Lexemes.getName(alias.identifier())))
            .collect(Collectors.toSet());
    return QueryScopes.findNodes(tree, PostgresParser.NameContext.class).stream()
        .anyMatch(name -> rowNames.contains(Lexemes.getTokenName(name.getStop())));
  }

  private static boolean hasPositionalRead(ParserRuleContext tree) {
    return QueryScopes.findNodes(tree, ParserRuleContext.class).stream()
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
  private static boolean isOnlyTestedForExistence(ParserRuleContext node) {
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
