package dev.convoy.types.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.DictionaryVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.VectorHasher;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Shape {}

  record Leaf(int count, @Nullable Object value, TypeKind kind) implements Shape {}

  record Branch(List<Shape> children, Map<String, Long> sizes, @Nullable SqlType type)
      implements Shape {}

  @Test
  void recordsSurviveEncoding() {
    Leaf leaf =
        new Leaf(
            -3,
            Arrays.asList(1L, null, new BigDecimal("1.50"), new Interval(1, 2, 3)),
            TypeKind.DATE);
    Shape tree =
        new Branch(
            List.of(leaf, new Branch(List.of(leaf), Map.of(), null)),
            Map.of("a", Long.MIN_VALUE),
            SqlType.createArray(SqlType.TEXT));
    assertThat(RecordCodec.decode(RecordCodec.encode(tree), Shape.class)).isEqualTo(tree);
    assertThat(RecordCodec.decode(RecordCodec.encodeSharing(tree), Branch.class)).isEqualTo(tree);
    assertThat(RecordCodec.encodeSharing(tree).length).isLessThan(RecordCodec.encode(tree).length);
  }

  @Test
  void truncatedInputIsRejected() {
    byte[] bytes = RecordCodec.encode(new Leaf(1, "text", TypeKind.TEXT));
    assertThatThrownBy(() -> RecordCodec.decode(Arrays.copyOf(bytes, bytes.length - 1), Leaf.class))
        .isInstanceOf(SqlException.class);
  }

  @Test
  void batchesSurviveEncodingAtEveryBitWidth() {
    Random random = new Random(1);
    List<SqlType> types =
        List.of(SqlType.BIGINT, SqlType.TEXT, SqlType.NUMERIC, SqlType.DOUBLE, SqlType.INTERVAL);
    for (int width = 1; width <= 64; width++) {
      BatchBuilder builder = new BatchBuilder(types);
      for (int row = random.nextInt(70); row >= 0; row--) {
        long value = random.nextLong() >> (64 - width);
        List<Object> values =
            Arrays.asList(
                value,
                "é" + value,
                BigDecimal.valueOf(value, row % 5),
                value / 3.0,
                new Interval(row, 0, value));
        values.set(random.nextInt(values.size()), null);
        builder.appendValues(values);
      }
      ByteWriter output = new ByteWriter();
      BatchCodec.write(builder.toBatch(), output);
      Batch decoded = BatchCodec.read(new ByteReader(output.toByteArray()), types);
      assertThat(decoded.getRowCount()).isEqualTo(builder.getRowCount());
      for (int row = 0; row < decoded.getRowCount(); row++) {
        assertThat(decoded.getRow(row)).isEqualTo(builder.toBatch().getRow(row));
      }
    }
  }

  @Test
  void encodedAndShiftedColumnsSurviveEncoding() {
    List<Long> times =
        LongStream.range(0, 200).mapToObj(i -> 1_700_000_000_000_000L - i * i * 1000).toList();
    Batch batch =
        new Batch(
            200,
            FlatVector.of(SqlType.TIMESTAMP, times),
            FlatVector.of(SqlType.TIMESTAMP, times.stream().map(time -> time + 7).toList()),
            ConstantVector.of(SqlType.TEXT, "constant", 200),
            new DictionaryVector(
                FlatVector.of(SqlType.TEXT, Arrays.asList("first", null)),
                IntStream.range(0, 200).map(i -> i % 2).toArray(),
                200));
    ByteWriter output = new ByteWriter();
    BatchCodec.write(batch, output);
    Batch decoded = BatchCodec.read(new ByteReader(output.toByteArray()), batch.getTypes());
    for (int row = 0; row < 200; row++) {
      assertThat(decoded.getRow(row)).isEqualTo(batch.getRow(row));
    }
    assertThat(output.getSize()).isLessThan(500);
  }

  @Test
  void equalValuesHashEqually() {
    assertThat(VectorHasher.hashValue(SqlType.NUMERIC, new BigDecimal("10.0")))
        .isEqualTo(
            VectorHasher.hashValue(SqlType.NUMERIC, new BigDecimal("10.0000000000000000000000")));
    assertThat(VectorHasher.hashValue(SqlType.DOUBLE, -0.0))
        .isEqualTo(VectorHasher.hashValue(SqlType.DOUBLE, 0.0));
    assertThat(VectorHasher.hashValue(SqlType.INTERVAL, new Interval(1, 0, 0)))
        .isEqualTo(VectorHasher.hashValue(SqlType.INTERVAL, new Interval(0, 30, 0)));
  }

  @Test
  void readsBoxedIntervalsAndNumericsOfEarlierLogs() {
    byte[] bytes =
        HexFormat.of()
            .parseHex(
                "040001010006020306000102020001000000000000000002000000000000000000000414029d42b64e76714244cd02");
    Batch batch =
        BatchCodec.readInto(
            new ByteReader(bytes, 0, bytes.length),
            new FlatVector[] {
              FlatVector.create(SqlType.INTERVAL), FlatVector.create(SqlType.NUMERIC)
            });
    assertThat(batch.getRow(0)).containsExactly(null, new BigDecimal("1234567890123456789012.5"));
    assertThat(batch.getRow(1)).containsExactly(new Interval(1, -2, 3), null);
  }
}
