package dev.convoy.types.vector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlType;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ObjectVectorTest {
  @Test
  void retainedBytesIncludeArrayElements() {
    FlatVector vector = FlatVector.create(SqlType.createArray(SqlType.BIGINT));
    vector.appendValue(LongStream.range(0, 1000).boxed().toList());
    vector.appendNull();
    assertThat(vector.getRetainedBytes()).isGreaterThan(20_000);
    vector.clear();
    assertThat(vector.getRetainedBytes()).isLessThan(1000);
  }
}
