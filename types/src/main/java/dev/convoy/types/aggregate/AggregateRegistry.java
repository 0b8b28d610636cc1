package dev.convoy.types.aggregate;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves aggregate calls by PostgreSQL's rules, and creates their accumulators. */
public final class AggregateRegistry {
  /** Merges partial counts: a bigint sum that is 0 for no input. */
  public static final String SUM_COUNTS = "sum_counts";

  /** Merges partial sums of integers: a bigint sum that is NULL for no input. */
  public static final String SUM_BIGINTS = "sum_bigints";

  private static final Set<String> ORDERED_SET_NAMES =
      Set.of("percentile_cont", "percentile_disc", "mode");
  private static final Set<String> VARIANCE_NAMES =
      Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
  private static final Set<String> REGRESSION_NAMES =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_count",
          "regr_avgx",
          "regr_avgy",
          "regr_sxx",
          "regr_syy",
          "regr_sxy",
          "regr_slope",
          "regr_intercept",
          "regr_r2");
  private static final Set<String> OTHER_NAMES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "bit_xor",
          "string_agg",
          "array_agg",
          "any_value",
          SUM_COUNTS,
          SUM_BIGINTS);

  private AggregateRegistry() {}

  public static boolean isAggregate(String name) {
    return OTHER_NAMES.contains(name)
        || JsonAggregates.containsAggregate(name)
        || VARIANCE_NAMES.contains(name)
        || REGRESSION_NAMES.contains(name)
        || isOrderedSet(name);
  }

  /** Returns whether the aggregate requires WITHIN GROUP. */
  public static boolean isOrderedSet(String name) {
    return ORDERED_SET_NAMES.contains(name);
  }

  /** Returns whether the state grows with the row count, so that merging it takes linear time. */
  public static boolean isHolistic(String name) {
    return isOrderedSet(name) || isOrderSensitive(name);
  }

  /**
   * Returns whether DISTINCT compares only the sort keys of a call. A json argument has no
   * equality, so the binder passes the values from which it was converted as the keys.
   */
  public static boolean isDistinctByOrder(List<SqlType> argumentTypes, int sortKeyCount) {
    return sortKeyCount > 0 && argumentTypes.equals(List.of(SqlType.JSON));
  }

  /** Returns whether the result depends on the order of the input rows. */
  public static boolean isOrderSensitive(String name) {
    return name.equals("string_agg")
        || name.equals("array_agg")
        || JsonAggregates.containsAggregate(name);
  }

  /**
   * Resolves a call; {@code count} without arguments is count(*). {@code orderTypes} are the types
   * of the ORDER BY or WITHIN GROUP keys. Raises 42883 if there is no such overload.
   */
  public static AggregateSignature resolve(
      String name, List<SqlType> argumentTypes, List<SqlType> orderTypes) {
    List<SqlType> knownOrderTypes =
        orderTypes.stream().map(AggregateRegistry::resolveUnknown).toList();
    AggregateSignature signature =
        isOrderedSet(name)
            ? resolveOrderedSet(name, argumentTypes, knownOrderTypes)
            : resolvePlain(name, argumentTypes, knownOrderTypes);
    if (signature == null) {
      List<SqlType> types = new ArrayList<>(argumentTypes);
      if (isOrderedSet(name)) {
        types.addAll(orderTypes);
      }
      List<String> typeNames =
          types.stream().map(type -> removeModifiers(type).toString()).toList();
      boolean isAmbiguous =
          argumentTypes.equals(List.of(SqlType.UNKNOWN))
              && (name.equals("sum") || name.equals("avg"));
      throw isAmbiguous
          ? new SqlException(
              SqlState.AMBIGUOUS_FUNCTION,
              "function " + name + "(" + String.join(", ", typeNames) + ") is not unique")
          : ErrorDetail.UndefinedName.createCallError(name, typeNames);
    }
    return signature;
  }

  private static @Nullable AggregateSignature resolvePlain(
      String name, List<SqlType> types, List<SqlType> orderTypes) {
    if (types.isEmpty()) {
      return name.equals("count")
          ? new AggregateSignature(name, types, orderTypes, SqlType.BIGINT)
          : null;
    }
    if (JsonAggregates.containsAggregate(name)) {
      return JsonAggregates.resolveCall(
          name, types.stream().map(AggregateRegistry::resolveUnknown).toList(), orderTypes);
    }
    SqlType stringType = types.contains(SqlType.BYTEA) ? SqlType.BYTEA : SqlType.TEXT;
    if (types.size() == 2
        && REGRESSION_NAMES.contains(name)
        && types.stream().allMatch(AggregateRegistry::isCoercibleToDouble)) {
      return new AggregateSignature(
          name,
          List.of(SqlType.DOUBLE, SqlType.DOUBLE),
          orderTypes,
          name.equals("regr_count") ? SqlType.BIGINT : SqlType.DOUBLE);
    }
    if (types.size() == 2
        && name.equals("string_agg")
        && types.stream()
            .allMatch(type -> TypeCoercion.canCoerce(type, stringType, CoercionContext.IMPLICIT))) {
      SqlType collated =
          stringType.inheritCollation(types.getFirst()).inheritCollation(types.getLast());
      return new AggregateSignature(name, List.of(collated, collated), orderTypes, collated);
    }
    if (types.size() != 1) {
      return null;
    }
    SqlType type = types.getFirst();
    if (type.kind() == TypeKind.UNKNOWN) {
      type =
          switch (name) {
            case "bool_and", "bool_or", "every" -> SqlType.BOOLEAN;
            default -> VARIANCE_NAMES.contains(name) ? SqlType.DOUBLE : SqlType.TEXT;
          };
    }
    SqlType resultType = getUnaryResultType(name, type);
    if (resultType == null && type.equals(SqlType.TIME)) {
      return resolvePlain(name, List.of(SqlType.INTERVAL), orderTypes);
    }
    if (resultType == null && type.isOid()) {
      return resolvePlain(name, List.of(SqlType.BIGINT), orderTypes);
    }
    return resultType == null
        ? null
        : new AggregateSignature(name, List.of(type), orderTypes, resultType);
  }

  private static @Nullable SqlType getUnaryResultType(String name, SqlType type) {
    boolean isExact = type.isInteger() || type.kind() == TypeKind.NUMERIC;
    boolean isFloatingPoint = type.getPhysicalType() == PhysicalType.DOUBLE;
    SqlType averageType = isExact ? SqlType.NUMERIC : isFloatingPoint ? SqlType.DOUBLE : null;
    boolean isInterval = type.kind() == TypeKind.INTERVAL;
    return switch (name) {
      case "count" -> SqlType.BIGINT;
      case "sum" -> {
        if (isExact) {
          yield type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER
              ? SqlType.BIGINT
              : SqlType.NUMERIC;
        }
        yield isFloatingPoint || isInterval ? type : null;
      }
      case "avg" -> isInterval ? type : averageType;
      case "min", "max" ->
          switch (type.kind()) {
            case VARCHAR, NAME, BYTE_CHAR -> SqlType.TEXT.inheritCollation(type);
            case VECTOR -> {
              // PostgreSQL's aggregates compare an oidvector as an array, unlike its sort.
              BoxedValues.checkOrder(type, name);
              yield type;
            }
            default -> type.isOid() ? SqlType.OID : type;
          };
      case "any_value" -> type;
      case "bool_and", "bool_or", "every" -> type.kind() == TypeKind.BOOLEAN ? type : null;
      case "bit_and", "bit_or", "bit_xor" -> type.isInteger() ? type : null;
      case "array_agg" -> {
        if (type.elementType() != null) {
          throw SqlException.createUnsupported("array_agg of an array (a multidimensional array)");
        }
        yield SqlType.createArray(type);
      }
      case SUM_COUNTS, SUM_BIGINTS -> type.isInteger() ? SqlType.BIGINT : null;
      default -> VARIANCE_NAMES.contains(name) ? averageType : null;
    };
  }

  private static @Nullable AggregateSignature resolveOrderedSet(
      String name, List<SqlType> types, List<SqlType> orderTypes) {
    if (orderTypes.size() != 1 || types.size() != (name.equals("mode") ? 0 : 1)) {
      return null;
    }
    SqlType valueType = orderTypes.getFirst();
    if (name.equals("mode")) {
      return new AggregateSignature(name, types, orderTypes, valueType);
    }
    if (name.equals("percentile_cont") && valueType.kind() == TypeKind.TIME) {
      valueType = SqlType.INTERVAL;
    }
    if (name.equals("percentile_cont") && valueType.kind() != TypeKind.INTERVAL) {
      if (!isCoercibleToDouble(valueType)) {
        return null;
      }
      valueType = SqlType.DOUBLE;
    }
    SqlType elementType = types.getFirst().elementType();
    if (!isCoercibleToDouble(elementType == null ? types.getFirst() : elementType)) {
      return null;
    }
    return elementType == null
        ? new AggregateSignature(name, List.of(SqlType.DOUBLE), List.of(valueType), valueType)
        : new AggregateSignature(
            name,
            List.of(SqlType.createArray(SqlType.DOUBLE)),
            List.of(valueType),
            SqlType.createArray(valueType));
  }

  private static boolean isCoercibleToDouble(SqlType type) {
    return type.isInteger()
        || type.kind() == TypeKind.NUMERIC
        || type.kind() == TypeKind.UNKNOWN
        || type.getPhysicalType() == PhysicalType.DOUBLE;
  }

  private static SqlType resolveUnknown(SqlType type) {
    return type.kind() == TypeKind.UNKNOWN ? SqlType.TEXT : type;
  }

  private static SqlType removeModifiers(SqlType type) {
    return type.elementType() == null ? TypeCoercion.removeModifiers(type) : type;
  }

  /** Creates the accumulator of a call without DISTINCT, ORDER BY and WITHIN GROUP. */
  public static Accumulator createAccumulator(AggregateSignature signature) {
    String name = signature.name();
    if (isHolistic(name)) {
      return createAccumulator(signature, List.of(), false);
    }
    if (name.equals("count")) {
      return new CountAccumulator();
    }
    SqlType type = signature.argumentTypes().getFirst();
    boolean isLong = type.getPhysicalType() == PhysicalType.LONG;
    return switch (name) {
      case "sum", "avg", SUM_BIGINTS, SUM_COUNTS ->
          createSumAccumulator(name, type, signature.resultType());
      case "min", "bool_and", "every" ->
          isLong
              ? new LongReductionAccumulator(LongReductionAccumulator.Operation.MIN)
              : new ExtremeAccumulator(type, -1);
      case "max", "bool_or" ->
          isLong
              ? new LongReductionAccumulator(LongReductionAccumulator.Operation.MAX)
              : new ExtremeAccumulator(type, 1);
      case "any_value" -> new ExtremeAccumulator(type, 0);
      case "bit_and" -> new LongReductionAccumulator(LongReductionAccumulator.Operation.AND);
      case "bit_or" -> new LongReductionAccumulator(LongReductionAccumulator.Operation.OR);
      case "bit_xor" -> new LongReductionAccumulator(LongReductionAccumulator.Operation.XOR);
      default ->
          type.getPhysicalType() == PhysicalType.DOUBLE
              ? new MomentAccumulator(name)
              : new ExactVarianceAccumulator(name, type);
    };
  }

  /**
   * Creates the accumulator of any call. Its batches hold the arguments, then the sort keys, to
   * which {@code order} refers. DISTINCT without ORDER BY sorts by the arguments, as PostgreSQL
   * does.
   */
  public static Accumulator createAccumulator(
      AggregateSignature signature, List<AggregateOrder> order, boolean isDistinct) {
    String name = signature.name();
    if (order.isEmpty() && !isDistinct && !isHolistic(name)) {
      return createAccumulator(signature);
    }
    List<SqlType> types = new ArrayList<>(signature.argumentTypes());
    types.addAll(signature.orderTypes());
    List<AggregateOrder> completeOrder = new ArrayList<>(order);
    boolean comparesArguments =
        isDistinct && !isDistinctByOrder(signature.argumentTypes(), order.size());
    for (int i = 0; comparesArguments && i < signature.argumentTypes().size(); i++) {
      completeOrder.add(new AggregateOrder(i, false, false));
    }
    GroupFinisher finisher =
        isHolistic(name)
            ? GroupFinishers.createHolistic(name)
            : GroupFinishers.createDelegating(
                createAccumulator(signature), signature.argumentTypes());
    if (isOrderedSet(name)
        && !order.isEmpty()
        && Set.of(PhysicalType.LONG, PhysicalType.DOUBLE)
            .contains(types.getLast().getPhysicalType())) {
      return new CollectingAccumulator(
          types,
          List.of(),
          false,
          GroupFinishers.createValueSorting(finisher, order.getFirst().isDescending()));
    }
    return new CollectingAccumulator(types, completeOrder, isDistinct, finisher);
  }

  private static Accumulator createSumAccumulator(String name, SqlType type, SqlType resultType) {
    boolean isAverage = name.equals("avg");
    if (type.kind() == TypeKind.INTERVAL) {
      return new IntervalSumAccumulator(isAverage);
    }
    if (type.getPhysicalType() == PhysicalType.DOUBLE) {
      return new DoubleSumAccumulator(isAverage, resultType);
    }
    ExactSumAccumulator.Result result =
        switch (name) {
          case "avg" -> ExactSumAccumulator.Result.AVERAGE;
          case SUM_COUNTS -> ExactSumAccumulator.Result.SUM_OR_ZERO;
          default -> ExactSumAccumulator.Result.SUM;
        };
    return new ExactSumAccumulator(type, result);
  }
}
