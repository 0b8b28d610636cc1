package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresBaseVisitor;
import dev.convoy.parser.grammar.PostgresLexer;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.parser.syntax.WindowDefinition;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Builds value expressions from a parse tree. */
final class TermBuilder extends PostgresBaseVisitor<Term> {
  static final int MAX_PARAMETER_NUMBER = 65_535;

  private final QueryBuilder queries;
  private final NestingLimit nesting;

  TermBuilder(QueryBuilder queries, NestingLimit nesting) {
    this.queries = queries;
    this.nesting = nesting;
  }

  Term buildTerm(ParserRuleContext context) {
    nesting.enter(1);
    Term term = context.accept(this);
    nesting.exit(1);
    return term;
  }

  @Nullable Term buildOptionalTerm(@Nullable ParserRuleContext context) {
    return context == null ? null : buildTerm(context);
  }

  List<Term> buildTerms(PostgresParser.@Nullable ExpressionsContext context) {
    return context == null ? List.of() : buildEach(context.expression());
  }

  private List<Term> buildEach(List<? extends ParserRuleContext> contexts) {
    List<Term> terms = new ArrayList<>(contexts.size());
    for (ParserRuleContext context : contexts) {
      terms.add(buildTerm(context));
    }
    return List.copyOf(terms);
  }

  /**
   * As in PostgreSQL, {@code (a AND b) AND c} is one chain, which decides whether it equals a
   * grouping key.
   */
  private static Term createChain(boolean isAnd, List<Term> operands) {
    return new Term.Logical(
        isAnd,
        operands.getFirst() instanceof Term.Logical first && first.isAnd() == isAnd
            ? ImmutableLists.concatenate(first.operands(), operands.subList(1, operands.size()))
            : operands);
  }

  private static Term negateIfPresent(@Nullable TerminalNode not, Term term) {
    return not == null ? term : new Term.Negation(term, !(term instanceof Term.Quantified));
  }

  private static Term createCall(String name, Term... arguments) {
    return new Term.FunctionCall(name, List.of(arguments));
  }

  @Override
  public Term visitBetween(PostgresParser.BetweenContext context) {
    return negateIfPresent(
        context.NOT(),
        new Term.Between(
            buildTerm(context.expression()),
            buildTerm(context.valueExpression(0)),
            buildTerm(context.valueExpression(1)),
            context.SYMMETRIC() != null));
  }

  @Override
  public Term visitIn(PostgresParser.InContext context) {
    Term operand = buildTerm(context.expression());
    return negateIfPresent(
        context.NOT(),
        context.subquery() == null
            ? new Term.In(
                operand,
                context.LITERAL_LIST() == null
                    ? buildTerms(context.expressions())
                    : LiteralListScanner.getItems(context.LITERAL_LIST()))
            : new Term.Quantified("=", false, operand, buildTerm(context.subquery())));
  }

  @Override
  public Term visitLike(PostgresParser.LikeContext context) {
    Term operand = buildTerm(context.expression());
    List<Term> patternAndEscape = buildEach(context.valueExpression());
    if (context.SIMILAR() != null) {
      return negateIfPresent(
          context.NOT(),
          new Term.Operator(
              "~", List.of(operand, new Term.FunctionCall("similar_to_escape", patternAndEscape))));
    }
    Term pattern =
        context.ESCAPE() == null
            ? patternAndEscape.getFirst()
            : new Term.FunctionCall("like_escape", patternAndEscape);
    return negateIfPresent(
        context.NOT(),
        new Term.Operator(context.LIKE() != null ? "~~" : "~~*", List.of(operand, pattern)));
  }

  @Override
  public Term visitQuantified(PostgresParser.QuantifiedContext context) {
    String symbol;
    if (context.comparisonOperator() != null) {
      symbol = getSymbol(context.comparisonOperator());
    } else if (context.otherOperator() != null) {
      symbol = getSymbol(context.otherOperator());
    } else {
      symbol = (context.NOT() != null ? "!" : "") + (context.LIKE() != null ? "~~" : "~~*");
    }
    return new Term.Quantified(
        symbol,
        context.ALL() != null,
        buildTerm(context.expression(0)),
        buildTerm(context.subquery() != null ? context.subquery() : context.expression(1)));
  }

  private static String getSymbol(PostgresParser.ComparisonOperatorContext context) {
    return context.NOT_EQUAL() != null ? "<>" : context.getText();
  }

  static String getSymbol(PostgresParser.OtherOperatorContext context) {
    return context.symbol == null
        ? context.getText()
        : context.symbol.getText().replace("!=", "<>");
  }

  @Override
  public Term visitComparison(PostgresParser.ComparisonContext context) {
    if (context.expression(0) instanceof PostgresParser.ComparisonContext) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "syntax error at or near \"" + context.comparisonOperator().getText() + "\"");
    }
    return new Term.Operator(
        getSymbol(context.comparisonOperator()), buildEach(context.expression()));
  }

  @Override
  public Term visitDistinctTest(PostgresParser.DistinctTestContext context) {
    Term notDistinct =
        new Term.NotDistinct(buildTerm(context.expression(0)), buildTerm(context.expression(1)));
    return context.NOT() != null ? notDistinct : new Term.Negation(notDistinct, true);
  }

  @Override
  public Term visitTest(PostgresParser.TestContext context) {
    Term operand = buildTerm(context.expression());
    return switch (context.getStop().getType()) {
      case PostgresLexer.TRUE, PostgresLexer.FALSE ->
          negateIfPresent(context.NOT(), new Term.BooleanTest(operand, context.TRUE() != null));
      case PostgresLexer.UNKNOWN ->
          negateIfPresent(context.NOT(), new Term.BooleanTest(operand, null));
      default -> new Term.NullTest(operand, context.NOT() != null || context.NOTNULL() != null);
    };
  }

  @Override
  public Term visitNegation(PostgresParser.NegationContext context) {
    return new Term.Negation(buildTerm(context.expression()), false);
  }

  @Override
  public Term visitConjunction(PostgresParser.ConjunctionContext context) {
    return createChain(true, buildChain(context));
  }

  @Override
  public Term visitDisjunction(PostgresParser.DisjunctionContext context) {
    return createChain(false, buildChain(context));
  }

  /**
   * Flattens a left-deep chain of one operator without recursion, so that its length is not
   * limited.
   */
  private List<Term> buildChain(PostgresParser.ExpressionContext chain) {
    List<PostgresParser.ExpressionContext> operands = new ArrayList<>();
    PostgresParser.ExpressionContext left = chain;
    while (chain.getClass().isInstance(left)) {
      operands.add(left.getRuleContext(PostgresParser.ExpressionContext.class, 1));
      left = left.getRuleContext(PostgresParser.ExpressionContext.class, 0);
    }
    operands.add(left);
    return buildEach(operands.reversed());
  }

  @Override
  public Term visitCast(PostgresParser.CastContext context) {
    return new Term.TypeCast(
        buildTerm(context.valueExpression()), Lexemes.getTypeName(context.typeName()));
  }

  @Override
  public Term visitSubscript(PostgresParser.SubscriptContext context) {
    Term array = buildTerm(context.valueExpression());
    if (context.COLON() != null) {
      // The default bounds also cover an array whose subscripts start at 0.
      return createCall(
          "array_slice",
          array,
          context.lower == null ? new Term.NumberLiteral("0") : buildTerm(context.lower),
          context.upper == null
              ? new Term.NumberLiteral(Integer.toString(Integer.MAX_VALUE - 1))
              : buildTerm(context.upper));
    }
    if (context.lower == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"]\"");
    }
    return new Term.Subscript(array, buildTerm(context.lower));
  }

  @Override
  public Term visitSigned(PostgresParser.SignedContext context) {
    Term operand = buildTerm(context.valueExpression());
    if (context.MINUS() != null && operand instanceof Term.NumberLiteral(String text)) {
      return new Term.NumberLiteral(text.startsWith("-") ? text.substring(1) : "-" + text);
    }
    return new Term.Operator(context.symbol.getText(), List.of(operand));
  }

  @Override
  public Term visitCollate(PostgresParser.CollateContext context) {

    Term operand = buildTerm(context.valueExpression());
    return new Term.Collated(operand, Lexemes.getCollationName(context.qualifiedName()));
  }

  @Override
  public Term visitAtTimeZone(PostgresParser.AtTimeZoneContext context) {
    return new Term.FunctionCall("timezone", buildEach(context.valueExpression().reversed()));
  }

  @Override
  public Term visitArithmetic(PostgresParser.ArithmeticContext context) {
    return new Term.Operator(context.symbol.getText(), buildEach(context.valueExpression()));
  }

  @Override
  public Term visitPrefixOperation(PostgresParser.PrefixOperationContext context) {
    return new Term.Operator(
        context.OTHER_OPERATOR().getText(), List.of(buildTerm(context.valueExpression())));
  }

  @Override
  public Term visitInfixOperation(PostgresParser.InfixOperationContext context) {
    return new Term.Operator(
        getSymbol(context.otherOperator()), buildEach(context.valueExpression()));
  }

  @Override
  public Term visitOverlaps(PostgresParser.OverlapsContext context) {
    List<Term> bounds = new ArrayList<>();
    for (Term period : buildEach(context.valueExpression())) {
      if (!(period instanceof Term.Row(List<Term> fields)) || fields.size() != 2) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "each operand of OVERLAPS must be a row of two values");
      }
      bounds.addAll(fields);
    }
    return new Term.FunctionCall("overlaps", List.copyOf(bounds));
  }

  @Override
  public Term visitLiteral(PostgresParser.LiteralContext context) {
    return switch (context.getStart().getType()) {
      case PostgresLexer.NUMBER -> new Term.NumberLiteral(context.getStart().getText());
      case PostgresLexer.TRUE, PostgresLexer.FALSE ->
          new Term.BooleanLiteral(context.TRUE() != null);
      case PostgresLexer.NULL -> new Term.NullLiteral();
      case PostgresLexer.DEFAULT -> new Term.DefaultValue();
      case PostgresLexer.PARAMETER -> {
        int number = Lexemes.parseInteger(context.getText().substring(1));
        if (number < 1 || number > MAX_PARAMETER_NUMBER) {
          throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        yield new Term.Parameter(number);
      }
      default -> visitString(context.string());
    };
  }

  @Override
  public Term visitString(PostgresParser.StringContext context) {
    return new Term.StringLiteral(
        Lexemes.getString(context),
        context.getStart().getStartIndex(),
        context.getStop().getStopIndex() + 1);
  }

  @Override
  public Term visitIntervalLiteral(PostgresParser.IntervalLiteralContext context) {
    String text = Lexemes.getString(context.string());
    if (context.intervalUnit() != null) {
      if (!text.matches(
          context.intervalUnit().SECOND() != null ? "\\s*[+-]?[\\d.]+\\s*" : "\\s*[+-]?\\d+\\s*")) {
        throw SqlException.createUnsupported(
            "an interval field after a literal that is not a whole number");
      }
      text += " " + Lexemes.getName(context.intervalUnit());
    }
    return new Term.TypeCast(new Term.StringLiteral(text), new TypeName("interval"));
  }

  @Override
  public Term visitTypedLiteral(PostgresParser.TypedLiteralContext context) {
    return new Term.TypeCast(
        visitString(context.string()), Lexemes.getTypeName(context.literalType()));
  }

  @Override
  public Term visitSubquery(PostgresParser.SubqueryContext context) {
    return new Term.Subquery(queries.buildQuery(context.query()));
  }

  @Override
  public Term visitParenthesized(PostgresParser.ParenthesizedContext context) {
    List<Term> terms = buildTerms(context.expressions());
    Term term = terms.size() == 1 ? terms.getFirst() : new Term.Row(terms);
    return context.label() == null
        ? term
        : new Term.FieldSelection(term, Lexemes.getName(context.label()));
  }

  @Override
  public Term visitRow(PostgresParser.RowContext context) {
    return new Term.Row(buildTerms(context.expressions()));
  }

  @Override
  public Term visitExists(PostgresParser.ExistsContext context) {
    return new Term.Exists(queries.buildQuery(context.subquery().query()));
  }

  @Override
  public Term visitArray(PostgresParser.ArrayContext context) {
    return context.subquery() != null
        ? new Term.ArraySubquery(queries.buildQuery(context.subquery().query()))
        : new Term.ArrayConstructor(buildTerms(context.expressions()));
  }

  @Override
  public Term visitCaseWhen(PostgresParser.CaseWhenContext context) {
    return new Term.CaseWhen(
        buildOptionalTerm(context.operand),
        buildEach(context.conditions),
        buildEach(context.results),
        context.otherwise == null ? new Term.NullLiteral() : buildTerm(context.otherwise));
  }

  @Override
  public Term visitCastCall(PostgresParser.CastCallContext context) {
    return new Term.TypeCast(
        buildTerm(context.expression()), Lexemes.getTypeName(context.typeName()));
  }

  @Override
  public Term visitExtract(PostgresParser.ExtractContext context) {
    Term field =
        context.string() != null
            ? visitString(context.string())
            : new Term.StringLiteral(Lexemes.getName(context.identifier()));
    return createCall("extract", field, buildTerm(context.expression()));
  }

  @Override
  public Term visitPosition(PostgresParser.PositionContext context) {
    return new Term.FunctionCall("position", buildEach(context.valueExpression().reversed()));
  }

  @Override
  public Term.FunctionCall visitSubstring(PostgresParser.SubstringContext context) {
    List<Term> arguments = new ArrayList<>(buildTerms(context.expressions()));
    if (context.placing != null) {
      arguments.add(buildTerm(context.placing));
    }
    if (context.from != null || context.length != null) {
      arguments.add(context.from == null ? new Term.NumberLiteral("1") : buildTerm(context.from));
    }
    if (context.length != null) {
      arguments.add(buildTerm(context.length));
      if (context.placing == null
          && arguments.stream().skip(1).allMatch(Term.StringLiteral.class::isInstance)) {
        throw SqlException.createUnsupported(
            "SUBSTRING with a SQL pattern and an escape character");
      }
    }
    // Without key words it is an ordinary call, which a user's function may overload.
    boolean hasKeywords = arguments.size() > context.expressions().expression().size();
    return new Term.FunctionCall(
        Lexemes.getName(context),
        List.copyOf(arguments),
        false,
        false,
        List.of(),
        false,
        null,
        null,
        hasKeywords ? Term.FunctionCall.BUILT_IN_SCHEMA : null,
        List.of(),
        null,
        new Term.TextOffset(context.getStart().getStartIndex()));
  }

  @Override
  public Term visitTrim(PostgresParser.TrimContext context) {
    String name =
        context.LEADING() != null ? "ltrim" : context.TRAILING() != null ? "rtrim" : "btrim";
    return new Term.FunctionCall(
        name,
        Stream.concat(buildTerms(context.source).stream(), buildTerms(context.characters).stream())
            .toList());
  }

  @Override
  public Term visitKeywordFunction(PostgresParser.KeywordFunctionContext context) {
    if (context.CURRENT_TIME() != null) {
      throw SqlException.createUnsupported("type timetz");
    }
    if (context.NUMBER() != null) {
      return new Term.TypeCast(
          new Term.FunctionCall(context.getStart().getText().toLowerCase(Locale.ROOT), List.of()),
          new TypeName(
              context.LOCALTIME() != null
                  ? "time"
                  : context.LOCALTIMESTAMP() != null ? "timestamp" : "timestamptz",
              List.of(Lexemes.parseInteger(context.NUMBER().getText())),
              false));
    }
    return createCall(Lexemes.getName(context));
  }

  @Override
  public Term visitCall(PostgresParser.CallContext context) {
    Term.FunctionCall call = visitFunctionCall(context.functionCall());
    boolean isWithinGroup = context.WITHIN() != null;
    if (isWithinGroup && (call.isDistinct() || !call.orderBy().isEmpty())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot use DISTINCT or ORDER BY with WITHIN GROUP");
    }
    WindowDefinition over = null;
    if (context.OVER() != null) {
      over =
          context.identifier() != null
              ? new WindowDefinition(
                  Lexemes.getName(context.identifier()), List.of(), List.of(), null)
              : queries.buildWindow(context.windowDefinition());
    }
    return new Term.FunctionCall(
        call.name(),
        call.arguments(),
        call.isStar(),
        call.isDistinct(),
        isWithinGroup ? queries.buildSortItems(context.orderBy()) : call.orderBy(),
        isWithinGroup,
        buildOptionalTerm(context.expression()),
        over,
        call.schema(),
        call.argumentNames(),
        call.signature(),
        call.offset());
  }

  @Override
  public Term.FunctionCall visitFunctionCall(PostgresParser.FunctionCallContext context) {
    PostgresParser.FunctionNameContext name = context.functionName();
    PostgresParser.NamedArgumentsContext named = context.namedArguments();
    return new Term.FunctionCall(
        Lexemes.getName(name.label() != null ? name.label() : name),
        named == null
            ? buildTerms(context.expressions())
            : ImmutableLists.concatenate(
                buildTerms(context.expressions()), buildEach(named.expression())),
        context.STAR() != null,
        context.DISTINCT() != null,
        queries.buildSortItems(context.orderBy()),
        false,
        null,
        null,
        SchemaQualifiers.findFunctionSchema(name),
        named == null ? List.of() : named.identifier().stream().map(Lexemes::getName).toList(),
        context.string() == null ? null : Lexemes.getString(context.string()),
        new Term.TextOffset(context.getStart().getStartIndex()));
  }

  @Override
  public Term visitName(PostgresParser.NameContext context) {
    List<String> parts = new ArrayList<>();
    parts.add(Lexemes.getName(context.identifier()));
    context.label().forEach(label -> parts.add(Lexemes.getName(label)));
    return context.STAR() != null
        ? new Term.Star(List.copyOf(parts))
        : new Term.Name(List.copyOf(parts));
  }
}
