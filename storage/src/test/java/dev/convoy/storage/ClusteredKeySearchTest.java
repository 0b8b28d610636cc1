package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static dev.convoy.storage.TestShard.requestMatches;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Searches an index until its segments have key directories, and compares each result with a scan
 * of all rows.
 */
final class ClusteredKeySearchTest {
  private static final int KEY_COUNT = 300;

  static Stream<SqlType> listKeyTypes() {
    return Stream.of(SqlType.INTEGER, SqlType.TEXT, SqlType.UUID);
  }

  private static long drawKeyNumber(SplittableRandom random) {
    return random.nextInt(4) == 0 ? 0 : random.nextInt(KEY_COUNT);
  }

  private static Object createKey(SqlType type, long number) {
    return type.equals(SqlType.TEXT)
        ? "key " + number
        : type.equals(SqlType.UUID) ? new UUID(number % 7, number) : (Object) number;
  }

  @ParameterizedTest
  @MethodSource("listKeyTypes")
  void findsRowsOfKeysAtEverySnapshot(SqlType type, @TempDir Path directory) {
    TableDescriptor index = TestShard.createIndexStorage(2, 1, type, SqlType.DATE, SqlType.DATE);
    SplittableRandom random = new SplittableRandom(1);
    try (TestShard shard = new TestShard(directory)) {
      for (int write = 0; write < 4; write++) {
        long[] deletedRowIds =
            write == 0
                ? new long[0]
                : random.longs(400, shard.nextRowId - 3000, shard.nextRowId).distinct().toArray();
        shard.write(
            index,
            createRows(
                0,
                3000,
                id ->
                    createRow(
                        id % 97 == 0 ? null : createKey(type, drawKeyNumber(random)),
                        random.nextLong(20),
                        random.nextLong(18, 40))),
            deletedRowIds);
        if (write == 2) {
          shard.compactFully();
        }
      }
      for (int search = 0; search < 150; search++) {
        List<Object> keys =
            Stream.generate(() -> createKey(type, drawKeyNumber(random)))
                .limit(random.nextInt(1, 4))
                .toList();
        long firstDay = random.nextLong(20);
        boolean requiresInversion = search % 3 == 0;
        long version = random.nextLong(2, shard.version + 1);
        ScanRequest request =
            requestMatches(
                index,
                columns ->
                    Expressions.createConjunction(
                        List.of(
                            new InList(
                                columns.get(0),
                                keys.stream().map(key -> new Constant(type, key)).toList()),
                            new Comparison(
                                ComparisonOperator.GREATER_OR_EQUAL,
                                columns.get(1),
                                new Constant(SqlType.DATE, firstDay)),
                            requiresInversion
                                ? new Comparison(
                                    ComparisonOperator.GREATER_OR_EQUAL,
                                    columns.get(1),
                                    columns.get(2))
                                : Constant.TRUE)));
        assertSameRows(
            readRows(shard.startScan(request, version)),
            readRows(shard.startScan(requestAll(index), version)).stream()
                .filter(row -> keys.contains(row.get(0)) && (Long) row.get(1) >= firstDay)
                .filter(row -> !requiresInversion || (Long) row.get(1) >= (Long) row.get(2))
                .toList());
      }
    }
  }
}
