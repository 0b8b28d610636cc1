package dev.convoy.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArrayInputTest {
  private static final SqlType TYPE = new SqlType(TypeKind.ARRAY, -1, 0, SqlType.TEXT);

  @Test
  void readsItsOwnOutputWithAnyCharacterAtEitherEnd() {
    for (int codePoint = 1; codePoint < Character.MIN_SURROGATE; codePoint++) {
      String character = Character.toString(codePoint);
      for (List<String> elements :
          List.of(List.of(character), List.of(character + "a", "NULL" + character))) {
        String text = TextFormat.format(TYPE, elements, EvaluationContext.DEFAULT);
        assertThat(TextFormat.parse(TYPE, text, EvaluationContext.DEFAULT)).isEqualTo(elements);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\"b}", "{a\"b\"}", "{\"a\" \"b\"}", "{5\",6\"}"})
  void refusesQuotesWithinAnElement(String text) {
    assertThatThrownBy(() -> TextFormat.parse(TYPE, text, EvaluationContext.DEFAULT))
        .hasMessageContaining("malformed array literal");
  }
}
