package dev.convoy.types.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Overloads by name, and PostgreSQL's algorithm for choosing among them. */
final class FunctionTable {
  /**
   * Creates the overload of a polymorphic or variadic function for given argument types, if they
   * suit it.
   */
  interface Template {
    @Nullable Overload instantiate(List<SqlType> types);
  }

  private record CallKey(String name, List<SqlType> types) {}

  private static final int MAX_CHOSEN_OVERLOAD_COUNT = 1024;

  /** Functions of PostgreSQL that are refused as unsupported, instead of reported as unknown. */
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          "acosd",
          "acosh",
          "array_fill",
          "asind",
          "asinh",
          "atan2d",
          "atand",
          "atanh",
          "cosd",
          "cotd",
          "currval",
          "daterange",
          "int4range",
          "int8range",
          "nextval",
          "normalize",
          "numrange",
          "parse_ident",
          "pg_sleep",
          "regexp_instr",
          "setseed",
          "setval",
          "sind",
          "tand",
          "timeofday",
          "to_ascii",
          "to_number",
          "to_tsquery",
          "to_tsvector",
          "trim_array",
          "tsrange",
          "tstzrange",
          "unistr");

  private final Map<String, List<Overload>> overloads = new HashMap<>();
  private final Map<String, List<Template>> templates = new HashMap<>();
  // Each execution compiles its calls again, and the choice is most of that work.
  private final Cache<CallKey, Overload> chosenOverloads =
      CacheBuilder.newBuilder().maximumSize(MAX_CHOSEN_OVERLOAD_COUNT).build();

  /** Adds an overload under each of the space-separated {@code names}. */
  Overload define(
      String names, SqlType resultType, List<SqlType> parameterTypes, Overload.Body body) {
    Overload overload = new Overload(resultType, parameterTypes, body);
    addToIndex(overloads, names, overload);
    return overload;
  }

  void defineOverload(String names, Overload overload) {
    addToIndex(overloads, names, overload);
  }

  /** Adds a template, which takes precedence over the fixed overloads. */
  void defineTemplate(String names, Template template) {
    addToIndex(templates, names, template);
  }

  boolean containsFunction(String name) {
    return overloads.containsKey(name) || templates.containsKey(name);
  }

  List<SqlType> listFixedResultTypes(String name) {
    return templates.containsKey(name)
        ? List.of()
        : overloads.getOrDefault(name, List.of()).stream().map(Overload::getResultType).toList();
  }

  /** Raises 42883 if no overload accepts {@code types}, and 42725 if none is the best. */
  Overload findOverload(String name, List<SqlType> types) {
    for (Template template : templates.getOrDefault(name, List.of())) {
      Overload overload = template.instantiate(types);
      if (overload != null && overload.accepts(types)) {
        return overload;
      }
    }
    if (types.contains(SqlType.OID)) {
      // An OID is a bigint for the functions of numbers.
      return findOverload(
          name,
          types.stream().map(type -> type.equals(SqlType.OID) ? SqlType.BIGINT : type).toList());
    }

    if (!containsFunction(name) && UNSUPPORTED_NAMES.contains(name)) {
      throw SqlException.createUnsupported("function " + name);
    }
    CallKey key = new CallKey(name, types);
    Overload chosen = chosenOverloads.getIfPresent(key);
    if (chosen == null) {
      chosen = chooseOverload(name, overloads.getOrDefault(name, List.of()), types);
      chosenOverloads.put(new CallKey(name, List.copyOf(types)), chosen);
    }
    return chosen;
  }

  /**
   * Returns the overloads of this table and {@code others} that accept {@code types}. A fixed one
   * here hides another with the same parameters. A template yields to the others.
   */
  List<Overload> mergeOverloads(String name, List<Overload> others, List<SqlType> types) {
    List<Overload> own =
        filter(overloads.getOrDefault(name, List.of()), overload -> overload.accepts(types));
    List<Overload> visible =
        filter(
            others,
            other ->
                other.accepts(types)
                    && own.stream()
                        .noneMatch(
                            overload ->
                                IntStream.range(0, types.size())
                                    .allMatch(
                                        index ->
                                            overload
                                                .getParameterType(index)
                                                .equals(other.getParameterType(index)))));
    return visible.isEmpty()
        ? List.of(findOverload(name, types))
        : ImmutableLists.concatenate(own, visible);
  }

  static Overload chooseOverload(String name, List<Overload> overloads, List<SqlType> types) {
    List<Overload> candidates = filter(overloads, overload -> overload.accepts(types));
    if (candidates.isEmpty()) {
      throw createError(SqlState.UNDEFINED_FUNCTION, name, types, "does not exist");
    }
    candidates = keepBest(candidates, types, (type, parameter) -> type.kind() == parameter.kind());
    List<Overload> assumingKnownType =
        filterAssumingKnownType(
            candidates, types, (type, parameter) -> type.kind() == parameter.kind());
    if (isOperator(name) && assumingKnownType.size() == 1) {
      return assumingKnownType.getFirst();
    }
    candidates =
        keepBest(
            candidates,
            types,
            (type, parameter) ->
                type.kind() != TypeKind.UNKNOWN
                    && (type.kind() == parameter.kind()
                        || TypeCoercion.isPreferred(type, parameter)));
    for (int i = 0; i < types.size(); i++) {
      if (types.get(i).kind() == TypeKind.UNKNOWN) {
        candidates = resolveUnknown(candidates, i);
      }
    }
    if (candidates.size() > 1) {
      candidates =
          filterAssumingKnownType(
              candidates,
              types,
              (type, parameter) ->
                  TypeCoercion.canCoerce(type, parameter, CoercionContext.IMPLICIT));
    }
    if (candidates.size() != 1) {
      throw createError(SqlState.AMBIGUOUS_FUNCTION, name, types, "is not unique");
    }
    return candidates.getFirst();
  }

  /** Keeps the candidates with the most positions that satisfy {@code isMatch}. */
  private static List<Overload> keepBest(
      List<Overload> candidates, List<SqlType> types, BiPredicate<SqlType, SqlType> isMatch) {
    List<Overload> best = new ArrayList<>();
    int bestCount = 0;
    for (Overload candidate : candidates) {
      int matchCount = 0;
      for (int i = 0; i < types.size(); i++) {
        matchCount += isMatch.test(types.get(i), candidate.getParameterType(i)) ? 1 : 0;
      }
      if (matchCount > bestCount) {
        best.clear();
        bestCount = matchCount;
      }
      if (matchCount == bestCount) {
        best.add(candidate);
      }
    }
    return best;
  }

  /** An untyped argument prefers a string, else the preferred type of the only category. */
  private static List<Overload> resolveUnknown(List<Overload> candidates, int index) {
    List<Overload> strings =
        filter(candidates, overload -> TypeCoercion.isString(overload.getParameterType(index)));
    List<Overload> remaining = strings.isEmpty() ? candidates : strings;
    SqlType first = remaining.getFirst().getParameterType(index);
    if (!remaining.stream()
        .allMatch(
            overload -> TypeCoercion.isSameCategory(first, overload.getParameterType(index)))) {
      return candidates;
    }
    List<Overload> preferred =
        filter(
            remaining,
            overload ->
                TypeCoercion.isPreferred(SqlType.UNKNOWN, overload.getParameterType(index)));
    return preferred.isEmpty() ? remaining : preferred;
  }

  /**
   * If the typed arguments have one kind, keeps the candidates in which it matches every position.
   */
  private static List<Overload> filterAssumingKnownType(
      List<Overload> candidates, List<SqlType> types, BiPredicate<SqlType, SqlType> isMatch) {
    List<SqlType> known =
        types.stream()
            .filter(type -> type.kind() != TypeKind.UNKNOWN)
            .map(TypeCoercion::removeModifiers)
            .distinct()
            .toList();
    return filter(
        candidates,
        overload ->
            known.size() == 1
                && IntStream.range(0, types.size())
                    .allMatch(i -> isMatch.test(known.getFirst(), overload.getParameterType(i))));
  }

  private static List<Overload> filter(List<Overload> candidates, Predicate<Overload> predicate) {
    return candidates.stream().filter(predicate).toList();
  }

  private static <T> void addToIndex(Map<String, List<T>> index, String names, T entry) {
    for (String name : names.split(" ", -1)) {
      index.computeIfAbsent(name, key -> new ArrayList<>()).add(entry);
    }
  }

  private static boolean isOperator(String name) {
    return !Character.isJavaIdentifierPart(name.charAt(0));
  }

  private static SqlException createError(
      SqlState state, String name, List<SqlType> types, String problem) {
    List<String> names =
        types.stream().map(type -> TypeCoercion.removeModifiers(type).toString()).toList();
    return SqlException.createDetailed(
        state,
        isOperator(name)
            ? "operator "
                + problem
                + ": "
                + (names.size() > 1 ? names.getFirst() + " " : "")
                + name
                + " "
                + names.getLast()
            : "function " + name + "(" + String.join(", ", names) + ") " + problem,
        state == SqlState.UNDEFINED_FUNCTION
            ? new ErrorDetail.UndefinedName(
                isOperator(name)
                    ? ErrorDetail.ObjectKind.OPERATOR
                    : ErrorDetail.ObjectKind.FUNCTION,
                name,
                names)
            : null);
  }
}
