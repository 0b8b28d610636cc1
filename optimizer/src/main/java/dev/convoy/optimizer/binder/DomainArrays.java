package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules for an array of a domain, whose elements are read by the domain's input function. */
record DomainArrays(BindingContext context) {
  /** The functions whose arguments are arrays of one type. All comparisons count as {@code =}. */
  private static final Set<String> ARRAY_FUNCTION_NAMES =
      Set.of("||", "@>", "<@", "&&", "array_cat", "=", "coalesce", "greatest", "least", "nullif");

  /** The indexes of the arguments that are elements of the array argument. */
  private static final Map<String, Set<Integer>> ELEMENT_INDEXES =
      Map.of(
          "array_append", Set.of(1),
          "array_prepend", Set.of(0),
          "array_position", Set.of(1),
          "array_positions", Set.of(1),
          "array_remove", Set.of(1),
          "array_replace", Set.of(1, 2));

  boolean isDomainArray(@Nullable ColumnDescriptor declaration) {
    return declaration != null
        && DomainDescriptor.findDomain(context.catalog, declaration)
            .filter(domain -> domain.isElementOf(declaration))
            .isPresent();
  }

  /**
   * Gives each untyped argument beside an array of a domain the modifiers and checks of that
   * domain.
   */
  List<Expression> convertLiterals(String functionName, List<Expression> arguments) {
    if (context.domainValues.isEmpty()) {
      return arguments;
    }
    if (Set.of("lag", "lead").contains(functionName)) {
      ColumnDescriptor declaration =
          arguments.size() == 3 ? context.domainValues.get(arguments.getFirst()) : null;
      return declaration == null
          ? arguments
          : List.of(
              arguments.getFirst(),
              arguments.get(1),
              convertLiteral(arguments.getLast(), declaration));
    }
    boolean takesArrays = ARRAY_FUNCTION_NAMES.contains(functionName);
    Set<Integer> elementIndexes = ELEMENT_INDEXES.getOrDefault(functionName, Set.of());
    if (!takesArrays && elementIndexes.isEmpty()) {
      return arguments;
    }
    ColumnDescriptor array =
        arguments.stream()
            .map(context.domainValues::get)
            .filter(this::isDomainArray)
            .findFirst()
            .orElse(null);
    if (array == null) {
      return arguments;
    }
    ColumnDescriptor target = takesArrays ? array : array.withType(array.type().getScalarType());
    return IntStream.range(0, arguments.size())
        .mapToObj(
            index ->
                takesArrays || elementIndexes.contains(index)
                    ? convertLiteral(arguments.get(index), target)
                    : arguments.get(index))
        .toList();
  }

  private Expression convertLiteral(Expression value, ColumnDescriptor target) {
    if (!value.type().equals(SqlType.UNKNOWN)) {
      return value;
    }
    if (value instanceof Column placeholder && placeholder.id() < 0) {
      context.parameters.recordDomain(-placeholder.id(), target);
    }
    UserTypes types = new UserTypes(context);
    Expression converted = context.coerce(value, target.type(), CoercionContext.ASSIGNMENT);
    if (converted instanceof Constant constant && isDomainArray(target)) {
      // The check of an array needs a subquery, which a CHECK or a default cannot have.
      if (!context.textNormalizer.isStoredText()) {
        types.checkValue(constant.value(), target);
      }
    } else {
      converted = types.addChecks(converted, target);
    }
    return new DomainValues(context).withDomain(converted, target);
  }
}
