package dev.convoy.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.execution.TestContexts;
import dev.convoy.execution.hash.TestRows;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Existence joins on a dense number and a text, which are packed into one bitmap. */
class BitmapJoinTest {
  private static final List<Column> LEFT =
      List.of(new Column(0, "number", SqlType.BIGINT), new Column(1, "name", SqlType.TEXT));
  private static final List<Column> RIGHT =
      List.of(new Column(2, "number", SqlType.BIGINT), new Column(3, "name", SqlType.TEXT));

  @TempDir Path spillDirectory;

  @ParameterizedTest
  @EnumSource(names = {"SEMI", "ANTI", "MARK"})
  void agreesWithASetOfKeys(JoinKind kind) {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      long firstNumber =
          new long[] {0, -300, Long.MIN_VALUE, Long.MAX_VALUE - 700}[random.nextInt(4)];
      List<List<Object>> left = createRows(firstNumber, random);
      List<List<Object>> right = createRows(firstNumber, random);
      List<JoinKey> keys =
          List.of(
              new JoinKey(LEFT.get(0), RIGHT.get(0), random.nextBoolean()),
              new JoinKey(LEFT.get(1), RIGHT.get(1), random.nextBoolean()));
      Mark mark =
          kind == JoinKind.MARK
              ? new Mark(new Column(4, "mark", SqlType.BOOLEAN), Constant.TRUE)
              : null;
      PlanNode leftInput = TestRows.createInput(LEFT);
      PlanNode rightInput = TestRows.createInput(RIGHT);
      HashJoin node =
          new HashJoin(
              kind,
              leftInput,
              rightInput,
              keys,
              Constant.TRUE,
              mark,
              random.nextBoolean(),
              random.nextBoolean(),
              List.of(),
              kind.getOutputColumns(leftInput, rightInput, mark));

      List<List<Object>> actual =
          TestRows.readRows(
              HashJoinOperator.create(
                  node,
                  TestRows.createSource(LEFT, left, random),
                  TestRows.createSource(RIGHT, right, random),
                  TestContexts.createStandalone(
                      random.nextInt(4) == 0 ? 40_000 : Long.MAX_VALUE, spillDirectory)));

      Set<List<Object>> rightKeys = new HashSet<>(right);
      rightKeys.removeIf(
          row ->
              IntStream.range(0, 2)
                  .anyMatch(key -> row.get(key) == null && !keys.get(key).isNullSafe()));
      List<List<Object>> expected =
          mark != null
              ? left.stream()
                  .map(row -> Arrays.asList(row.get(0), row.get(1), rightKeys.contains(row)))
                  .toList()
              : left.stream()
                  .filter(row -> rightKeys.contains(row) == (kind == JoinKind.SEMI))
                  .toList();
      assertThat(TestRows.countRows(actual).equals(TestRows.countRows(expected)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  private static List<List<Object>> createRows(long firstNumber, Random random) {
    int numberCount = 1 + random.nextInt(700);
    int nameCount = 1 + random.nextInt(6);
    boolean hasNulls = random.nextBoolean();
    List<List<Object>> rows = new ArrayList<>();
    for (int rowCount = random.nextInt(4000); rows.size() < rowCount; ) {
      List<Object> row =
          Arrays.asList(
              firstNumber + random.nextInt(numberCount), "name" + random.nextInt(nameCount));
      row.replaceAll(value -> hasNulls && random.nextInt(20) == 0 ? null : value);
      rows.add(row);
    }
    return rows;
  }
}
