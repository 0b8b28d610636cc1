package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.Collation;
import dev.convoy.types.DefaultCollation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.function.CastMode;
import dev.convoy.types.function.Casts;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.EvaluationContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Builds well-typed expressions: it resolves overloads, inserts casts, narrows the types of
 * constants and folds them.
 */
public final class ExpressionFactory {
  private static final Set<String> ARRAY_BUILDER_NAMES =
      Set.of("array", "array_append", "array_prepend", "array_cat", "array_replace", "||");

  private final EvaluationContext context;
  private final ObjectNames objectNames;
  private final ObjectNameCasts nameCasts;
  private final BiConsumer<Constant, Constant> literalListener;
  private final DefaultCollation defaultCollation;
  private boolean hasMergedNamesAsText;

  /** For rewrites of bound expressions, whose functions the binder has selected by collation. */
  public ExpressionFactory(EvaluationContext context) {
    this(context, DefaultCollation.C, ObjectNames.NONE, (_, _) -> {});
  }

  /** {@code literalListener} receives each untyped literal that gets a type, and its value. */
  public ExpressionFactory(
      EvaluationContext context,
      DefaultCollation defaultCollation,
      ObjectNames objectNames,
      BiConsumer<Constant, Constant> literalListener) {
    this.context = context;
    this.defaultCollation = defaultCollation;
    this.objectNames = objectNames;
    this.nameCasts = new ObjectNameCasts(this, objectNames);
    this.literalListener = literalListener;
  }

  /** Calls a function or operator. Raises 42883 or 42725. */
  public Expression createCall(String name, List<Expression> arguments) {
    CollatedCalls collatedCalls = new CollatedCalls(this);
    Expression result =
        collatedCalls.needsUnicode(arguments)
            ? collatedCalls.createCall(name, arguments)
            : createPlainCall(name, arguments);
    Collation collation = CollatedCalls.mergeCollations(arguments);
    return collation == null
        ? result
        : convert(result, result.type().withCollation(collation), false);
  }

  DefaultCollation getDefaultCollation() {
    return defaultCollation;
  }

  Expression createPlainCall(String name, List<Expression> arguments) {
    Expression lookup = nameCasts.tryCreateLookup(name, arguments);
    if (lookup != null) {
      return lookup;
    }
    List<Expression> converted =
        name.equals("greatest") || name.equals("least")
            ? unify(name.toUpperCase(Locale.ROOT), arguments)
            : nameCasts.formatArguments(name, arguments);
    converted =
        convertAll(
                converted,
                FunctionRegistry.resolve(name, widenNames(name, getTypes(converted)))
                    .argumentTypes())
            .stream()
            .map(ExpressionFactory::narrowNumeric)
            .toList();
    FunctionSignature signature =
        FunctionRegistry.resolve(
            name, getTypes(converted), ConstantEvaluator.getConstants(converted));
    if (name.equals("greatest") || name.equals("least")) {
      converted = convertAll(converted, signature.argumentTypes());
    }
    return ConstantEvaluator.foldNode(new Call(signature, converted), context);
  }

  /**
   * As {@link #createCall}, for a call that the caller knows not to fail on the values that reach
   * it.
   */
  public Expression createTotalCall(String name, List<Expression> arguments) {
    Expression expression = createCall(name, arguments);
    return expression instanceof Call call
        ? new Call(call.function().withoutFailure(), call.arguments())
        : expression;
  }

  /** Compares two operands in their comparison type. Raises 42883. */
  public Expression createComparison(
      ComparisonOperator operator, Expression left, Expression right) {
    Expression first = adaptConstant(left, right);
    Expression second = adaptConstant(right, first);
    SqlType type = getComparisonType(operator, first.type(), second.type());
    return ConstantEvaluator.foldNode(
        new Comparison(
            operator, convertForComparison(first, type), convertForComparison(second, type)),
        context);
  }

  private static SqlType getComparisonType(
      ComparisonOperator operator, SqlType left, SqlType right) {
    SqlType type = TypeCoercion.getComparisonType(left, right);
    if (operator.isLowerBound() || operator.isUpperBound()) {
      BoxedValues.checkOrder(type, "an ordering comparison");
    }
    return type;
  }

  /** Returns {@code operand IN (values)}; false for no value. */
  public Expression createInList(Expression operand, List<Expression> values) {
    Map<Expression, List<Constant>> constantsByOperand = new LinkedHashMap<>();
    List<Expression> disjuncts = new ArrayList<>();
    for (Expression value : values) {
      Cancellation.checkCancellation();
      Expression equality = createComparison(ComparisonOperator.EQUAL, operand, value);
      if (values.size() > 1
          && equality
              instanceof
              Comparison(ComparisonOperator _, Expression converted, Constant constant)) {
        constantsByOperand.computeIfAbsent(converted, key -> new ArrayList<>()).add(constant);
      } else {
        disjuncts.add(equality);
      }
    }
    constantsByOperand.forEach(
        (converted, constants) ->
            disjuncts.addFirst(new InList(converted, List.copyOf(constants))));
    return disjuncts.size() == 1
        ? disjuncts.getFirst()
        : ConstantEvaluator.foldNode(new Or(disjuncts), context);
  }

  /** Returns {@code left operator ANY (array)} or {@code left operator ALL (array)}. */
  public Expression createQuantified(
      ComparisonOperator operator, boolean isAll, Expression left, Expression array) {
    SqlType elementType =
        array.type().kind() == TypeKind.UNKNOWN ? SqlType.UNKNOWN : array.type().elementType();
    if (elementType == null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    SqlType type =
        TypeCoercion.removeModifiers(getComparisonType(operator, left.type(), elementType));
    Expression elements = convertCompared(array, SqlType.createArray(type));
    if (operator == (isAll ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)
        && elements instanceof Constant(SqlType _, List<?> values)) {
      Expression inList =
          createInList(
              left, values.stream().<Expression>map(value -> new Constant(type, value)).toList());
      return isAll ? ConstantEvaluator.foldNode(new Not(inList), context) : inList;
    }
    return createCall(
        operator.name().toLowerCase(Locale.ROOT) + (isAll ? "_all" : "_any"),
        List.of(convertCompared(left, type), elements));
  }

  /**
   * Converts {@code operand} to exactly {@code type}. Raises 42846 for an impossible explicit cast,
   * else 42804.
   */
  public Expression coerce(Expression operand, SqlType type, CoercionContext coercion) {
    if (!TypeCoercion.canCoerce(operand.type(), type, coercion)) {
      throw new SqlException(
          coercion == CoercionContext.EXPLICIT
              ? SqlState.CANNOT_COERCE
              : SqlState.DATATYPE_MISMATCH,
          "cannot cast type "
              + TypeCoercion.removeModifiers(operand.type())
              + " to "
              + TypeCoercion.removeModifiers(type));
    }
    return convert(operand, type, coercion == CoercionContext.EXPLICIT);
  }

  /** As {@link TypeCoercion#getCommonType}, but a NULL literal does not remove modifiers. */
  public SqlType getCommonType(String construct, List<Expression> branches) {
    return mergeTypes(
        construct,
        getTypes(
            branches.stream()
                .filter(branch -> !branch.equals(new Constant(SqlType.UNKNOWN, null)))
                .toList()));
  }

  /** As {@link #getCommonType}, for the types of the branches. */
  public SqlType mergeTypes(String construct, List<SqlType> types) {
    return TypeCoercion.getCommonType(construct, widenNames(types));
  }

  /** Returns whether {@link ObjectNames#mergesNamesAsText} has changed a type so far. */
  public boolean hasMergedNamesAsText() {
    return hasMergedNamesAsText;
  }

  /** Only the functions that build an array convert an argument to the type of another. */
  private List<SqlType> widenNames(String functionName, List<SqlType> types) {
    return ARRAY_BUILDER_NAMES.contains(functionName) ? widenNames(types) : types;
  }

  private List<SqlType> widenNames(List<SqlType> types) {
    if (types.stream().noneMatch(type -> TypeCoercion.isCatalogText(type.getScalarType()))
        || types.stream().map(SqlType::getScalarType).distinct().count() == 1
        || !objectNames.mergesNamesAsText()) {
      return types;
    }
    hasMergedNamesAsText = true;
    return types.stream()
        .map(
            type ->
                TypeCoercion.isCatalogText(type.getScalarType())
                    ? type.withScalarType(SqlType.TEXT)
                    : type)
        .toList();
  }

  /** Converts {@code branches} to their common type. */
  public List<Expression> unify(String construct, List<Expression> branches) {
    return convertAll(
        branches, Collections.nCopies(branches.size(), getCommonType(construct, branches)));
  }

  private Expression convert(Expression input, SqlType type, boolean isExplicit) {
    Expression operand = nameCasts.convertNames(input, type);
    if (type.hasObjectNames()
        && input instanceof Constant literal
        && input.type().kind() == TypeKind.UNKNOWN
        && operand instanceof Constant value) {
      literalListener.accept(literal, value);
    }
    if (operand.type().equals(type)) {
      return operand;
    }
    Cast cast = new Cast(operand, type, isExplicit);
    if (operand instanceof Constant literal && operand.type().kind() == TypeKind.UNKNOWN) {
      // A malformed literal is an error even if no row reaches it.
      Constant value = new Constant(type, ConstantEvaluator.evaluate(cast, context));
      literalListener.accept(literal, value);
      return value;
    }
    return ConstantEvaluator.foldNode(cast, context);
  }

  private List<Expression> convertAll(List<Expression> operands, List<SqlType> types) {
    return IntStream.range(0, operands.size())
        .mapToObj(i -> convert(operands.get(i), types.get(i), false))
        .toList();
  }

  private Expression convertForComparison(Expression operand, SqlType type) {
    return Casts.isIdentity(operand.type(), type) ? operand : convertCompared(operand, type);
  }

  /** As {@link #convert}, but a time outside the range of {@code type} keeps its order. */
  private Expression convertCompared(Expression operand, SqlType type) {
    return operand.type().kind() != TypeKind.UNKNOWN
            && Casts.canExceedTimeRange(operand.type(), type)
        ? ConstantEvaluator.foldNode(new Cast(operand, type, CastMode.COMPARISON), context)
        : convert(operand, type, false);
  }

  /**
   * Gives a constant the type of the expression it is compared with, if that is exact, so that the
   * latter needs no cast.
   */
  private Expression adaptConstant(Expression operand, Expression other) {
    if (!(operand instanceof Constant)) {
      return operand;
    }
    SqlType compared =
        TypeCoercion.removeModifiers(TypeCoercion.getComparisonType(operand.type(), other.type()));
    if (compared.kind() != TypeKind.NUMERIC) {
      return operand.type().kind() == TypeKind.UNKNOWN
          ? convert(operand, compared, false)
          : operand;
    }
    Expression exact = convert(operand, compared, false);
    if (other.type().kind() != TypeKind.UNKNOWN
        && convert(exact, other.type(), false) instanceof Constant adapted
        && convert(adapted, compared, false) instanceof Constant restored
        && BoxedValues.compare(restored.value(), ConstantEvaluator.evaluate(exact, context)) == 0) {
      return adapted;
    }
    return narrowNumeric(exact);
  }

  private static Expression narrowNumeric(Expression operand) {
    return operand instanceof Constant(SqlType _, BigDecimal value)
        ? new Constant(TypeCoercion.getNumericType(value), value)
        : operand;
  }

  private static List<SqlType> getTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  /** See {@link ConstantEvaluator#foldConstants}. */
  public Expression foldConstants(Expression expression) {
    return ConstantEvaluator.foldConstants(expression, context);
  }

  public EvaluationContext getEvaluationContext() {
    return context;
  }
}
