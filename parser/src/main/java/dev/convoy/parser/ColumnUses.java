package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.grammar.PostgresParser.NameContext;
import dev.convoy.parser.grammar.PostgresParser.TablePrimaryContext;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Decides without a catalog whether the body of a function may use a column of one table. */
public final class ColumnUses {
  private final ParserRuleContext body;

  /** The FROM items that may have the columns of the table: it, or a join in parentheses. */
  private final List<TablePrimaryContext> tableItems;

  private final Set<String> tableItemNames;
  private final Set<String> otherItemNames;

  private ColumnUses(ParserRuleContext body, String table) {
    this.body = body;
    List<TablePrimaryContext> items = QueryScopes.findNodes(body, TablePrimaryContext.class);
    tableItems =
        items.stream()
            .filter(item -> item.tableReference() != null || getRelationName(item).equals(table))
            .toList();
    tableItemNames = tableItems.stream().map(ColumnUses::getItemName).collect(Collectors.toSet());
    otherItemNames =
        items.stream()
            .map(ColumnUses::getItemName)
            .filter(name -> !tableItemNames.contains(name))
            .collect(Collectors.toSet());
  }

  /**
   * Returns whether the function that {@code creationSql} creates may use {@code column} of {@code
   * table} by its name, by its position or as part of a row. That holds if it does not parse.
   */
  public static boolean mayUseColumn(String creationSql, String table, String column) {
    ParserRuleContext body;
    try {
      body = parseBody(NameQualifier.parseTree(creationSql));
    } catch (SqlException _) {
      return true;
    }
    ColumnUses uses = new ColumnUses(body, table);
    return uses.namesObject(table)
        && (uses.namesObject(column)
            || QueryScopes.findNodes(body, ParserRuleContext.class).stream()
                .anyMatch(uses::usesUnnamedColumns));
  }

  private static ParserRuleContext parseBody(ParserRuleContext creation) {
    PostgresParser.StringContext quotedBody =
        creation.getChild(0) instanceof PostgresParser.CreateFunctionContext function
            ? function.functionOption().stream()
                .filter(option -> option.AS() != null)
                .map(PostgresParser.FunctionOptionContext::string)
                .findFirst()
                .orElse(null)
            : null;
    return quotedBody == null ? creation : NameQualifier.parseTree(Lexemes.getString(quotedBody));
  }

  private static String getRelationName(TablePrimaryContext item) {
    return item.qualifiedName() == null
        ? ""
        : Lexemes.getQualifiedName(item.qualifiedName()).name();
  }

  private static String getItemName(TablePrimaryContext item) {
    return item.tableReference() != null && item.alias() == null
        ? ""
        : QueryScopes.getQualifier(item);
  }

  /** Returns whether a token is {@code name}, except in the name of another item's column. */
  private boolean namesObject(String name) {
    long tokenCount =
        QueryScopes.findNodes(body, TerminalNode.class).stream()
            .filter(token -> Lexemes.getTokenName(token.getSymbol()).equals(name))
            .count();
    return tokenCount
        > QueryScopes.findNodes(body, NameContext.class).stream()
            .filter(this::belongsToOtherItem)
            .filter(column -> Lexemes.getTokenName(column.getStop()).equals(name))
            .count();
  }

  private boolean belongsToOtherItem(NameContext name) {
    return name.DOT().size() == 1 && otherItemNames.contains(Lexemes.getName(name.identifier()));
  }

  private boolean usesUnnamedColumns(ParserRuleContext node) {
    return switch (node) {
      case PostgresParser.SelectItemContext item ->
          item.STAR() != null && expandsToTable(item.getParent().getParent());
      case NameContext name ->
          name.DOT().isEmpty()
              ? tableItemNames.contains(Lexemes.getName(name.identifier()))
              : name.STAR() != null && !belongsToOtherItem(name);
      case TablePrimaryContext item ->
          tableItems.contains(item)
              && item.alias() != null
              && item.alias().identifierList() != null;
      case PostgresParser.QueryPrimaryContext query -> query.TABLE() != null;
      case PostgresParser.JoinContext join -> join.NATURAL() != null;
      case PostgresParser.InsertContext _, PostgresParser.WriteTargetContext _ -> true;
      default -> false;
    };
  }

  private boolean expandsToTable(ParserRuleContext starParent) {
    return !(starParent instanceof PostgresParser.SelectContext select)
        || (!PositionalReads.isOnlyTestedForExistence(select)
            && QueryScopes.listItems(select).stream().anyMatch(item -> tableItems.contains(item)));
  }
}
