package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import dev.convoy.types.function.StringFunctions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Parses PostgreSQL-dialect SQL. Errors are 42601, 0A000 for syntax that is not implemented, and
 * 54000 or 54001 past a limit.
 */
public final class SqlParser {
  /** Bounds the memory of one call, at about 300 bytes a token. */
  public static final int MAX_TOKEN_COUNT = 2_000_000;

  private static final int MAX_BYTES_PER_CODE_POINT = 4;

  private SqlParser() {}

  /** Parses statements separated by semicolons; empty ones are skipped. */
  public static List<ParsedStatement> parseStatements(String sql) {
    return parseStatements(sql, true);
  }

  /** As {@link #parseStatements}, but raises 3F000 for a call that is spelled with a stored id. */
  public static List<ParsedStatement> parseClientStatements(String sql) {
    return parseStatements(sql, true, SchemaQualifiers::rejectStoredIds);
  }

  private static List<ParsedStatement> parseStatements(String sql, boolean isNewText) {
    return parseStatements(sql, isNewText, _ -> {});
  }

  private static List<ParsedStatement> parseStatements(
      String sql, boolean isNewText, Consumer<List<CommonToken>> tokenCheck) {
    StatementTokenizer tokenizer = new StatementTokenizer(sql);
    List<ParsedStatement> statements = new ArrayList<>();
    for (List<CommonToken> tokens = tokenizer.readStatement();
        !tokens.isEmpty();
        tokens = tokenizer.readStatement()) {
      PostgresParser.StatementContext context =
          BoundedParser.parse(tokens, PostgresParser::singleStatement).statement();
      tokenCheck.accept(tokens);
      if (isNewText) {
        NumberSuffixes.rejectSuffixes(tokens);
        UnicodeEscapes.rejectIncompleteEscapes(tokens);
        SchemaQualifiers.checkSchemas(context);
        AmbiguousOperands.rejectOperands(BoundedParser.listNodes(context));
      }
      statements.add(
          new ParsedStatement(
              new StatementBuilder().visit(context),
              Lexemes.getSourceText(context),
              tokens.stream()
                  .mapToInt(
                      token ->
                          token instanceof LiteralListScanner.ListToken list ? list.tokenCount : 1)
                  .sum(),
              countFromAndJoin(tokens),
              // In a body, $n is a parameter of the function.
              context instanceof PostgresParser.CreateFunctionContext
                  ? List.of()
                  : listParameterNumbers(tokens),
              tokens.stream()
                  .filter(SqlParser::isLongName)
                  .map(Lexemes::getTokenName)
                  .collect(Collectors.toUnmodifiableSet())));
    }
    return statements;
  }

  private static boolean isLongName(Token token) {
    return (token.getType() == PostgresParser.IDENTIFIER
            || token.getType() == PostgresParser.QUOTED_IDENTIFIER)
        && (token.getStopIndex() - token.getStartIndex() + 1) * MAX_BYTES_PER_CODE_POINT
            > Strings.MAX_NAME_BYTES
        && Lexemes.getTokenName(token).getBytes(StandardCharsets.UTF_8).length
            > Strings.MAX_NAME_BYTES;
  }

  /**
   * Returns {@code sql} with each identifier of {@code names} cut to 63 bytes. {@code listener}
   * receives each occurrence.
   */
  public static String truncateNames(String sql, Set<String> names, Consumer<String> listener) {
    return replaceRanges(
        sql,
        listTokens(sql).stream()
            .filter(token -> isLongName(token) && names.contains(Lexemes.getTokenName(token)))
            .toList(),
        token -> Interval.of(token.getStartIndex(), token.getStopIndex()),
        token -> {
          String name = Lexemes.getTokenName(token);
          listener.accept(name);
          String prefix = Strings.truncateName(name);
          return token.getType() == PostgresParser.IDENTIFIER
              ? prefix
              : '"' + prefix.replace("\"", "\"\"") + '"';
        });
  }

  /**
   * Returns {@code sql} with the text that {@code replacer} returns for the number of a parameter.
   */
  public static String replaceParameters(String sql, IntFunction<Optional<String>> replacer) {
    return replaceRanges(
        sql,
        new StatementTokenizer(sql).readParameters(),
        token -> Interval.of(token.getStartIndex(), token.getStopIndex()),
        token ->
            replacer
                .apply(Lexemes.parseInteger(token.getText().substring(1)))
                .orElse(token.getText()));
  }

  /** Returns whether an identifier or key word of {@code sql} is {@code name}. */
  public static boolean containsName(String sql, String name) {
    return listTokens(sql).stream()
        .anyMatch(
            token ->
                token.getType() == PostgresParser.QUOTED_IDENTIFIER
                    ? Lexemes.getTokenName(token).equals(name)
                    : name.equalsIgnoreCase(token.getText()));
  }

  private static List<CommonToken> listTokens(String sql) {
    return Stream.generate(new StatementTokenizer(sql)::readStatement)
        .takeWhile(statement -> !statement.isEmpty())
        .flatMap(List::stream)
        .toList();
  }

  private static int countFromAndJoin(List<CommonToken> tokens) {
    int count = 0;
    for (CommonToken token : tokens) {
      if (token.getType() == PostgresParser.FROM || token.getType() == PostgresParser.JOIN) {
        count++;
      }
    }
    return count;
  }

  private static List<Integer> listParameterNumbers(List<CommonToken> tokens) {
    List<Integer> numbers = new ArrayList<>();
    for (CommonToken token : tokens) {
      if (token instanceof LiteralListScanner.ListToken list) {
        numbers.addAll(list.parameterNumbers);
      } else if (token.getType() == PostgresParser.PARAMETER) {
        numbers.add(Lexemes.parseInteger(token.getText().substring(1)));
      }
    }
    return List.copyOf(numbers);
  }

  /**
   * Returns the character position, from 1, at which the valid text {@code sql} has the dotted name
   * {@code name}; 0 unless there is exactly one.
   */
  public static int findNamePosition(String sql, String name) {
    List<String> words = List.of(name.splitWithDelimiters("\\.", -1));
    List<CommonToken> tokens = listTokens(sql);
    List<String> names = tokens.stream().map(Lexemes::getTokenName).toList();
    int index = Collections.indexOfSubList(names, words);
    return index < 0 || index != Collections.lastIndexOfSubList(names, words)
        ? 0
        : tokens.get(index).getStartIndex() + 1;
  }

  /**
   * Parses text that holds exactly one query, such as the definition of a view. It ignores the
   * schemas of functions and types, as the release that stored the text may have.
   */
  public static Query parseQuery(String sql) {
    List<ParsedStatement> statements = parseStatements(sql, false);
    if (statements.size() == 1
        && statements.getFirst().statement() instanceof Statement.Select(Query query)) {
      return query;
    }
    throw new SqlException(SqlState.SYNTAX_ERROR, "expected one query: " + sql);
  }

  /**
   * Returns the statement {@code sql} with the text of {@code replacer} for the name of each table
   * or view that it reads.
   */
  public static String replaceRelationNames(String sql, Function<QualifiedName, String> replacer) {
    return replaceNodes(
        sql, RelationReferences::listNames, name -> replacer.apply(Lexemes.getQualifiedName(name)));
  }

  /**
   * Returns the stored statement {@code sql} with a valid name for each schema and database that
   * {@link #parseStatements} refuses.
   */
  public static String replaceInvalidSchemas(String sql) {
    return replaceNodes(
        replaceNodes(sql, SchemaQualifiers::listInvalidSchemas, _ -> "pg_catalog"),
        SchemaQualifiers::listForeignDatabases,
        _ -> SchemaQualifiers.DATABASE_NAME);
  }

  static <T extends ParserRuleContext> String replaceNodes(
      String sql, Function<ParserRuleContext, List<T>> finder, Function<T, String> replacer) {
    ParserRuleContext tree =
        BoundedParser.parse(
            new StatementTokenizer(sql).readStatement(), PostgresParser::singleStatement);
    return replaceRanges(sql, finder.apply(tree), SqlParser::getRange, replacer);
  }

  /**
   * {@code locator} returns the code points of each of {@code nodes}, which are in the order of the
   * text.
   */
  static <T> String replaceRanges(
      String sql, List<T> nodes, Function<T, Interval> locator, Function<T, String> replacer) {
    StringBuilder text = new StringBuilder();
    int copiedEnd = 0;
    int copiedCodePointCount = 0;
    for (T node : nodes) {
      Interval range = locator.apply(node);
      int startIndex = range.a;
      int start = sql.offsetByCodePoints(copiedEnd, startIndex - copiedCodePointCount);
      text.append(sql, copiedEnd, start).append(replacer.apply(node));
      copiedCodePointCount = range.b + 1;
      copiedEnd = sql.offsetByCodePoints(start, copiedCodePointCount - startIndex);
    }
    return text.append(sql, copiedEnd, sql.length()).toString();
  }

  /**
   * Returns the expression {@code sql}, which reads one table and has no subquery, with an
   * unqualified name from {@code renamer} for each column reference.
   */
  public static String renameColumns(String sql, UnaryOperator<String> renamer) {
    return replaceColumns(sql, name -> StringFunctions.quoteIdentifier(renamer.apply(name)));
  }

  /** As {@link #renameColumns}, but {@code replacer} returns SQL text. */
  public static String replaceColumns(String sql, UnaryOperator<String> replacer) {
    ParserRuleContext tree = parseExpressionTree(sql);
    return replaceRanges(
        sql,
        QueryScopes.findNodes(tree, PostgresParser.NameContext.class),
        SqlParser::getRange,
        name -> {
          Interval range = getRange(name);
          return QueryRenamer.getSeparator(tree, range.a - 1)
              + replacer.apply(Lexemes.getTokenName(name.getStop()))
              + QueryRenamer.getSeparator(tree, range.b + 1);
        });
  }

  /** Returns the names that {@link #renameColumns} would replace, in the order of the text. */
  public static Set<String> listColumnNames(String sql) {
    Set<String> names = new LinkedHashSet<>();
    var _ =
        renameColumns(
            sql,
            name -> {
              names.add(name);
              return name;
            });
    return names;
  }

  /**
   * Returns the expression {@code sql} with the text of {@code replacer} for each outermost call of
   * the function {@code name}.
   */
  public static String replaceCalls(String sql, String name, UnaryOperator<String> replacer) {
    List<PostgresParser.FunctionCallContext> calls = new ArrayList<>();
    for (var call :
        QueryScopes.findNodes(parseExpressionTree(sql), PostgresParser.FunctionCallContext.class)) {
      if (Lexemes.getTokenName(call.functionName().getStop()).equals(name)
          && (calls.isEmpty() || getRange(call).disjoint(getRange(calls.getLast())))) {
        calls.add(call);
      }
    }
    return replaceRanges(
        sql, calls, SqlParser::getRange, call -> replacer.apply(Lexemes.getSourceText(call)));
  }

  static PostgresParser.ExpressionContext parseExpressionTree(String sql) {
    return BoundedParser.parse(
            new StatementTokenizer(sql).readStatement(), PostgresParser::singleExpression)
        .expression();
  }

  static Interval getRange(ParserRuleContext node) {
    return Interval.of(node.getStart().getStartIndex(), node.getStop().getStopIndex());
  }

  /** Parses one value expression, such as a column default. */
  public static Term parseExpression(String sql) {
    return new QueryBuilder().getTermBuilder().buildTerm(parseExpressionTree(sql));
  }
}
