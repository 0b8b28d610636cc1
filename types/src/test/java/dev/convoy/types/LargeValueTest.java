package dev.convoy.types;

import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.JSON;
import static dev.convoy.types.SqlType.JSONB;
import static dev.convoy.types.SqlType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.sun.management.ThreadMXBean;
import dev.convoy.types.format.JsonText;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.function.FunctionRegistry;
import dev.convoy.types.function.SetFunctions;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An operation on a value of many elements streams them, or reserves their memory. */
final class LargeValueTest {
  private static final int ELEMENT_COUNT = 200_000;
  private static final int LIMIT_BYTES = 4 << 20;
  private static final String ELEMENTS = "1,".repeat(ELEMENT_COUNT - 1) + "2";
  private static final Jsonb ARRAY = JsonText.parse("[" + ELEMENTS + "]");
  private static final Jsonb OBJECT =
      JsonText.parse(
          IntStream.range(0, ELEMENT_COUNT / 4)
              .mapToObj(index -> "\"" + index + "\":1")
              .collect(Collectors.joining(",", "{", "}")));

  private record UnlimitedReservation() implements MemoryReservation {
    @Override
    public boolean tryResize(long byteCount) {
      return true;
    }

    @Override
    public void resize(long byteCount) {}

    @Override
    public void close() {}
  }

  private record CountedReservation(AtomicInteger openCount) implements MemoryReservation {
    @Override
    public boolean tryResize(long byteCount) {
      return true;
    }

    @Override
    public void resize(long byteCount) {}

    @Override
    public void close() {
      openCount.decrementAndGet();
    }
  }

  @Test
  void reservesTheElementsOfArrayInput() {
    assertOutOfMemory(
        () ->
            TextFormat.parse(
                SqlType.createArray(INTEGER), "{" + ELEMENTS + "}", EvaluationContext.DEFAULT));
  }

  @Test
  void reservesTheChildrenOfAnUpdatedJsonb() {
    for (Jsonb document : List.of(ARRAY, OBJECT)) {
      assertOutOfMemory(
          () -> callFunction("jsonb_concat", List.of(JSONB, JSONB), document, document));
      assertOutOfMemory(
          () ->
              callFunction(
                  "jsonb_delete_path",
                  List.of(JSONB, SqlType.createArray(TEXT)),
                  document,
                  List.of("0")));
    }
  }

  /** capacity-1: each repetition, group and lookahead keeps a set of offsets. */
  @Test
  void reservesTheStateOfARegularExpressionSearch() {
    assertOutOfMemory(() -> matchRegex(ELEMENTS, "^(..?)*$"));
    String text = ELEMENTS.repeat(2);
    assertOutOfMemory(() -> matchRegex(text, "^" + "(?=.)".repeat(80) + "1"));
    assertOutOfMemory(() -> matchRegex(text, "^" + "(.*?)".repeat(80) + "2"));
  }

  @Test
  void reservesOnceForAllRowsOfASetFunction() {
    var generator =
        SetFunctions.createGenerator(
            "regexp_split_to_table", List.of(TEXT, TEXT), EvaluationContext.DEFAULT);
    AtomicInteger reservationCount = new AtomicInteger();
    Supplier<Integer> splitRow =
        () ->
            ValueMemory.callWithBudget(
                () -> {
                  reservationCount.incrementAndGet();
                  return new UnlimitedReservation();
                },
                () -> Iterators.size(generator.apply(List.of(ELEMENTS, ","))));
    assertThat(splitRow.get()).isEqualTo(ELEMENT_COUNT);
    assertThat(reservationCount.getAndSet(0)).isPositive();
    assertThat(splitRow.get()).isEqualTo(ELEMENT_COUNT);
    assertThat(reservationCount).hasValue(0);
  }

  /** queue-1: the copies of successive calls must not add up. */
  @Test
  void releasesTheEncodedSubjectAfterASearch() {
    String text = "x".repeat(LIMIT_BYTES);
    for (String name :
        List.of(
            "~*", "regexp_like", "regexp_count", "regexp_match", "substring", "regexp_replace")) {
      AtomicInteger openCount = new AtomicInteger();
      Supplier<MemoryReservation> budget =
          () -> {
            openCount.incrementAndGet();
            return new CountedReservation(openCount);
          };
      Supplier<Object> search =
          () ->
              name.equals("regexp_replace")
                  ? callFunction(name, List.of(TEXT, TEXT, TEXT), text, "^x+", "")
                  : callFunction(name, List.of(TEXT, TEXT), text, "^x");
      var _ = ValueMemory.callWithBudget(budget, search);
      assertThat(openCount).as(name).hasValue(0);
    }
  }

  @Test
  void keepsNoStateForRepetitionsOfOneLength() {
    assertThat(ValueMemory.callWithLimit(LIMIT_BYTES, () -> matchRegex(ELEMENTS, "^(.)*$")))
        .isEqualTo(List.of("2"));
  }

  @Test
  void reservesTheCopiesOfAMatchBeforeItAllocatesThem() {
    for (Supplier<Object> action :
        List.<Supplier<Object>>of(
            () -> matchRegex(ELEMENTS, "(".repeat(100) + ".*" + ")".repeat(100)),
            () ->
                callFunction(
                    "regexp_replace",
                    List.of(TEXT, TEXT, TEXT),
                    ELEMENTS,
                    ".+",
                    "\\&".repeat(100)))) {
      assertThat(
              measureAllocatedBytes(
                  () ->
                      assertThatThrownBy(() -> ValueMemory.callWithLimit(LIMIT_BYTES, action))
                          .hasMessageContaining("out of memory")))
          .isLessThan(50L * ELEMENTS.length());
    }
  }

  @Test
  void reservesTheTokensOfANameOrATemplate() {
    String text = "a.".repeat(ELEMENT_COUNT / 5) + "a";
    assertOutOfMemory(() -> callFunction("to_char", List.of(SqlType.TIMESTAMP, TEXT), 0L, text));
    assertOutOfMemory(
        () -> callFunction("to_char", List.of(INTEGER, TEXT), 0L, text.replace('.', 'a')));
    // The text is invalid at its end, so that no result is reserved.
    assertThatThrownBy(
            () ->
                ValueMemory.callWithLimit(
                    LIMIT_BYTES,
                    () -> callFunction("parse_ident", List.of(TEXT), text.repeat(2) + " !")))
        .hasMessageContaining("out of memory");
  }

  @Test
  void reservesCompiledPatterns() {
    assertOutOfMemory(() -> callFunction("~~", List.of(TEXT, TEXT), "a", ELEMENTS));
    assertOutOfMemory(() -> callFunction("~", List.of(TEXT, TEXT), "a", "1".repeat(70_000)));
  }

  @Test
  void reservesTheBoxedCopyOfAnArgument() {
    Vector[] arguments = {FlatVector.of(TEXT, List.of("x".repeat(2 * LIMIT_BYTES)))};
    assertOutOfMemory(() -> evaluateRow("md5", List.of(TEXT), arguments));
  }

  @Test
  void expandsJsonbWithoutAListOfItsElements() {
    var generator =
        SetFunctions.createGenerator(
            "jsonb_array_elements", List.of(JSONB), EvaluationContext.DEFAULT);
    assertThat(generator.apply(List.of(ARRAY))).toIterable().hasSize(ELEMENT_COUNT);
    assertThat(measureAllocatedBytes(() -> generator.apply(List.of(ARRAY)).next()))
        .isLessThan(ELEMENT_COUNT);
  }

  @Test
  void expandsJsonWithoutAListOfItsElements() {
    var generator =
        SetFunctions.createGenerator(
            "json_array_elements", List.of(JSON), EvaluationContext.DEFAULT);
    Iterator<?> elements = generator.apply(List.of("[" + ELEMENTS + "]"));
    // An iterator that allocates each string as it is read cannot have held them.
    assertThat(measureAllocatedBytes(() -> Iterators.getLast(elements)))
        .isGreaterThan(8L * ELEMENT_COUNT);
  }

  /** The tokens cross the boundaries of the parser's buffer at many offsets. */
  @Test
  void keepsTheSpellingOfTheChildrenOfALongText() {
    Random random = new Random(1);
    for (boolean isObject : new boolean[] {false, true}) {
      List<JsonText.Child> expected = new ArrayList<>();
      StringJoiner json = new StringJoiner(",", isObject ? "{" : "[", isObject ? "}" : "]");
      for (int index = 0; index < ELEMENT_COUNT; index++) {
        String key = isObject ? "k".repeat(random.nextInt(9)) : null;
        String value = createValue(random);
        String space = " \r\n".substring(random.nextInt(4));
        json.add(space + (isObject ? '"' + key + '"' + space + ":" + space : "") + value + space);
        expected.add(new JsonText.Child(key, value));
      }
      assertThat(ImmutableList.copyOf(JsonText.iterateChildren(json.toString())))
          .isEqualTo(expected);
    }
  }

  @Test
  void raisesTheErrorOfALateKeyBeforeTheFirstChild() {
    String json = "{\"a\":[" + ELEMENTS + "],\"\\u0000\":1}";
    assertThatThrownBy(() -> JsonText.iterateChildren(json)).hasMessageContaining("Unicode escape");
  }

  private static String createValue(Random random) {
    int length = random.nextInt(1000) == 0 ? 9000 : 1 + random.nextInt(9);
    return switch (random.nextInt(8)) {
      case 0 -> "7".repeat(length);
      case 1 -> "-0." + "7".repeat(length) + "E+1";
      case 2 -> '"' + "é\\n\\u0041😀".repeat(length) + '"';
      case 3 -> "[ " + "{\"a\": \"]\"},".repeat(length) + "1]";
      default -> List.of("true", "false", "null", "0", "{ }", "\"\"").get(random.nextInt(6));
    };
  }

  private static Object matchRegex(String text, String pattern) {
    return callFunction("regexp_match", List.of(TEXT, TEXT), text, pattern);
  }

  private static void assertOutOfMemory(Supplier<Object> action) {
    assertThat(action.get()).isNotNull();
    assertThatThrownBy(() -> ValueMemory.callWithLimit(LIMIT_BYTES, action))
        .hasMessageContaining("out of memory");
  }

  private static long measureAllocatedBytes(Supplier<Object> action) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(action.get()).isNotNull();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static Object callFunction(String name, List<SqlType> types, Object... values) {
    Vector[] arguments = new Vector[values.length];
    Arrays.setAll(arguments, index -> FlatVector.of(types.get(index), List.of(values[index])));
    return evaluateRow(name, types, arguments);
  }

  private static Object evaluateRow(String name, List<SqlType> types, Vector[] arguments) {
    return FunctionRegistry.createKernel(
            FunctionRegistry.resolve(name, types),
            Collections.nCopies(types.size(), null),
            EvaluationContext.DEFAULT)
        .evaluate(arguments, 1)
        .getValue(0);
  }
}
