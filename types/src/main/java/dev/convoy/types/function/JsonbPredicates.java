package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.JSONB;
import static dev.convoy.types.SqlType.TEXT;

import dev.convoy.types.Cancellation;
import dev.convoy.types.Jsonb;
import dev.convoy.types.Jsonb.Kind;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.JsonbPaths;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The containment and existence operators of jsonb. */
final class JsonbPredicates {
  private static final int ELEMENTS_PER_CHECKPOINT = 256;

  private JsonbPredicates() {}

  static void register(FunctionTable table) {
    defineTest(
        table,
        "@> jsonb_contains",
        JSONB,
        (document, call) -> containsDocument(document, call.getJsonb(1)));
    defineTest(
        table,
        "<@ jsonb_contained",
        JSONB,
        (document, call) -> containsDocument(call.getJsonb(1), document));
    defineTest(
        table, "? jsonb_exists", TEXT, (document, call) -> containsKey(document, call.getText(1)));
    defineTest(
        table,
        "?| jsonb_exists_any",
        JsonAccessors.TEXT_ARRAY,
        (document, call) ->
            call.getElements(1).stream()
                .anyMatch(key -> key != null && containsKey(document, (String) key)));
    defineTest(
        table,
        "?& jsonb_exists_all",
        JsonAccessors.TEXT_ARRAY,
        (document, call) ->
            call.getElements(1).stream()
                .allMatch(key -> key == null || containsKey(document, (String) key)));
  }

  private static void defineTest(
      FunctionTable table, String names, SqlType rightType, BiPredicate<Jsonb, Arguments> test) {
    table
        .define(
            names, BOOLEAN, List.of(JSONB, rightType), call -> test.test(call.getJsonb(0), call))
        .withFastPath(
            constants ->
                constants.hasValue(1)
                    ? JsonbPaths.createTest(document -> test.test(document, constants))
                    : null);
  }

  private static boolean containsKey(Jsonb document, String key) {
    return document.getKind() == Kind.OBJECT
        ? document.findMember(key) != null
        : containsDocument(document, Jsonb.createScalar(Kind.STRING, key));
  }

  /** At the top level only, an array contains its scalar elements. */
  private static boolean containsDocument(Jsonb outer, Jsonb inner) {
    return (outer.getKind() == Kind.ARRAY && inner.getKind().isScalar())
        ? containsElement(outer, inner)
        : containsValue(outer, inner);
  }

  private static boolean containsValue(@Nullable Jsonb outer, Jsonb inner) {
    Kind kind = inner.getKind();
    if (outer == null || outer.getKind() != kind) {
      return false;
    }
    if (kind.isScalar()) {
      return outer.compareTo(inner) == 0;
    }
    for (int index = 0; index < inner.getChildCount(); index++) {
      if (index % 64 == 63) {
        Cancellation.checkCancellation();
      }
      Jsonb child = inner.getChild(index);
      if (!(kind == Kind.ARRAY
          ? containsElement(outer, child)
          : containsValue(outer.findMember(inner.getKey(index)), child))) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsElement(Jsonb array, Jsonb element) {
    for (int index = 0; index < array.getChildCount(); index++) {
      if (index % ELEMENTS_PER_CHECKPOINT == ELEMENTS_PER_CHECKPOINT - 1) {
        Cancellation.checkCancellation();
      }
      if (containsValue(array.getChild(index), element)) {
        return true;
      }
    }
    return false;
  }
}
