package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;

import com.google.common.base.Joiner;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.kernel.ComparisonPaths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of one-dimensional arrays whose first index is 1. */
final class ArrayFunctions {
  private static final int MAX_LINEAR_SEARCH_COUNT = 32;

  /**
   * Creates an overload from the common array type of its arguments and that type's element type.
   */
  private interface ArrayTemplate {
    Overload instantiate(SqlType array, SqlType element);
  }

  private ArrayFunctions() {}

  static void register(FunctionTable table) {
    table.defineTemplate(
        "array",
        types -> {
          SqlType element =
              TypeCoercion.removeModifiers(TypeCoercion.getCommonType("ARRAY", types));
          if (element.elementType() != null) {
            throw SqlException.createUnsupported("a multidimensional array");
          }
          return new Overload(
                  SqlType.createArray(element),
                  Collections.nCopies(types.size(), element),
                  Arguments::copyValues)
              .acceptNulls();
        });
    registerInspection(table);
    registerEditing(table);
    defineQuantified(table, "equal", ComparisonPaths.EQUAL);
    defineQuantified(table, "not_equal", ComparisonPaths.LESS | ComparisonPaths.GREATER);
    defineQuantified(table, "less", ComparisonPaths.LESS);
    defineQuantified(table, "less_or_equal", ComparisonPaths.LESS | ComparisonPaths.EQUAL);
    defineQuantified(table, "greater", ComparisonPaths.GREATER);
    defineQuantified(table, "greater_or_equal", ComparisonPaths.GREATER | ComparisonPaths.EQUAL);
    table
        .define(
            "string_to_array",
            SqlType.createArray(TEXT),
            List.of(TEXT, TEXT, TEXT),
            ArrayFunctions::splitText)
        .requireOnly(2)
        .acceptNulls();
    define(
        table,
        "array_to_string",
        "a",
        (array, element) ->
            new Overload(TEXT, List.of(array, TEXT, TEXT), call -> joinElements(call, element))
                .requireOnly(2)
                .acceptNulls());
  }

  private static void registerInspection(FunctionTable table) {
    define(
        table,
        "array_positions",
        "ae",
        (array, element) ->
            new Overload(
                    SqlType.createArray(INTEGER),
                    List.of(array, element),
                    call ->
                        call.hasValue(0)
                            ? LongStream.rangeClosed(1, call.getElements(0).size())
                                .filter(
                                    position ->
                                        BoxedValues.compare(
                                                call.getElements(0).get((int) position - 1),
                                                call.getValue(1))
                                            == 0)
                                .boxed()
                                .toList()
                            : null)
                .acceptNulls());
    define(
        table,
        "array_dims",
        "a",
        (array, element) ->
            new Overload(
                TEXT,
                List.of(array),
                call ->
                    call.getElements(0).isEmpty()
                        ? null
                        : "[1:" + call.getElements(0).size() + "]"));
    define(
        table,
        "cardinality",
        "a",
        (array, element) ->
            new Overload(INTEGER, List.of(array), call -> (long) call.getElements(0).size()));
    define(
        table,
        "array_ndims",
        "a",
        (array, element) ->
            new Overload(
                INTEGER, List.of(array), call -> call.getElements(0).isEmpty() ? null : 1L));
    define(
        table,
        "array_length array_upper",
        "a",
        (array, element) ->
            new Overload(
                INTEGER,
                List.of(array, INTEGER),
                call -> hasDimension(call) ? (Object) (long) call.getElements(0).size() : null));
    define(
        table,
        "array_lower",
        "a",
        (array, element) ->
            new Overload(INTEGER, List.of(array, INTEGER), call -> hasDimension(call) ? 1L : null));
    defineSubscript(
        table,
        "array_element",
        (array, element) ->
            new Overload(
                element,
                List.of(array, INTEGER),
                call ->
                    call.getLong(1) < 1 || call.getLong(1) > call.getElements(0).size()
                        ? null
                        : call.getElements(0).get((int) call.getLong(1) - 1)));
    defineSubscript(
        table,
        "array_slice",
        (array, element) ->
            new Overload(
                array,
                List.of(array, INTEGER, INTEGER),
                call -> {
                  int start = Math.clamp(call.getLong(1) - 1, 0, call.getElements(0).size());
                  return new ArrayList<>(
                      call.getElements(0)
                          .subList(
                              start,
                              Math.clamp(call.getLong(2), start, call.getElements(0).size())));
                }));
    define(
        table,
        "array_position",
        "ae",
        (array, element) ->
            new Overload(
                    INTEGER,
                    List.of(array, element),
                    call -> {
                      long position = findPosition(call.getElements(0), call.getValue(1));
                      return position == 0 ? null : position;
                    })
                .acceptNulls());
    defineSetComparison(
        table,
        "@>",
        (left, right) -> right.stream().allMatch(createMemberTest(left, right.size())));
    defineSetComparison(
        table, "<@", (left, right) -> left.stream().allMatch(createMemberTest(right, left.size())));
    defineSetComparison(
        table, "&&", (left, right) -> left.stream().anyMatch(createMemberTest(right, left.size())));
  }

  private static void defineSetComparison(
      FunctionTable table, String name, BiPredicate<List<?>, List<?>> comparison) {
    define(
        table,
        name,
        "aa",
        (array, element) ->
            new Overload(
                BOOLEAN,
                List.of(array, array),
                call -> comparison.test(call.getElements(0), call.getElements(1))));
  }

  private static void registerEditing(FunctionTable table) {
    define(
        table,
        "|| array_cat",
        "aa",
        (array, element) ->
            new Overload(
                    array,
                    List.of(array, array),
                    call ->
                        call.hasValue(0) || call.hasValue(1)
                            ? concatenate(call.getElements(0), call.getElements(1))
                            : null)
                .acceptNulls());
    ArrayTemplate append =
        (array, element) ->
            new Overload(
                    array,
                    List.of(array, element),
                    call ->
                        concatenate(
                            call.getElements(0), Collections.singletonList(call.getValue(1))))
                .acceptNulls();
    ArrayTemplate prepend =
        (array, element) ->
            new Overload(
                    array,
                    List.of(element, array),
                    call ->
                        concatenate(
                            Collections.singletonList(call.getValue(0)), call.getElements(1)))
                .acceptNulls();
    define(table, "|| array_append", "ae", append);
    define(table, "|| array_prepend", "ea", prepend);
    define(
        table,
        "array_remove",
        "ae",
        (array, element) ->
            new Overload(
                    array,
                    List.of(array, element),
                    call ->
                        call.hasValue(0)
                            ? call.getElements(0).stream()
                                .filter(value -> BoxedValues.compare(value, call.getValue(1)) != 0)
                                .toList()
                            : null)
                .acceptNulls());
    define(
        table,
        "array_replace",
        "aee",
        (array, element) ->
            new Overload(
                    array,
                    List.of(array, element, element),
                    call ->
                        call.hasValue(0)
                            ? call.getElements(0).stream()
                                .map(
                                    value ->
                                        BoxedValues.compare(value, call.getValue(1)) == 0
                                            ? call.getValue(2)
                                            : value)
                                .toList()
                            : null)
                .acceptNulls());
  }

  /** Defines {@code NAME_any} and {@code NAME_all}, which compare a value with the elements. */
  private static void defineQuantified(FunctionTable table, String name, int orderMask) {
    for (boolean isAll : new boolean[] {false, true}) {
      define(
          table,
          name + (isAll ? "_all" : "_any"),
          "ea",
          (array, element) ->
              new Overload(
                      BOOLEAN,
                      List.of(element, array),
                      call ->
                          quantify(
                              call,
                              isAll,
                              value ->
                                  ComparisonPaths.testOrder(
                                          orderMask, BoxedValues.compare(call.getValue(0), value))
                                      != 0))
                  .acceptNulls());
    }
  }

  /**
   * Returns the three-valued ANY or ALL of {@code test}, a strict predicate of the first argument,
   * over the elements of the second.
   */
  static @Nullable Boolean quantify(Arguments call, boolean isAll, Predicate<Object> test) {
    boolean hasNull = !call.hasValue(1);
    for (Object element : call.getElements(1)) {
      if (element == null || !call.hasValue(0)) {
        hasNull = true;
      } else if (test.test(element) != isAll) {
        return !isAll;
      }
    }
    return hasNull ? null : isAll;
  }

  /**
   * Defines a polymorphic function. {@code shape} has {@code a} for each leading array parameter
   * and {@code e} for each element parameter.
   */
  private static void define(
      FunctionTable table, String names, String shape, ArrayTemplate template) {
    for (String name : names.split(" ", -1)) {
      // The other functions cannot take an array's type from an element, or have string overloads.
      boolean acceptsUntypedArray =
          name.equals("array_cat") || (name.startsWith("array_") && shape.contains("e"));
      table.defineTemplate(
          name,
          types -> {
            if (types.size() < shape.length()
                || (!acceptsUntypedArray
                    && types.stream().allMatch(type -> type.elementType() == null))) {
              return null;
            }
            SqlType common = getCommonElementType(types.subList(0, shape.length()));
            return template.instantiate(SqlType.createArray(common), common);
          });
    }
  }

  /** Among types that convert to each other, as the string types do, the first wins. */
  private static SqlType getCommonElementType(List<SqlType> types) {
    SqlType common = SqlType.UNKNOWN;
    for (SqlType type : types) {
      SqlType element = Objects.requireNonNullElse(type.elementType(), type);
      if (common.kind() == TypeKind.UNKNOWN
          || (TypeCoercion.canCoerce(common, element, CoercionContext.IMPLICIT)
              && !TypeCoercion.canCoerce(element, common, CoercionContext.IMPLICIT))) {
        common = element;
      }
    }
    if (common.kind() == TypeKind.UNKNOWN) {
      return TEXT;
    }
    return TypeCoercion.removeModifiers(common);
  }

  /** Defines a subscript operation, whose result keeps the length or scale of the elements. */
  private static void defineSubscript(FunctionTable table, String name, ArrayTemplate template) {
    table.defineTemplate(
        name,
        types -> {
          SqlType element = types.isEmpty() ? null : types.getFirst().elementType();
          if (element == null) {
            return null;
          }
          SqlType kept = element.precision() > 0 ? element : TypeCoercion.removeModifiers(element);
          return template.instantiate(SqlType.createArray(kept), kept);
        });
  }

  private static boolean hasDimension(Arguments call) {
    return call.getLong(1) == 1 && !call.getElements(0).isEmpty();
  }

  /** Returns whether a value is in {@code elements}, for up to {@code testCount} values. */
  private static Predicate<@Nullable Object> createMemberTest(List<?> elements, int testCount) {
    if (testCount <= MAX_LINEAR_SEARCH_COUNT) {
      return value -> value != null && findPosition(elements, value) > 0;
    }
    Object[] sorted = elements.toArray();
    Arrays.sort(sorted, BoxedValues::compare);
    return value -> value != null && Arrays.binarySearch(sorted, value, BoxedValues::compare) >= 0;
  }

  /**
   * Returns the position of the first element that is not distinct from {@code value}; 0 if there
   * is none.
   */
  private static long findPosition(List<?> elements, @Nullable Object value) {
    for (int i = 0; i < elements.size(); i++) {
      if (BoxedValues.compare(elements.get(i), value) == 0) {
        return i + 1L;
      }
    }
    return 0;
  }

  private static List<?> concatenate(List<?> left, List<?> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }

  static @Nullable List<?> splitText(Arguments call) {
    if (!call.hasValue(0)) {
      return null;
    }
    String text = call.getText(0);
    call.reserveElements(call.hasValue(1) ? 0 : text.length());
    Stream<String> parts =
        call.hasValue(1) && !text.isEmpty()
            ? StringFunctions.split(call).stream()
            : text.codePoints().mapToObj(Character::toString);
    return parts
        .map(part -> call.hasValue(2) && part.equals(call.getText(2)) ? null : part)
        .toList();
  }

  private static @Nullable String joinElements(Arguments call, SqlType elementType) {
    if (!call.hasValue(0) || !call.hasValue(1)) {
      return null;
    }
    call.reserveResult(
        (long) call.getElements(0).size() * call.getText(1).length()
            + call.getElements(0).stream().filter(Objects::isNull).count()
                * call.getText(2, "").length());
    return Joiner.on(call.getText(1))
        .join(
            call.getElements(0).stream()
                .filter(value -> value != null || call.hasValue(2))
                .map(
                    value ->
                        value == null
                            ? call.getText(2)
                            : TextFormat.format(elementType, value, call.getContext()))
                .iterator());
  }
}
