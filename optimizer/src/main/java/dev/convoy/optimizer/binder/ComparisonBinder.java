package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds infix operators and predicates. A scalar operand is a row of one value, so both take the
 * same path.
 */
final class ComparisonBinder {
  private static final Map<String, ComparisonOperator> OPERATORS =
      Map.of(
          "=",
          ComparisonOperator.EQUAL,
          "<>",
          ComparisonOperator.NOT_EQUAL,
          "<",
          ComparisonOperator.LESS,
          "<=",
          ComparisonOperator.LESS_OR_EQUAL,
          ">",
          ComparisonOperator.GREATER,
          ">=",
          ComparisonOperator.GREATER_OR_EQUAL);
  private static final Map<String, String> NEGATED_SYMBOLS =
      Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

  private final Scope scope;
  private final BindingContext context;
  private final ExpressionBinder expressions;

  ComparisonBinder(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.context = scope.context();
    this.expressions = expressions;
  }

  /**
   * Returns the fields of a row constructor or whole-row reference, or the one value of any other
   * term.
   */
  private List<Expression> bindRow(Term term) {
    return switch (term) {
      case Term.Row(List<Term> fields) ->
          fields.stream()
              .flatMap(
                  field ->
                      (field instanceof Term.Star star
                              ? new CompositeValues(scope, expressions).getFields(star)
                              : List.of(expressions.bindTerm(field)))
                          .stream())
              .toList();
      case Term.Star(List<String> qualifier) -> scope.resolveRowValues(qualifier);
      default -> List.of(bindCompared(term));
    };
  }

  /**
   * A COLLATE clause does not affect a comparison. It must not make an untyped value text, since
   * the other operand decides that type.
   */
  private Expression bindCompared(Term term) {
    Term operand = term.removeCollation();
    boolean isUntyped =
        operand instanceof Term.StringLiteral
            || (operand instanceof Term.Parameter && scope.arguments() == null);
    return expressions.bindTerm(isUntyped && !context.collations.isLegacy() ? operand : term);
  }

  private List<Expression> bindSharedRow(Term term) {
    if (term instanceof Term.Star) {
      throw SqlException.createUnsupported("a whole row as an operand of BETWEEN, ANY or ALL");
    }
    return shareValues(bindRow(term));
  }

  private List<Expression> shareValues(List<Expression> values) {
    return values.stream().map(context.deferredValues::shareValue).toList();
  }

  /**
   * Binds the right operand of a comparison, where a subquery may have several columns if the left
   * operand is a row.
   */
  private List<Expression> bindRightRow(Term left, Term right) {
    if (left instanceof Term.Row && right instanceof Term.Subquery(Query query)) {
      return List.copyOf(
          context.deferredValues.addSingleRowSubquery(
              QueryBinder.bindQuery(scope, query).createUnorderedPlan(context)));
    }
    return bindRow(right);
  }

  Expression bindInfix(String symbol, Term left, Term right) {

    if (!OPERATORS.containsKey(symbol)) {
      List<Expression> operands =
          new DomainArrays(context)
              .convertLiterals(symbol, expressions.bindOperands(List.of(left, right)));
      return symbol.equals("||")
          ? new DomainValues(context)
              .withResultDomain(bindConcatenation(operands), symbol, operands)
          : context.factory.createCall(symbol, operands);
    }

    if (isWholeRow(left) || isWholeRow(right)) {
      return compareRecords(OPERATORS.get(symbol), left, right);
    }
    if (left instanceof Term.Row && right instanceof Term.Subquery) {
      List<Expression> subqueryRow = bindRightRow(left, right);
      return compareRows(symbol, bindRow(left), subqueryRow);
    }
    return compareRows(symbol, bindRow(left), bindRow(right));
  }

  /** An int2vector or oidvector beside a string is printed. */
  private Expression bindConcatenation(List<Expression> values) {
    boolean hasString = values.stream().anyMatch(value -> TypeCoercion.isString(value.type()));
    List<Expression> operands =
        values.stream()
            .map(
                value ->
                    hasString && value.type().kind() == TypeKind.VECTOR
                        ? context.coerce(value, SqlType.TEXT, CoercionContext.EXPLICIT)
                        : value)
            .toList();
    return ZeroBasedArrays.convertResult(
        context, "||", operands, context.factory.createCall("||", operands));
  }

  private boolean isWholeRow(Term term) {
    return CompositeValues.resolveWholeRow(scope, term) instanceof Term.Star;
  }

  private Expression compareRecords(ComparisonOperator operator, Term left, Term right) {
    return bindRecord(left).compareWith(operator, bindRecord(right), context.factory);
  }

  private RecordValue bindRecord(Term term) {
    return switch (CompositeValues.resolveWholeRow(scope, term)) {
      case Term.Star star ->
          new RecordValue(
              bindRow(star),
              new Not(new IsNull(new CompositeValues(scope, expressions).bindRowPresence(star))));
      case Term.Row row -> new RecordValue(bindSharedRow(row), Constant.TRUE);
      default ->
          throw SqlException.createUnsupported(
              "a comparison of a whole row with anything but a whole row or a row constructor");
    };
  }

  private Expression compareRows(String symbol, List<Expression> left, List<Expression> right) {
    ComparisonOperator operator = OPERATORS.get(symbol);
    if (operator != null) {
      return compareRows(operator, left, right);
    }
    if (left.size() != 1) {
      throw SqlException.createUnsupported("operator " + symbol + " between rows");
    }
    return context.coerceArgument(
        "ANY and ALL",
        context.factory.createCall(symbol, List.of(left.getFirst(), right.getFirst())),
        SqlType.BOOLEAN);
  }

  private Expression compareRows(
      ComparisonOperator operator, List<Expression> left, List<Expression> right) {
    if (left.size() != right.size() || left.isEmpty()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    if (left.size() == 1) {
      List<Expression> operands =
          new DomainArrays(context)
              .convertLiterals("=", List.of(left.getFirst(), right.getFirst()));
      return context.factory.createComparison(operator, operands.getFirst(), operands.getLast());
    }
    return switch (operator) {
      case EQUAL, NOT_DISTINCT, IDENTICAL -> new And(compareFields(operator, left, right));
      case NOT_EQUAL -> new Or(compareFields(operator, left, right));
      case LESS, LESS_OR_EQUAL ->
          compareInOrder(ComparisonOperator.LESS, operator, shareValues(left), shareValues(right));
      case GREATER, GREATER_OR_EQUAL ->
          compareInOrder(
              ComparisonOperator.GREATER, operator, shareValues(left), shareValues(right));
    };
  }

  private List<Expression> compareFields(
      ComparisonOperator operator, List<Expression> left, List<Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(
            index -> context.factory.createComparison(operator, left.get(index), right.get(index)))
        .toList();
  }

  /**
   * The first pair that is unequal or has a NULL decides, so a NULL there gives NULL whatever
   * follows.
   */
  private Expression compareInOrder(
      ComparisonOperator strictOperator,
      ComparisonOperator operator,
      List<Expression> left,
      List<Expression> right) {
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < left.size() - 1; index++) {
      operands.add(
          new Coalesce(
              List.of(
                  context.factory.createComparison(
                      ComparisonOperator.NOT_EQUAL, left.get(index), right.get(index)),
                  Constant.TRUE)));
      operands.add(
          context.factory.createComparison(strictOperator, left.get(index), right.get(index)));
    }
    operands.add(context.factory.createComparison(operator, left.getLast(), right.getLast()));
    return new Case(List.copyOf(operands));
  }

  Expression bindNullTest(Term.NullTest test) {
    Term operand = CompositeValues.resolveWholeRow(scope, test.operand());
    // An untyped parameter stays untyped here, so that "$1 IS NULL OR x = $1" takes the type of x.
    return Expressions.createConjunction(
        bindRow(operand).stream()
            .map(
                field -> {
                  Expression isNull =
                      field instanceof Constant constant
                          ? new Constant(SqlType.BOOLEAN, constant.value() == null)
                          : new IsNull(field);
                  return test.isNegated() ? new Not(isNull) : isNull;
                })
            .toList());
  }

  Expression bindNotDistinct(Term.NotDistinct test) {
    if (isWholeRow(test.left()) || isWholeRow(test.right())) {
      return compareRecords(ComparisonOperator.NOT_DISTINCT, test.left(), test.right());
    }
    return compareRows(
        ComparisonOperator.NOT_DISTINCT, bindRow(test.left()), bindRow(test.right()));
  }

  Expression bindBetween(Term.Between between) {
    List<Expression> operand = bindSharedRow(between.operand());
    List<Expression> lower = bindSharedRow(between.lower());
    List<Expression> upper = bindSharedRow(between.upper());
    Expression range = createRange(operand, lower, upper);
    return between.isSymmetric()
        ? new Or(List.of(range, createRange(operand, upper, lower)))
        : range;
  }

  private Expression createRange(
      List<Expression> operand, List<Expression> first, List<Expression> last) {
    return new And(List.of(compareRows(">=", operand, first), compareRows("<=", operand, last)));
  }

  Expression bindIn(Term.In in) {
    if (isWholeRow(in.operand())) {
      return new Or(
          in.candidates().stream()
              .map(candidate -> bindInfix("=", in.operand(), candidate))
              .toList());
    }
    List<Expression> operand = bindSharedRow(in.operand());
    if (in.operand() instanceof Term.Row) {
      List<Expression> matches =
          in.candidates().stream()
              .map(
                  candidate ->
                      isWholeRow(candidate)
                          ? bindInfix("=", in.operand(), candidate)
                          : compareRows("=", operand, bindRightRow(in.operand(), candidate)))
              .toList();
      return matches.size() == 1 ? matches.getFirst() : new Or(matches);
    }
    return context.factory.createInList(
        operand.getFirst(), bindCandidates(operand.getFirst(), in.candidates()));
  }

  /**
   * Binds an IN list. As in PostgreSQL, two or more entries that read no column of this block are
   * converted to their common type with the operand, if there is one: a real is in {@code (0.1,
   * 0.3)} although it does not equal 0.1.
   */
  private List<Expression> bindCandidates(Expression operand, List<Term> terms) {
    SqlType operandType = operand.type();
    List<Expression> candidates = new ArrayList<>();
    List<Integer> constantIndexes = new ArrayList<>();
    for (Term term : terms) {
      int firstReferenceIndex = context.referencedBlocks.size();
      candidates.add(
          new DomainArrays(context)
              .convertLiterals("=", List.of(operand, bindCompared(term)))
              .getLast());
      if (!context
          .referencedBlocks
          .subList(firstReferenceIndex, context.referencedBlocks.size())
          .contains(scope.block())) {
        constantIndexes.add(candidates.size() - 1);
      }
    }
    List<SqlType> types =
        Stream.concat(
                Stream.of(operandType),
                constantIndexes.stream().map(index -> candidates.get(index).type()))
            .map(TypeCoercion::removeModifiers)
            .filter(type -> type.kind() != TypeKind.UNKNOWN)
            .distinct()
            .toList();
    boolean hasCommonType =
        types.stream()
            .anyMatch(
                target ->
                    types.stream()
                        .allMatch(
                            source ->
                                TypeCoercion.canCoerce(source, target, CoercionContext.IMPLICIT)));
    if (constantIndexes.size() > 1 && hasCommonType) {
      SqlType commonType = TypeCoercion.removeModifiers(TypeCoercion.getCommonType("IN", types));
      constantIndexes.forEach(
          index -> candidates.set(index, context.coerce(candidates.get(index), commonType)));
    }
    return candidates;
  }

  Expression bindQuantified(Term.Quantified quantified) {
    if (!(quantified.right() instanceof Term.Subquery(Query query))) {
      return bindQuantifiedArray(quantified);
    }
    // As in PostgreSQL, the subquery is the first to give a parameter its type.
    PlanNode plan = QueryBinder.bindQuery(scope, query).createUnorderedPlan(context);
    List<Expression> left =
        OPERATORS.containsKey(quantified.symbol()) || !(quantified.left() instanceof Term.Collated)
            ? bindSharedRow(quantified.left())
            : shareValues(List.of(expressions.bindTerm(quantified.left())));
    List<Expression> right = List.copyOf(plan.getOutputColumns());
    if (left.size() != right.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "subquery has too " + (right.size() > left.size() ? "many" : "few") + " columns");
    }
    if (left.size() == 1 && !OPERATORS.containsKey(quantified.symbol())) {
      List<Expression> operands =
          context.collations.unifyQuantified(quantified, left.getFirst(), right.getFirst());
      left = operands.subList(0, 1);
      right = operands.subList(1, 2);
    }
    // x op ALL s is NOT (x negated_op ANY s).
    String negatedSymbol = quantified.isAll() ? NEGATED_SYMBOLS.get(quantified.symbol()) : null;
    Expression test =
        context.parameters.inferTypes(
            compareRows(
                Objects.requireNonNullElse(negatedSymbol, quantified.symbol()), left, right));
    if (scope.block().readsGroups()) {
      test = scope.block().grouping.keys.replaceParts(test, quantified);
    }
    Column mark =
        context.deferredValues.addMarkSubquery(
            plan, quantified.isAll() && negatedSymbol == null ? new Not(test) : test);
    return quantified.isAll() ? new Not(mark) : mark;
  }

  private Expression bindQuantifiedArray(Term.Quantified quantified) {
    Expression left = context.deferredValues.shareValue(expressions.bindTerm(quantified.left()));
    Expression array = expressions.bindTerm(quantified.right());
    ComparisonOperator operator = OPERATORS.get(quantified.symbol());
    if (operator != null) {
      return context.factory.createQuantified(operator, quantified.isAll(), left, array);
    }
    boolean isNegated = quantified.symbol().startsWith("!");
    String prefix =
        switch (quantified.symbol().substring(isNegated ? 1 : 0)) {
          case "~~" -> "like";
          case "~~*" -> "ilike";
          default ->
              throw SqlException.createUnsupported(
                  "operator " + quantified.symbol() + " with ANY or ALL of an array");
        };
    Expression match =
        context.factory.createCall(
            prefix + (quantified.isAll() != isNegated ? "_all" : "_any"),
            context.collations.unifyQuantified(quantified, left, array));
    return isNegated ? new Not(match) : match;
  }
}
