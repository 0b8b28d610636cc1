package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the domain of a value from those of its inputs, by PostgreSQL's rules. An expression has
 * the base type, and {@link BindingContext#domainValues} marks its instance.
 */
record DomainValues(BindingContext context) {
  @Nullable ColumnDescriptor findDeclaration(Expression value) {
    return context.domainValues.get(value);
  }

  /**
   * Returns {@code value} with the domain of {@code declaration}, or without one. That is a copy if
   * the domain changes, because the instance may have other uses.
   */
  @SuppressWarnings("unchecked") // A copy has the class of its original.
  <T extends Expression> T withDomain(T value, @Nullable ColumnDescriptor declaration) {
    Long domainId = getDomainId(declaration);
    if (Objects.equals(domainId, getDomainId(findDeclaration(value)))) {
      return value;
    }
    Expression copy =
        switch ((Expression) value) {
          case Column(int id, String name, SqlType type) -> new Column(id, name, type);
          case Constant constant -> new Constant(constant.type(), constant.value());
          default -> value.withOperands(value.getOperands());
        };
    Stream.of(context.declaredValues, context.castResults)
        .filter(values -> values.contains(value))
        .forEach(values -> values.add(copy));
    if (domainId != null) {
      context.domainValues.put(copy, declaration);
    }
    return (T) copy;
  }

  /** Returns {@code value} with the domain of {@code source}. */
  <T extends Expression> T copyDomain(T value, Expression source) {
    return withDomain(value, findDeclaration(source));
  }

  /** Returns a new column with the type and the domain of {@code source}. */
  Column createColumn(String name, Expression source) {
    return copyDomain(context.ids.createColumn(name, source.type()), source);
  }

  /**
   * Returns {@code result}, which is one of {@code inputs} as in CASE or UNION, with the domain
   * that they all have. An untyped NULL removes a domain, but not an array of one.
   */
  <T extends Expression> T withCommonDomain(T result, List<? extends Expression> inputs) {
    if (context.domainValues.isEmpty()) {
      return result;
    }
    ColumnDescriptor common = findCommonDeclaration(inputs);
    return withDomain(
        result,
        new DomainArrays(context).isDomainArray(common)
                || inputs.stream().noneMatch(DomainValues::isUntyped)
            ? common
            : null);
  }

  /** Returns {@code result}, that of the built-in function or operator {@code name}. */
  <T extends Expression> T withResultDomain(T result, String name, List<Expression> arguments) {
    if (context.domainValues.isEmpty() || arguments.isEmpty()) {
      return result;
    }
    List<Expression> first = arguments.subList(0, 1);
    return switch (name) {
      case "coalesce", "greatest", "least" -> withCommonDomain(result, arguments);
      case "first_value", "last_value", "nth_value", "mode" ->
          copyDomain(result, arguments.getFirst());
      case "lag", "lead" ->
          withDomain(
              result,
              findCommonDeclaration(
                  arguments.size() == 3
                      ? List.of(arguments.getFirst(), arguments.getLast())
                      : first));
      case "unnest", "array_element", "array_agg", "array_fill", "percentile_disc" ->
          withElementDomain(result, first);
      case "array" ->
          withElementDomain(
              result, arguments.stream().anyMatch(DomainValues::isUntyped) ? List.of() : arguments);
      case "array_slice", "trim_array", "min", "max", "nullif" ->
          withElementDomain(result, isArray(result) ? first : List.of());
      case "||", "array_cat", "array_append", "array_prepend", "array_remove", "array_replace" ->
          withElementDomain(result, isArray(result) ? arguments : List.of());
      default -> withDomain(result, null);
    };
  }

  /**
   * {@code result} and each of {@code inputs} is an array or an element. The elements of a domain
   * over an array have no domain.
   */
  private <T extends Expression> T withElementDomain(T result, List<Expression> inputs) {
    ColumnDescriptor common = findCommonDeclaration(inputs);
    SqlType type =
        common == null
            ? null
            : DomainDescriptor.findDomain(context.catalog, common)
                .map(domain -> domain.value().type())
                .orElse(null);
    return withDomain(
        result,
        common == null || type == null || type.elementType() != null
            ? null
            : common.withType(isArray(result) ? SqlType.createArray(type) : type));
  }

  /** Returns {@code columns}, each with the common domain of its values in {@code rows}. */
  List<Expression> withCommonDomains(List<Column> columns, List<List<Expression>> rows) {
    return context.domainValues.isEmpty()
        ? List.copyOf(columns)
        : IntStream.range(0, columns.size())
            .<Expression>mapToObj(
                index ->
                    withCommonDomain(
                        columns.get(index), rows.stream().map(row -> row.get(index)).toList()))
            .toList();
  }

  /** See {@link BoundQuery#elementOids}. */
  Map<Integer, Integer> findElementOids(List<Expression> values) {
    Map<Integer, Integer> oids = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      ColumnDescriptor declaration = findDeclaration(values.get(index));
      Long domainId = getDomainId(declaration);
      if (domainId != null && new DomainArrays(context).isDomainArray(declaration)) {
        oids.put(index, PostgresTypes.getUserOid(domainId));
      }
    }
    return Map.copyOf(oids);
  }

  /** Ignores an untyped NULL. An untyped text has not passed the checks of the domain. */
  private @Nullable ColumnDescriptor findCommonDeclaration(List<? extends Expression> inputs) {
    ColumnDescriptor common = null;
    for (Expression input : inputs) {
      if (input.equals(new Constant(SqlType.UNKNOWN, null))) {
        continue;
      }
      ColumnDescriptor declaration = findDeclaration(input);
      if (declaration == null
          || (common != null && !Objects.equals(common.domainId(), declaration.domainId()))) {
        return null;
      }
      common = declaration;
    }
    return common;
  }

  private static boolean isUntyped(Expression value) {
    return value.type().equals(SqlType.UNKNOWN);
  }

  private static boolean isArray(Expression value) {
    return value.type().elementType() != null;
  }

  private static @Nullable Long getDomainId(@Nullable ColumnDescriptor declaration) {
    return declaration == null ? null : declaration.domainId();
  }
}
