package dev.convoy.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupIdTableTest {
  private static final List<SqlType> TYPES =
      List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT, SqlType.DOUBLE, SqlType.NUMERIC);

  @Test
  void agreesWithAHashMapWhileTheLayoutChanges() {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      List<SqlType> types =
          random.ints(random.nextInt(4), 0, TYPES.size()).mapToObj(TYPES::get).toList();
      long center =
          new long[] {0, -1000, 1L << 50, Long.MAX_VALUE, Long.MIN_VALUE}[random.nextInt(5)];
      GroupIdTable table = new GroupIdTable(types);
      Map<List<Object>, Integer> expectedIds = new HashMap<>();
      int growth = 1 + random.nextInt(5);
      for (int step = 0; step < 14; step++) {
        long range = 1L << Math.min(62, step * growth);
        double nullFraction = new double[] {0, 0, 0.1, 1}[random.nextInt(4)];
        List<List<Object>> rows = new ArrayList<>();
        for (int count = 1 + random.nextInt(5000); count > 0; count--) {
          if (seed % 3 == 0 && !rows.isEmpty() && random.nextInt(5) > 0) {
            rows.add(rows.getLast());
            continue;
          }
          rows.add(
              types.stream()
                  .map(
                      type ->
                          random.nextDouble() < nullFraction
                              ? null
                              : createValue(type, center + random.nextLong(range) - range / 2))
                  .toList());
        }
        Batch batch = TestRows.createBatch(types, rows, random);
        int[] ids = new int[rows.size()];
        table.findGroups(batch, ids);
        assertThat(ids)
            .as("seed %d", seed)
            .isEqualTo(
                rows.stream()
                    .mapToInt(row -> expectedIds.getOrDefault(row, GroupIdTable.NOT_FOUND))
                    .toArray());
        table.insertGroups(batch, ids);
        assertThat(ids)
            .as("seed %d", seed)
            .isEqualTo(
                rows.stream()
                    .mapToInt(row -> expectedIds.computeIfAbsent(row, _ -> expectedIds.size()))
                    .toArray());
      }
      assertThat(table.getGroupCount()).isEqualTo(expectedIds.size());
      assertThat(expectedIds.entrySet())
          .allMatch(entry -> table.getGroupKeys().getRow(entry.getValue()).equals(entry.getKey()));
    }
  }

  @Test
  void numbersAscendingRunsOfSparseKeys() {
    Random random = new Random(1);
    GroupIdTable table = new GroupIdTable(List.of(SqlType.BIGINT));
    Map<Long, Integer> expectedIds = new HashMap<>();
    int[] ids = new int[Batch.MAX_ROW_COUNT];
    // The runs overlap. The last one widens the range until only a hash table fits.
    for (int maxGap : new int[] {200, 3, 60, 20_000}) {
      long key = -1000;
      for (int batchIndex = 0; batchIndex < 30; batchIndex++) {
        List<Long> keys = new ArrayList<>();
        while (keys.size() < ids.length) {
          key += random.nextInt(maxGap);
          keys.add(batchIndex == 25 && keys.isEmpty() ? null : key);
        }
        Batch batch = new Batch(ids.length, FlatVector.of(SqlType.BIGINT, keys));
        table.findGroups(batch, ids);
        assertThat(ids)
            .isEqualTo(
                keys.stream()
                    .mapToInt(value -> expectedIds.getOrDefault(value, GroupIdTable.NOT_FOUND))
                    .toArray());
        table.insertGroups(batch, ids);
        assertThat(ids)
            .isEqualTo(
                keys.stream()
                    .mapToInt(value -> expectedIds.computeIfAbsent(value, _ -> expectedIds.size()))
                    .toArray());
      }
    }
  }

  @Test
  void outgrowsTheIdBitsThatAWideKeyLeaves() {
    // A key of 47 bits leaves 16 for the id.
    List<Long> keys = new Random(1).longs(0, 1L << 47).distinct().limit(70_000).boxed().toList();
    GroupIdTable table = new GroupIdTable(List.of(SqlType.BIGINT));
    int[] ids = new int[keys.size()];
    for (int start = 0; start < keys.size(); start += 1000) {
      table.insertGroups(
          new Batch(1000, FlatVector.of(SqlType.BIGINT, keys.subList(start, start + 1000))), ids);
    }
    table.findGroups(new Batch(keys.size(), FlatVector.of(SqlType.BIGINT, keys)), ids);
    assertThat(ids).isEqualTo(IntStream.range(0, keys.size()).toArray());
  }

  @Test
  void groupsBySqlEquality() {
    int[] ids = new int[4];
    new GroupIdTable(List.of(SqlType.DOUBLE))
        .insertGroups(
            new Batch(4, FlatVector.of(SqlType.DOUBLE, List.of(0.0, Double.NaN, -0.0, Double.NaN))),
            ids);
    assertThat(ids).containsExactly(0, 1, 0, 1);
    List<BigDecimal> decimals =
        Stream.of("1.0", "10", "1.00", "10.0000000000000000000000").map(BigDecimal::new).toList();
    new GroupIdTable(List.of(SqlType.NUMERIC))
        .insertGroups(new Batch(4, FlatVector.of(SqlType.NUMERIC, decimals)), ids);
    assertThat(ids).containsExactly(0, 1, 0, 1);
  }

  private static Object createValue(SqlType type, long number) {
    if (type.equals(SqlType.TEXT)) {
      return "key " + number;
    }
    if (type.equals(SqlType.NUMERIC)) {
      // Neighbors differ only in their scale. The digits are odd, so different numbers stay
      // unequal.
      return BigDecimal.valueOf(number | 1, (int) (number & 1));
    }
    return type.equals(SqlType.DOUBLE) ? (Object) (double) (int) number : (Object) number;
  }
}
