package dev.convoy.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.format.JsonText;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Deep and large jsonb documents. */
final class JsonbLimitTest {
  private static final int STORED_DEPTH = 400_000;
  // The kind and width, the slot count, and the end of the only slot.
  private static final int LEVEL_BYTES = 9;

  /** Returns {@code number} in arrays, which are deeper than an input may be. */
  private static Jsonb createDeepDocument(String number) {
    Jsonb scalar = Jsonb.createScalar(Jsonb.Kind.NUMBER, number);
    byte[] bytes = new byte[STORED_DEPTH * LEVEL_BYTES + scalar.getByteCount()];
    for (int start = 0; start < STORED_DEPTH * LEVEL_BYTES; start += LEVEL_BYTES) {
      Jsonb.writeHeaderStart(bytes, start, Jsonb.Kind.ARRAY, 4, 1);
      Jsonb.writeSlotEnd(bytes, start, 4, 0, bytes.length - start - LEVEL_BYTES);
    }
    System.arraycopy(
        scalar.getBuffer(), 0, bytes, STORED_DEPTH * LEVEL_BYTES, scalar.getByteCount());
    return new Jsonb(bytes);
  }

  private static long hashDocument(Jsonb document) {
    return VectorHasher.hashRow(FlatVector.of(SqlType.JSONB, List.of(document)), 0);
  }

  @Test
  void comparesHashesAndPrintsStoredDocumentsOfAnyDepth() {
    Jsonb document = createDeepDocument("1");
    assertThat(document.compareTo(createDeepDocument("1.0"))).isZero();
    assertThat(document.compareTo(createDeepDocument("2"))).isNegative();
    assertThat(hashDocument(document))
        .isEqualTo(hashDocument(createDeepDocument("1.0")))
        .isNotEqualTo(hashDocument(createDeepDocument("2")));
    assertThat(document.toString())
        .isEqualTo("[".repeat(STORED_DEPTH) + "1" + "]".repeat(STORED_DEPTH));
  }

  /** The hash selects the shard of a row. */
  @Test
  void keepsTheHashOfRelease030() {
    assertThat(hashDocument(JsonText.parse("{\"a\": [1.50, {}, [null]], \"bc\": {\"d\": \"e\"}}")))
        .isEqualTo(-5154880796218038651L);
  }

  @Test
  void parsesTheEncodingThatConstructorsCreate() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      StringBuilder text = new StringBuilder();
      Jsonb expected = appendRandomValue(random, 4, text);
      assertThat(JsonText.parse(text.toString())).isEqualTo(expected);
    }
  }

  private static Jsonb appendRandomValue(Random random, int maxDepth, StringBuilder text) {
    if (maxDepth == 0 || random.nextInt(3) == 0) {
      String value = "é".repeat(random.nextInt(200) == 0 ? 40_000 : random.nextInt(30));
      text.append('"').append(value).append('"');
      return Jsonb.createScalar(Jsonb.Kind.STRING, value);
    }
    boolean isObject = random.nextBoolean();
    List<Jsonb> elements = new ArrayList<>();
    Map<String, Jsonb> members = new HashMap<>();
    text.append(isObject ? '{' : '[');
    for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
      String key = List.of("", "a", "b", "aa", "é").get(random.nextInt(5));
      text.append(isObject ? '"' + key + "\":" : "");
      elements.add(appendRandomValue(random, maxDepth - 1, text));
      members.put(key, elements.getLast());
      text.append(remaining > 1 ? "," : "");
    }
    text.append(isObject ? '}' : ']');
    return isObject ? Jsonb.createObject(members) : Jsonb.createArray(elements);
  }

  @Test
  void parsesManyElementsWithinTwentyTimesTheirText() {
    String text = "[" + "0,".repeat(500_000) + "0]";
    assertThat(
            ValueMemory.callWithLimit(20L * text.length(), () -> JsonText.parse(text))
                .getChildCount())
        .isEqualTo(500_001);
  }

  @Test
  void reservesAndCancelsTheExpansionOfNumbers() {
    String text = "[" + "1e131000,".repeat(200) + "1]";
    assertThatThrownBy(() -> ValueMemory.callWithLimit(2 << 20, () -> JsonText.parse(text)))
        .hasMessageContaining("out of memory");
    SqlException cancellation = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    assertThatThrownBy(
            () ->
                Cancellation.callWithCheck(
                    () -> {
                      throw cancellation;
                    },
                    () -> JsonText.parse(text)))
        .isSameAs(cancellation);
  }
}
