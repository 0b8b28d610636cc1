package dev.convoy.types.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncodedBatchBuilderTest {
  @Test
  void keepsADictionaryUntilAnotherOneArrives() {
    String longText = "a value of more than sixteen bytes";
    Batch first =
        new Batch(
            3,
            new DictionaryVector(
                FlatVector.of(SqlType.TEXT, Arrays.asList("a", null, longText)),
                new int[] {2, 1, 0},
                3));
    Batch second =
        new Batch(
            1, new DictionaryVector(FlatVector.of(SqlType.TEXT, List.of("b")), new int[] {0}, 1));
    EncodedBatchBuilder builder = new EncodedBatchBuilder(List.of(SqlType.TEXT));
    builder.appendSelected(first, new int[] {0, 2}, 0, 2);
    builder.appendSelected(first, new int[] {0, 1}, 1, 1);
    assertThat(builder.toBatch().getVector(0)).isInstanceOf(DictionaryVector.class);

    builder.appendSelected(second, new int[] {0}, 0, 1);
    assertThat(IntStream.range(0, 4).mapToObj(builder.toBatch().getVector(0)::getValue))
        .containsExactly(longText, "a", null, "b");
  }
}
