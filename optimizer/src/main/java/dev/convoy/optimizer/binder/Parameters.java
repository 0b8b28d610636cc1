package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a statement: values during execution, or placeholders whose types are being
 * inferred.
 */
final class Parameters {
  private @Nullable List<? extends Expression> values;
  private final List<SqlType> types;

  /** The indexes of the placeholders that had no type at their first reference. */
  private final Set<Integer> untypedIndexes = new HashSet<>();

  /** The references that have been given a type, by identity. */
  private final Set<Column> typedReferences = Collections.newSetFromMap(new IdentityHashMap<>());

  private final List<DeferredAssignment> deferredAssignments = new ArrayList<>();

  /** By index, the domain to which each untyped placeholder is cast. */
  private final Map<Integer, ColumnDescriptor> inferredDomains = new HashMap<>();

  private boolean hasRepeatedPlaceholder;
  private boolean isOrderedInference;

  private Parameters(@Nullable List<? extends Expression> values, List<SqlType> types) {
    this.values = values;
    this.types = new ArrayList<>(types);
  }

  static Parameters createValues(List<? extends Expression> values) {
    return new Parameters(values, List.of());
  }

  /** As a value, each reference to an untyped column gets the type that its context implies. */
  static Parameters createColumns(List<SqlType> types) {
    return new Parameters(
        IntStream.range(0, types.size())
            .mapToObj(index -> createColumn(index + 1, types.get(index)))
            .toList(),
        List.of());
  }

  private static Column createColumn(int number, SqlType type) {
    return new Column(-number, "$" + number, type);
  }

  /** Returns whether this is the result of {@link #createColumns}. */
  boolean areColumns() {
    return values != null && !values.isEmpty() && values.getFirst() instanceof Column;
  }

  /** Returns whether the statement is only described, and not executed. */
  boolean arePlaceholders() {
    return values == null;
  }

  /** Starts the next statement of a write set. */
  void setValues(List<Constant> newValues) {
    values = newValues;
  }

  static Parameters createPlaceholders(List<SqlType> declaredTypes) {
    return new Parameters(null, declaredTypes);
  }

  /**
   * Returns the result of {@code binding} on placeholders. The first reference in PostgreSQL's
   * order of clauses decides the type of an untyped one, whereas the binder follows the order of
   * evaluation. So a statement with several references to one gets an {@linkplain
   * #isOrderedInference additional pass}.
   */
  static <T> T bindPlaceholders(List<SqlType> declaredTypes, Function<Parameters, T> binding) {
    Parameters first = createPlaceholders(declaredTypes);
    try {
      T result = binding.apply(first);
      if (!first.hasRepeatedPlaceholder) {
        return result;
      }
    } catch (SqlException failure) {
      if (!first.hasRepeatedPlaceholder) {
        throw failure;
      }
    }
    Parameters ordered = createPlaceholders(declaredTypes);
    ordered.isOrderedInference = true;
    var _ = binding.apply(ordered);
    Parameters typed = createPlaceholders(ordered.types);
    typed.inferredDomains.putAll(ordered.inferredDomains);
    return binding.apply(typed);
  }

  /**
   * Returns whether this pass only infers types. It binds the clauses in PostgreSQL's order, and
   * its plan is invalid, because a select list then precedes its grouping keys.
   */
  boolean isOrderedInference() {
    return isOrderedInference;
  }

  /** Returns parameter {@code number}. A placeholder is a column whose id is {@code -number}. */
  Expression getParameter(int number) {
    if (values == null) {
      while (types.size() < number) {
        types.add(SqlType.UNKNOWN);
      }
      hasRepeatedPlaceholder |= untypedIndexes.contains(number - 1);
      if (types.get(number - 1).kind() == TypeKind.UNKNOWN) {
        untypedIndexes.add(number - 1);
      }
      return createColumn(number, types.get(number - 1));
    }
    if (number > values.size()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    return values.get(number - 1);
  }

  /**
   * Gives each untyped placeholder in {@code expression} the type to which it is cast. Returns
   * {@code expression}.
   */
  Expression inferTypes(Expression expression) {
    if (values == null) {
      if (expression instanceof Cast(Column column, SqlType type, _)
          && column.id() < 0
          && column.type().kind() == TypeKind.UNKNOWN
          && typedReferences.add(column)) {
        setType(-column.id(), TypeCoercion.removeModifiers(type).withCollation(null));
      }
      for (Expression operand : expression.getOperands()) {
        // A comparison with text needs no cast.
        inferTypes(
            expression instanceof Comparison && operand.type().kind() == TypeKind.UNKNOWN
                ? new Cast(operand, SqlType.TEXT, false)
                : operand);
      }
    }
    return expression;
  }

  /** Records that the untyped parameter {@code number} has the domain of {@code declaration}. */
  void recordDomain(int number, ColumnDescriptor declaration) {
    inferredDomains.putIfAbsent(number - 1, declaration);
  }

  Map<Integer, ColumnDescriptor> getInferredDomains() {
    return Map.copyOf(inferredDomains);
  }

  /** Raises 42P08 for a second type, unless both hold any text. */
  private void setType(int number, SqlType type) {
    SqlType known = types.get(number - 1);
    if (known.kind() == TypeKind.UNKNOWN) {
      types.set(number - 1, type);
    } else if (isOrderedInference
        && !known.equals(type)
        && !Set.of(TypeKind.TEXT, TypeKind.VARCHAR)
            .containsAll(List.of(known.kind(), type.kind()))) {
      throw new SqlException(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter $%d: %s versus %s"
              .formatted(number, known, type));
    }
  }

  /**
   * Returns whether the assignment of {@code value} to {@code target} is deferred until {@link
   * #completeAssignments}. PostgreSQL converts the values of a row after it has read all.
   */
  boolean deferAssignment(Expression value, ColumnDescriptor target) {
    boolean isDeferred =
        isOrderedInference
            && value instanceof Column column
            && column.id() < 0
            && column.type().kind() == TypeKind.UNKNOWN;
    if (isDeferred) {
      deferredAssignments.add(new DeferredAssignment((Column) value, target));
    }
    return isDeferred;
  }

  private record DeferredAssignment(Column placeholder, ColumnDescriptor target) {}

  /** A parameter gets the domain of its columns, unless the row also uses it as another type. */
  void completeAssignments() {
    for (DeferredAssignment assignment : deferredAssignments) {
      int number = -assignment.placeholder().id();
      ColumnDescriptor target = assignment.target();
      if (target.domainId() != null
          && types.get(number - 1).kind() == TypeKind.UNKNOWN
          && deferredAssignments.stream()
              .filter(other -> other.placeholder().id() == -number)
              .allMatch(other -> Objects.equals(other.target().domainId(), target.domainId()))) {
        recordDomain(number, target);
      }
      inferTypes(new Cast(assignment.placeholder(), target.type(), false));
    }
    deferredAssignments.clear();
  }

  /** Returns the declared and inferred types; text where nothing determines one. */
  List<SqlType> getTypes() {
    return types.stream()
        .map(type -> type.kind() == TypeKind.UNKNOWN ? SqlType.TEXT : type)
        .toList();
  }
}
