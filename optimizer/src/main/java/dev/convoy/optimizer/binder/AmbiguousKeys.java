package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Mark;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Refuses an expression that has all <i>components</i> of a computed key, outside the key's own
 * occurrences: its columns, constants and functions. PostgreSQL may take it for the key, since it
 * matches keys a second time after it has simplified both, as {@code NOT n >= 5} to {@code n < 5}.
 *
 * @param values the expressions above the aggregation that PostgreSQL does not cast
 * @param operands the others
 * @param sortKeys the keys of ORDER BY and DISTINCT
 */
record AmbiguousKeys(
    BindingContext context,
    GroupingKeys keys,
    List<Expression> values,
    List<Expression> operands,
    List<Expression> sortKeys) {
  static SqlException createFailure(String construct) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "GROUP BY with "
            + construct
            + " is not supported; compute the keys in a subquery, and group by its columns");
  }

  /** Raises 0A000 if a value depends on whether an expression reads a key or computes it. */
  void rejectRecomputedKeys() {
    keys.getDefinitions()
        .forEach(
            (key, definition) -> {
              if (keys.isSetDependent(key)
                  && !keys.isConstant(key)
                  && streamResemblances(key, definition, List::containsAll)
                      .anyMatch(parts -> !KnownCasts.isCastDecided(definition, parts))) {
                throw createFailure(
                    "an expression that resembles a key, and can be computed from other keys");
              }
              if (keys.isSetDependent(key) && isRelabeledSortKey(key)) {
                throw createFailure("a sort on one of two keys that differ only in their type");
              }
            });
  }

  /** Raises 0A000 if the ungrouped {@code column} may be part of another spelling of a key. */
  void rejectRespelledKey(Column column) {
    keys.getDefinitions()
        .forEach(
            (key, definition) -> {
              if (context.deferredValues.getBaseColumns(List.of(definition)).contains(column)
                  && streamResemblances(
                          key,
                          definition,
                          (all, part) -> Collections.indexOfSubList(all, part) >= 0)
                      .findAny()
                      .isPresent()) {
                throw createFailure(
                    "another spelling of the key on column \"" + column.name() + "\"");
              }
            });
  }

  /** For sorting, PostgreSQL confuses a cast that changes no value with its operand. */
  private boolean isRelabeledSortKey(Column key) {
    return keys.getColumns().stream()
        .anyMatch(
            other ->
                !other.equals(key)
                    && Stream.of(key, other)
                        .anyMatch(value -> operands.contains(value) || sortKeys.contains(value))
                    && keys.isSameValue(removeRelabeling(key), removeRelabeling(other)));
  }

  private Expression removeRelabeling(Expression value) {
    return keys.getDefinitions().getOrDefault(value, value)
                instanceof Cast(Expression operand, SqlType type, _)
            && (operand.type().kind() == type.kind()
                || (TypeCoercion.isString(operand.type()) && TypeCoercion.isString(type)))
        ? removeRelabeling(operand)
        : value;
  }

  /** Returns the expressions that PostgreSQL matches again: all but the one item of each key. */
  private Stream<Expression> streamMatchedValues() {
    return Stream.concat(
        values.stream()
            .filter(
                value ->
                    !(value instanceof Column)
                        || context.deferredValues.containsDeferredValue(value)
                        || (keys.getDefinitions().containsKey(value)
                            && Collections.frequency(values, value) > 1)),
        operands.stream());
  }

  /** Returns the parts of each expression that resembles {@code key}. */
  private Stream<List<Expression>> streamResemblances(
      Column key, Expression definition, BiPredicate<List<Object>, List<Object>> containment) {
    List<Object> components = listComponents(streamParts(definition, key, false).toList());
    return streamMatchedValues()
        .map(value -> streamParts(value, key, false).toList())
        .filter(
            parts ->
                containment.test(listComponents(parts), components)
                    && parts.stream().anyMatch(part -> canBecome(part, definition)));
  }

  /**
   * Returns whether {@code part} can get the type of {@code definition}, and its cast if it is one.
   */
  private static boolean canBecome(Expression part, Expression definition) {
    boolean hasSameKind = part.type().kind() == definition.type().kind();
    if (!(definition instanceof Cast cast)) {
      return hasSameKind && !part.getOperands().isEmpty();
    }
    return (hasSameKind
            && (part instanceof Cast
                || (part instanceof Call call && call.function().name().equals("||"))))
        || (cast.type().precision() < 0
            && TypeCoercion.canCoerce(
                cast.operand().type(), cast.type(), CoercionContext.IMPLICIT));
  }

  /**
   * Returns the nodes of {@code value} in postorder, also those of the keys and tests that it
   * reads, without the occurrences of {@code key}. With {@code spellsKey}, those are still
   * expressions.
   */
  private Stream<Expression> streamParts(Expression value, Column key, boolean spellsKey) {
    if (key.equals(spellsKey ? keys.findKey(value) : value)) {
      return Stream.empty();
    }
    if (!(value instanceof Column column)) {
      List<Expression> parts =
          value instanceof InList list
              ? ImmutableLists.concatenate(value.getOperands(), list.values())
              : value.getOperands();
      return Stream.concat(
          parts.stream().flatMap(part -> streamParts(part, key, spellsKey)), Stream.of(value));
    }
    Expression definition = keys.getDefinitions().get(column);
    if (definition != null) {
      return streamParts(definition, key, keys.containsSpelling(column, key));
    }
    return switch (context.deferredValues.findSource(column)) {
      case DeferredValue.Shared(Expression shared) -> streamParts(shared, key, spellsKey);
      case DeferredValue.Subplan(_, Mark mark)
          when mark != null && !(mark.test() instanceof Constant) ->
          streamParts(mark.test(), key, spellsKey);
      case null, default -> Stream.of(value);
    };
  }

  /**
   * Leaves out what a simplification can add or remove: casts, conditions, NULL, TRUE and FALSE.
   */
  private static List<Object> listComponents(List<Expression> parts) {
    return parts.stream()
        .<Object>flatMap(
            part ->
                switch (part) {
                  case Column _ -> Stream.of(part);
                  case Constant(_, Number number) -> Stream.of(number.doubleValue());
                  case Constant(_, Object boxed)
                      when boxed != null && !(boxed instanceof Boolean) ->
                      Stream.of(boxed);
                  case Call call when !call.type().equals(SqlType.BOOLEAN) ->
                      Stream.of(call.function().name());
                  default -> Stream.empty();
                })
        .toList();
  }
}
