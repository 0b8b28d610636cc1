package dev.convoy.server.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.runtime.NodeResources;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QueryRowsTest {
  @ParameterizedTest
  @CsvSource({"30, 2000, 0", "1500, 10, 0", "1500, 100, 12000000"})
  void reservesOnlyForLargeBatchesOfManyColumns(int columnCount, int rowCount, long expectedBytes) {
    NodeResources node = new NodeResources(1, 64 << 20, Path.of("unused"), 0);
    Vector[] vectors = new Vector[columnCount];
    Arrays.fill(vectors, ConstantVector.of(SqlType.BIGINT, 1L, rowCount));
    try (QueryRows rows =
        new QueryRows(
            () -> true,
            () -> new Batch(rowCount, vectors),
            () -> {},
            node.openQuery(0).createReservation())) {
      assertThat(rows.readBatch()).isNotNull();
      assertThat(node.getReservedMemoryBytes()).isEqualTo(expectedBytes);
    }
    assertThat(node.getReservedMemoryBytes()).isZero();
  }
}
