package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Collects the qualified names of the user's types and functions in one text, and finds where to
 * write them.
 */
public final class NameQualifier {
  private final Map<TypeName, String> typeNames = new HashMap<>();
  private final Map<Term.FunctionCall, String> functionNames = new HashMap<>();

  /** Replaces the code points from {@code start} to before {@code end}. */
  public record Edit(int start, int end, String text) {
    static Edit of(ParserRuleContext node, String text) {
      return new Edit(node.getStart().getStartIndex(), node.getStop().getStopIndex() + 1, text);
    }
  }

  public void addType(TypeName type, String sql) {
    typeNames.put(type, sql);
  }

  public void addCall(Term.FunctionCall call, String nameSql) {
    functionNames.put(call, nameSql);
  }

  /**
   * {@code sql} is a statement or an expression. The edits also normalize the spacing around each
   * name.
   */
  public List<Edit> listEdits(String sql) {
    if (typeNames.isEmpty() && functionNames.isEmpty()) {
      return List.of();
    }
    ParserRuleContext tree = parseTree(sql);
    List<Edit> edits = new ArrayList<>();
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
              default -> Edit.of(type, text);
            });
      }
    }
    for (var literal : QueryScopes.findNodes(tree, PostgresParser.TypedLiteralContext.class)) {
      String text = typeNames.get(Lexemes.getTypeName(literal.literalType()));
      int end = literal.getStop().getStopIndex() + 1;
      if (text != null) {
        Collections.addAll(
            edits, Edit.of(literal.literalType(), ""), new Edit(end, end, "::" + text));
      }
    }
    for (var call : QueryScopes.findNodes(tree, PostgresParser.FunctionCallContext.class)) {
      String text = functionNames.get(new QueryBuilder().getTermBuilder().visitFunctionCall(call));
      if (text != null) {
        edits.add(
            new Edit(
                call.getStart().getStartIndex(), call.open().getStart().getStartIndex(), text));
      }
    }
    return edits;
  }

  private static ParserRuleContext parseTree(String sql) {
    try {
      return SqlParser.parseExpressionTree(sql);
    } catch (SqlException _) {
      return BoundedParser.parse(
          new StatementTokenizer(sql).readStatement(), PostgresParser::singleStatement);
    }
  }
}
