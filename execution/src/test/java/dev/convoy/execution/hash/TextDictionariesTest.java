package dev.convoy.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.TextVector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextDictionariesTest {
  @Test
  void encodesOnlyColumnsWithFewValues() {
    List<String> few =
        IntStream.range(0, 3000).mapToObj(row -> row % 7 == 0 ? null : "v" + row / 5).toList();
    List<String> many = IntStream.range(0, 3000).mapToObj(row -> "v" + row / 3).toList();
    Batch encoded =
        TextDictionaries.encodeColumns(
            new Batch(3000, FlatVector.of(SqlType.TEXT, few), FlatVector.of(SqlType.TEXT, many)));
    assertThat(encoded.getVector(0)).isInstanceOf(DictionaryVector.class);
    assertThat(encoded.getVector(1)).isInstanceOf(TextVector.class);
    assertThat(IntStream.range(0, 3000).mapToObj(encoded.getVector(0)::getValue).toList())
        .isEqualTo(few);
  }
}
