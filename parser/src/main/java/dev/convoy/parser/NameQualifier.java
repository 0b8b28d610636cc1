package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/**
 * Collects the qualified names of the user's types and functions in one text, and finds where to
 * write them.
 */
public final class NameQualifier {
  private final Map<TypeName, String> typeNames = new HashMap<>();

  /** The spellings for a column definition list, in which no key word or :: precedes a type. */
  private final Map<TypeName, String> columnTypeNames = new HashMap<>();

  /** The offsets of the literals that an expression will replace. */
  private final Set<Integer> replacedOffsets = new HashSet<>();

  /** Equal calls can denote different functions, which their offsets distinguish. */
  private final Map<Term.FunctionCall, Map<Integer, CallTarget>> callTargets = new HashMap<>();

  /**
   * The function that a call denotes.
   *
   * @param argumentCasts the parameter type for the index of each argument that has another type.
   *     With these casts, no later overload is a better match.
   */
  public record CallTarget(String nameSql, Map<Integer, String> argumentCasts) {
    public static final CallTarget BUILT_IN = new CallTarget("", Map.of());
  }

  /** Replaces the code points from {@code start} to before {@code end}. */
  public record Edit(int start, int end, String text) {
    static Edit of(ParserRuleContext node, String text) {
      return new Edit(node.getStart().getStartIndex(), node.getStop().getStopIndex() + 1, text);
    }
  }

  public void addType(TypeName type, String sql, String columnSql) {
    typeNames.put(type, sql);
    columnTypeNames.put(type, columnSql);
  }

  /** Makes {@code type 'text'} a cast, so that an expression can replace {@code literal}. */
  public void addReplacedLiteral(Term.StringLiteral literal) {
    replacedOffsets.add(literal.start());
  }

  public void addCall(Term.FunctionCall call, CallTarget target) {
    callTargets
        .computeIfAbsent(call, _ -> new LinkedHashMap<>())
        .put(call.offset().index(), target);
  }

  /** Makes {@code copy}, which is not bound, denote the function of {@code original}. */
  public void copyCall(Term.FunctionCall original, Term.FunctionCall copy) {
    if (callTargets.containsKey(original)) {
      addCall(copy, getTarget(original));
    }
  }

  private CallTarget getTarget(Term.FunctionCall call) {
    Map<Integer, CallTarget> targets = callTargets.get(call);
    return targets == null
        ? CallTarget.BUILT_IN
        : targets.getOrDefault(call.offset().index(), targets.values().iterator().next());
  }

  /**
   * {@code sql} is a statement or an expression. The edits also normalize the spacing around each
   * name. Of two insertions at one index, the later one precedes the other in the text.
   */
  public List<Edit> listEdits(String sql) {
    if (typeNames.isEmpty() && callTargets.isEmpty() && replacedOffsets.isEmpty()) {
      return List.of();
    }
    ParserRuleContext tree = parseTree(sql);
    List<Edit> edits = new ArrayList<>();
    for (ParserRuleContext call : listCalls(tree)) {
      CallTarget target = getTarget(buildCall(call));
      if (!target.equals(CallTarget.BUILT_IN)) {
        addCallEdits(call, target, edits);
      }
    }
    for (var type : QueryScopes.findNodes(tree, PostgresParser.TypeNameContext.class)) {
      String text = typeNames.get(Lexemes.getTypeName(type));
      int end = type.getStop().getStopIndex() + 1;
      if (text != null) {
        edits.add(
            switch (type.getParent()) {
              case PostgresParser.CastContext cast ->
                  new Edit(cast.valueExpression().getStop().getStopIndex() + 1, end, "::" + text);
              case PostgresParser.CastCallContext cast ->
                  new Edit(cast.AS().getSymbol().getStartIndex(), end, "AS " + text);
              case PostgresParser.RecordColumnsContext _ ->
                  Edit.of(
                      type, Objects.requireNonNull(columnTypeNames.get(Lexemes.getTypeName(type))));
              default -> Edit.of(type, text);
            });
      }
    }
    for (var literal : QueryScopes.findNodes(tree, PostgresParser.TypedLiteralContext.class)) {
      String text = typeNames.get(Lexemes.getTypeName(literal.literalType()));
      if (text == null && replacedOffsets.contains(literal.string().getStart().getStartIndex())) {
        text = literal.literalType().getText();
      }
      int end = literal.getStop().getStopIndex() + 1;
      if (text != null) {
        Collections.addAll(
            edits, Edit.of(literal.literalType(), ""), new Edit(end, end, "::" + text));
      }
    }
    return edits;
  }

  /** Adds pg_catalog to each unqualified call in {@code sql} whose name {@code isOverloaded}. */
  public static String qualifyBuiltInCalls(String sql, Predicate<String> isOverloaded) {
    StringBuilder text = new StringBuilder(sql);
    for (ParserRuleContext node : listCalls(parseTree(sql)).reversed()) {
      Term.FunctionCall call = buildCall(node);
      if (call.schema() == null && isOverloaded.test(call.name())) {
        text.insert(
            sql.offsetByCodePoints(0, call.offset().index()),
            Term.FunctionCall.BUILT_IN_SCHEMA + ".");
      }
    }
    return text.toString();
  }

  private static List<ParserRuleContext> listCalls(ParserRuleContext tree) {
    return QueryScopes.findNodes(tree, ParserRuleContext.class).stream()
        .filter(
            node ->
                node instanceof PostgresParser.FunctionCallContext
                    || node instanceof PostgresParser.SubstringContext)
        .toList();
  }

  private static Term.FunctionCall buildCall(ParserRuleContext call) {
    return (Term.FunctionCall) call.accept(new QueryBuilder().getTermBuilder());
  }

  private static void addCallEdits(ParserRuleContext call, CallTarget target, List<Edit> edits) {
    Token parenthesis =
        call instanceof PostgresParser.FunctionCallContext function
            ? function.open().getStart()
            : call.getToken(PostgresParser.OPEN, 0).getSymbol();
    edits.add(
        new Edit(
            call.getStart().getStartIndex(),
            parenthesis.getStartIndex(),
            QueryRenamer.getSeparator(call, call.getStart().getStartIndex() - 1)
                + target.nameSql()));
    List<PostgresParser.ExpressionContext> arguments =
        call.getRuleContexts(ParserRuleContext.class).stream()
            .flatMap(list -> list.getRuleContexts(PostgresParser.ExpressionContext.class).stream())
            .toList();
    for (var cast : target.argumentCasts().entrySet()) {
      ParserRuleContext argument = arguments.get(cast.getKey());
      int start = argument.getStart().getStartIndex();
      int end = argument.getStop().getStopIndex() + 1;
      boolean isOneToken = argument.getStart().equals(argument.getStop());
      if (!isOneToken) {
        edits.add(new Edit(start, start, "("));
      }
      edits.add(new Edit(end, end, (isOneToken ? "::" : ")::") + cast.getValue()));
    }
  }

  static ParserRuleContext parseTree(String sql) {
    try {
      return SqlParser.parseExpressionTree(sql);
    } catch (SqlException _) {
      return BoundedParser.parse(
          new StatementTokenizer(sql).readStatement(), PostgresParser::singleStatement);
    }
  }
}
