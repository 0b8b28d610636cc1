package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;

/** Edits of the statement or expression of a stored definition that keep its meaning. */
public final class StoredTexts {
  /** What a search by regular expression could take for the start or end of a quoted text. */
  private static final Pattern AMBIGUOUS_COMMENT = Pattern.compile("'|/\\*.*/\\*", Pattern.DOTALL);

  private static final Pattern COMMENT_OR_SPECIAL_STRING = Pattern.compile("/\\*|--|\\\\'|\\$");

  private StoredTexts() {}

  /**
   * A result column or a function in FROM that takes its name from {@code term}, and ends before
   * the code point {@code end}.
   */
  public record UnnamedItem(Term term, int end) {}

  /** Returns the items without an alias. Their order does not depend on names or casts. */
  public static List<UnnamedItem> listUnnamedItems(String sql) {
    List<UnnamedItem> items = new ArrayList<>();
    for (ParserRuleContext node :
        QueryScopes.findNodes(NameQualifier.parseTree(sql), ParserRuleContext.class)) {
      ParserRuleContext named =
          switch (node) {
            case PostgresParser.SelectItemContext item when item.getChildCount() == 1 ->
                item.expression();
            case PostgresParser.TablePrimaryContext item when item.alias() == null ->
                item.functionCall();
            default -> null;
          };
      if (named != null) {
        items.add(
            new UnnamedItem(
                (Term) named.accept(new QueryBuilder().getTermBuilder()),
                node.getStop().getStopIndex() + 1));
      }
    }
    return items;
  }

  /**
   * Returns the body {@code sql} with {@code $n} for each of {@code parameterNames} that {@code
   * functionName} qualifies. Raises 0A000 if such a name could also be the column of a table.
   */
  public static String numberQualifiedParameters(
      String sql, String functionName, List<String> parameterNames) {
    ParserRuleContext tree = NameQualifier.parseTree(sql);
    List<PostgresParser.NameContext> names =
        QueryScopes.findNodes(tree, PostgresParser.NameContext.class).stream()
            .filter(
                name ->
                    parameterNames.stream()
                        .anyMatch(
                            parameter ->
                                QueryScopes.getParts(name)
                                    .equals(List.of(functionName, parameter))))
            .toList();
    if (!names.isEmpty()
        && QueryScopes.findNodes(tree, PostgresParser.TablePrimaryContext.class).stream()
            .filter(item -> item.tableReference() == null || item.alias() != null)
            .anyMatch(item -> QueryScopes.getQualifier(item).equals(functionName))) {
      throw SqlException.createUnsupported(
          "renaming function " + functionName + ", whose body also has a FROM item of that name,");
    }
    return SqlParser.replaceRanges(
        sql,
        names,
        SqlParser::getRange,
        name -> " $" + (parameterNames.indexOf(QueryScopes.getParts(name).getLast()) + 1) + " ");
  }

  /**
   * Returns {@code sql} without the comments and the spellings of strings whose apostrophes would
   * hide a reference from the catalog's searches. Those searches are rules of the log, and cannot
   * change.
   */
  public static String removeAmbiguousQuotes(String sql) {
    if (!COMMENT_OR_SPECIAL_STRING.matcher(sql).find()) {
      return sql;
    }
    String standard =
        SqlParser.replaceRanges(
            sql,
            QueryScopes.findNodes(NameQualifier.parseTree(sql), PostgresParser.StringContext.class)
                .stream()
                .filter(
                    string -> string.STRING() == null && Lexemes.getString(string).contains("'"))
                .toList(),
            SqlParser::getRange,
            string -> " '" + Lexemes.getString(string).replace("'", "''") + "'");
    List<CommonToken> tokens = new StatementTokenizer(standard).readStatement();
    List<Interval> comments =
        IntStream.range(1, tokens.size())
            .mapToObj(
                index ->
                    Interval.of(
                        tokens.get(index - 1).getStopIndex() + 1,
                        tokens.get(index).getStartIndex() - 1))
            .filter(
                gap ->
                    gap.length() > 0
                        && AMBIGUOUS_COMMENT
                            .matcher(tokens.getFirst().getInputStream().getText(gap))
                            .find())
            .toList();
    return SqlParser.replaceRanges(standard, comments, Function.identity(), _ -> " ");
  }

  /**
   * Returns the expression {@code sql} with the text of {@code replacer}, if any, as the first
   * argument of each call.
   */
  public static String replaceFirstArguments(
      String sql, Function<Term.FunctionCall, Optional<String>> replacer) {
    Map<ParserRuleContext, String> textsByArgument = new LinkedHashMap<>();
    for (var call :
        QueryScopes.findNodes(
            SqlParser.parseExpressionTree(sql), PostgresParser.FunctionCallContext.class)) {
      if (call.accept(new QueryBuilder().getTermBuilder()) instanceof Term.FunctionCall term) {
        replacer
            .apply(term)
            .ifPresent(
                text ->
                    textsByArgument.put(
                        QueryScopes.findNodes(call, PostgresParser.ExpressionContext.class)
                            .getFirst(),
                        text));
      }
    }
    return SqlParser.replaceRanges(
        sql,
        List.copyOf(textsByArgument.keySet()),
        SqlParser::getRange,
        argument -> Objects.requireNonNull(textsByArgument.get(argument)));
  }
}
