package dev.convoy.execution.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.TestContexts;
import dev.convoy.execution.hash.TestRows;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the operator with nested loops. Each side has the columns key, x, y and a text payload.
 */
class HashJoinOperatorTest {
  private static final List<Column> LEFT = createColumns(0);
  private static final List<Column> RIGHT = createColumns(4);
  private static final Column MARK = new Column(8, "mark", SqlType.BOOLEAN);
  private static final List<Expression> TESTS =
      List.of(
          Constant.TRUE,
          createComparison(ComparisonOperator.EQUAL, 1),
          createComparison(ComparisonOperator.LESS, 1),
          new And(
              List.of(
                  createComparison(ComparisonOperator.EQUAL, 1),
                  createComparison(ComparisonOperator.EQUAL, 2))));

  @TempDir Path spillDirectory;

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void agreesWithNestedLoops(JoinKind kind) {
    for (int seed = 0; seed < (kind == JoinKind.MARK ? 600 : 150); seed++) {
      Random random = new Random(seed);
      int keyCount = 1 << random.nextInt(12);
      List<List<Object>> left =
          createRows(random.nextInt(1 << random.nextInt(10)), keyCount, "", random);
      List<List<Object>> right =
          createRows(random.nextInt(1 << random.nextInt(10)), keyCount, "", random);
      checkJoin(
          createJoin(kind, random.nextInt(4) > 0, random),
          left,
          right,
          random.nextInt(3) == 0 ? 1 : Long.MAX_VALUE,
          random);
    }
  }

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void joinsAFrequentKeyInBlocks(JoinKind kind) {
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      HashJoin node = createJoin(kind, random.nextBoolean(), random);
      List<List<Object>> build = createRows(6000, 2, "p".repeat(1000), random);
      List<List<Object>> probe = createRows(5, 3, "", random);
      checkJoin(
          node, node.buildsLeft() ? build : probe, node.buildsLeft() ? probe : build, 1, random);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(20)
  void stopsAtTheFirstMatchOfAFrequentKey(boolean buildsLeft) {
    List<List<Object>> rows =
        IntStream.range(0, 400_000)
            .mapToObj(row -> List.<Object>of(1L, (long) row, 0L, ""))
            .toList();
    HashJoin node =
        new HashJoin(
            JoinKind.ANTI,
            TestRows.createInput(LEFT),
            TestRows.createInput(RIGHT),
            List.of(new JoinKey(LEFT.get(0), RIGHT.get(0), false)),
            createComparison(ComparisonOperator.NOT_EQUAL, 1),
            null,
            buildsLeft,
            false,
            List.of(),
            LEFT);
    Random random = new Random(1);
    assertThat(
            TestRows.readRows(
                HashJoinOperator.create(
                    node,
                    TestRows.createSource(LEFT, rows, random),
                    TestRows.createSource(RIGHT, rows, random),
                    TestContexts.createStandalone(Long.MAX_VALUE, spillDirectory))))
        .isEmpty();
  }

  @Test
  void publishesAFilterAndSkipsTheProbeSideOfAnEmptyBuild() {
    HashJoin node = createJoinWithFilter(7);
    Random random = new Random(1);
    BatchSource left = TestRows.createSource(LEFT, createRows(1, 1, "", random), random);
    OperatorContext context = TestContexts.createStandalone(Long.MAX_VALUE, spillDirectory);
    assertThat(HashJoinOperator.create(node, left, BatchSource.of(List.of()), context).readBatch())
        .isNull();
    assertThat(left.readBatch()).isNotNull();
    assertThat(context.findRuntimeFilter(7).mayOverlap(Long.MIN_VALUE, Long.MAX_VALUE)).isFalse();
  }

  @Test
  void publishesTheKeysThatAnAntiJoinKeeps() {
    HashJoin node =
        new HashJoin(
            JoinKind.ANTI,
            TestRows.createInput(LEFT),
            TestRows.createInput(RIGHT),
            List.of(new JoinKey(LEFT.get(0), RIGHT.get(0), false)),
            Constant.TRUE,
            null,
            false,
            false,
            List.of(new RuntimeFilter(7, RIGHT.get(0), ComparisonOperator.NOT_EQUAL)),
            LEFT);
    List<List<Object>> rows =
        IntStream.range(10, 5000)
            .filter(key -> key != 700)
            .mapToObj(key -> List.<Object>of((long) key, 0L, 0L, ""))
            .toList();
    OperatorContext context = TestContexts.createStandalone(Long.MAX_VALUE, spillDirectory);

    TestRows.readRows(
        HashJoinOperator.create(
            node,
            BatchSource.of(List.of()),
            TestRows.createSource(RIGHT, rows, new Random(1)),
            context));

    KeyFilter filter = context.findRuntimeFilter(7);
    int[] selected = new int[5];
    assertThat(
            filter.selectRows(
                FlatVector.of(SqlType.BIGINT, List.of(9L, 10L, 700L, 4999L, 5000L)), selected))
        .isEqualTo(3);
    assertThat(selected).startsWith(0, 2, 4);
    assertThat(List.of(filter.mayOverlap(10, 699), filter.mayOverlap(701, 4999)))
        .containsOnly(false);
    assertThat(
            List.of(
                filter.mayOverlap(9, 20), filter.mayOverlap(10, 700), filter.mayOverlap(701, 5000)))
        .containsOnly(true);
  }

  @Test
  void publishesTheKeyRangeOfASpilledBuild() {
    HashJoin node = createJoinWithFilter(7);
    List<List<Object>> rows =
        IntStream.range(10, 5000).mapToObj(key -> List.<Object>of((long) key, 0L, 0L, "")).toList();
    OperatorContext context = TestContexts.createStandalone(1, spillDirectory);
    TestRows.readRows(
        HashJoinOperator.create(
            node,
            BatchSource.of(List.of()),
            TestRows.createSource(RIGHT, rows, new Random(1)),
            context));
    int[] selected = new int[4];
    assertThat(
            context
                .findRuntimeFilter(7)
                .selectRows(
                    FlatVector.of(SqlType.BIGINT, List.of(9L, 10L, 4999L, 5000L)), selected))
        .isEqualTo(2);
    assertThat(selected).startsWith(1, 2);
  }

  private void checkJoin(
      HashJoin node,
      List<List<Object>> left,
      List<List<Object>> right,
      long memoryLimit,
      Random random) {
    BatchSource operator =
        HashJoinOperator.create(
            node,
            TestRows.createSource(LEFT, left, random),
            TestRows.createSource(RIGHT, right, random),
            TestContexts.createStandalone(memoryLimit, spillDirectory));
    if (node.kind() == JoinKind.SINGLE
        && left.stream().anyMatch(row -> findMatches(node, row, right).size() > 1)) {
      assertThatThrownBy(() -> TestRows.readRows(operator))
          .hasMessageContaining("more than one row");
      return;
    }
    List<List<Object>> expected =
        joinByNestedLoops(node, left, right).stream()
            .map(row -> node.columns().stream().map(column -> row.get(column.id())).toList())
            .toList();
    assertThat(TestRows.countRows(TestRows.readRows(operator)).equals(TestRows.countRows(expected)))
        .as("%s with memoryLimit %d", node, memoryLimit)
        .isTrue();
  }

  private static HashJoin createJoin(JoinKind kind, boolean hasKey, Random random) {
    PlanNode left = TestRows.createInput(LEFT);
    PlanNode right = TestRows.createInput(RIGHT);
    Mark mark =
        kind == JoinKind.MARK ? new Mark(MARK, TESTS.get(random.nextInt(TESTS.size()))) : null;
    List<Column> columns = new ArrayList<>(kind.getOutputColumns(left, right, mark));
    Collections.shuffle(columns, random);
    List<JoinKey> keys =
        hasKey ? List.of(new JoinKey(LEFT.get(0), RIGHT.get(0), random.nextBoolean())) : List.of();
    Expression residual =
        random.nextBoolean() ? Constant.TRUE : createComparison(ComparisonOperator.LESS, 2);
    return new HashJoin(
        kind,
        left,
        right,
        keys,
        residual,
        mark,
        random.nextBoolean(),
        random.nextBoolean(),
        List.of(),
        columns.subList(random.nextInt(2), columns.size()));
  }

  /** Returns rows whose value at index {@code i} belongs to the column with id {@code i}. */
  private static List<List<Object>> joinByNestedLoops(
      HashJoin node, List<List<Object>> left, List<List<Object>> right) {
    List<Object> nulls = Collections.nCopies(4, null);
    List<List<Object>> result = new ArrayList<>();
    Set<List<Object>> matchedRightRows = new HashSet<>();
    for (List<Object> row : left) {
      List<List<Object>> matches = findMatches(node, row, right);
      matches.forEach(pair -> matchedRightRows.add(pair.subList(4, 8)));
      List<List<Object>> unmatched = List.of(ImmutableLists.concatenate(row, nulls));
      result.addAll(
          switch (node.kind()) {
            case INNER -> matches;
            case LEFT, FULL, SINGLE -> matches.isEmpty() ? unmatched : matches;
            case SEMI -> matches.isEmpty() ? List.of() : unmatched;
            case ANTI -> matches.isEmpty() ? unmatched : List.of();
            case MARK -> {
              List<Object> tests =
                  matches.stream().map(pair -> evaluate(node.mark().test(), pair)).toList();
              yield List.of(
                  ImmutableLists.concatenate(
                      unmatched.getFirst(),
                      Collections.singletonList(
                          tests.contains(true)
                              ? Boolean.TRUE
                              : tests.contains(null) ? null : Boolean.FALSE)));
            }
          });
    }
    if (node.kind() == JoinKind.FULL) {
      right.stream()
          .filter(row -> !matchedRightRows.contains(row))
          .forEach(row -> result.add(ImmutableLists.concatenate(nulls, row)));
    }
    return result;
  }

  private static List<List<Object>> findMatches(
      HashJoin node, List<Object> leftRow, List<List<Object>> right) {
    Object key = leftRow.getFirst();
    return right.stream()
        .filter(
            row ->
                node.keys().isEmpty()
                    || (Objects.equals(key, row.getFirst())
                        && (key != null || node.keys().getFirst().isNullSafe())))
        .map(row -> ImmutableLists.concatenate(leftRow, row))
        .filter(pair -> Objects.equals(evaluate(node.residual(), pair), true))
        .toList();
  }

  private static Object evaluate(Expression expression, List<Object> pair) {
    if (expression instanceof Comparison(ComparisonOperator operator, Column left, Column right)) {
      return pair.get(left.id()) instanceof Long x && pair.get(right.id()) instanceof Long y
          ? (Object) (operator == ComparisonOperator.EQUAL ? x.equals(y) : x < y)
          : null;
    }
    List<Object> values =
        expression.getOperands().stream().map(operand -> evaluate(operand, pair)).toList();
    return values.contains(false) ? Boolean.FALSE : values.contains(null) ? null : Boolean.TRUE;
  }

  private static List<List<Object>> createRows(
      int rowCount, int keyCount, String padding, Random random) {
    double nullFraction = new double[] {0, 0.02, 0.3}[random.nextInt(3)];
    boolean isUnique = padding.isEmpty() && random.nextInt(3) == 0;
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      List<Object> values =
          Arrays.asList(
              (long) (isUnique ? row : random.nextInt(keyCount)),
              random.nextLong(6),
              random.nextLong(4),
              padding + row);
      values.replaceAll(value -> random.nextDouble() < nullFraction ? null : value);
      rows.add(values);
    }
    return rows;
  }

  private static Expression createComparison(ComparisonOperator operator, int columnIndex) {
    return new Comparison(operator, LEFT.get(columnIndex), RIGHT.get(columnIndex));
  }

  private static List<Column> createColumns(int firstId) {
    return List.of(
        new Column(firstId, "key", SqlType.BIGINT),
        new Column(firstId + 1, "x", SqlType.BIGINT),
        new Column(firstId + 2, "y", SqlType.BIGINT),
        new Column(firstId + 3, "payload", SqlType.TEXT));
  }

  private static HashJoin createJoinWithFilter(int filterId) {
    return new HashJoin(
        JoinKind.INNER,
        TestRows.createInput(LEFT),
        TestRows.createInput(RIGHT),
        List.of(new JoinKey(LEFT.get(0), RIGHT.get(0), false)),
        Constant.TRUE,
        null,
        false,
        false,
        List.of(new RuntimeFilter(filterId, RIGHT.get(0))),
        LEFT);
  }
}
