package dev.convoy.optimizer.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.With;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinderTest {
  private final List<TableDescriptor> tables = new ArrayList<>();
  private final Catalog catalog =
      new Catalog() {
        @Override
        public Optional<TableDescriptor> findTable(String schema, String name) {
          return tables.stream()
              .filter(table -> table.schema().equals(schema) && table.name().equals(name))
              .findFirst();
        }

        @Override
        public Optional<ViewDescriptor> findView(String schema, String name) {
          return Optional.empty();
        }

        @Override
        public List<TableDescriptor> getTables() {
          return tables;
        }

        @Override
        public List<ViewDescriptor> getViews() {
          return List.of();
        }

        @Override
        public TableStatistics getStatistics(long tableId) {
          return TableStatistics.UNKNOWN;
        }
      };
  private final Binder binder =
      new Binder(
          catalog,
          EvaluationContext.DEFAULT,
          (name, _) ->
              name.equals("count_matches")
                  ? Optional.of(
                      new SqlFunction(
                          List.of(SqlType.INTEGER),
                          "(SELECT count(*) FROM t WHERE a = $1 OR id = $1)"))
                  : Optional.empty());

  @BeforeEach
  void createTable() {
    tables.add(
        ((BoundStatement.CreateTable)
                bindStatement(
                    "CREATE TABLE t (a integer, id bigint PRIMARY KEY, n numeric(9, 2), s varchar(5), d date)"))
            .table());
  }

  private static Statement.Bindable parseStatement(String sql) {
    return (Statement.Bindable) SqlParser.parseStatements(sql).getFirst().statement();
  }

  private BoundStatement bindStatement(String sql) {
    return binder.bind(parseStatement(sql), List.of(), ReadListener.NONE, PolicyProvider.NONE);
  }

  private static Stream<PlanNode> listNodes(PlanNode plan) {
    return Stream.concat(Stream.of(plan), plan.getInputs().stream().flatMap(BinderTest::listNodes));
  }

  private <T> List<T> findNodes(String sql, Class<T> kind) {
    return listNodes(((BoundQuery) bindStatement(sql)).plan())
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  @Test
  void bindsACheckWhileAnotherSessionHasYieldedInIt() {
    List<TableConstraint.Check> checks =
        List.of(new TableConstraint.Check(1, "positive", "a > 0", true));
    Supplier<?> binding =
        () ->
            new Binder(catalog, EvaluationContext.DEFAULT, (_, _) -> Optional.empty())
                .bindChecks(tables.getFirst(), checks);
    Runnable yieldInParser =
        () -> {
          if (StackWalker.getInstance()
              .walk(
                  frames ->
                      frames.anyMatch(
                          frame -> frame.getClassName().equals(SqlParser.class.getName())))) {
            assertThat(CompletableFuture.supplyAsync(binding, Thread::startVirtualThread))
                .succeedsWithin(Duration.ofSeconds(20));
            throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
          }
        };

    assertThatThrownBy(() -> Cancellation.callWithCheck(yieldInParser, binding))
        .isInstanceOf(SqlException.class)
        .hasMessage("cancelled");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
      SELECT $1 => [text]
      SELECT 1 FROM t WHERE a = $2 AND n > $1 LIMIT $3 => [numeric, integer, bigint]
      SELECT 1 FROM t WHERE $1 IS NULL OR d = $1 => [date]
      SELECT 1 FROM t WHERE a IN ($1, $2) AND id = ANY ($3) AND s LIKE $4 => [integer, integer, bigint[], text]
      SELECT $1::date + 1, coalesce($2, id), $3 IN (SELECT d FROM t), a + $4 FROM t WHERE $5 => [date, bigint, date, integer, boolean]
      SELECT 1 FROM t WHERE d BETWEEN $1 AND $2 => [date, date]
      INSERT INTO t VALUES ($1, $2, $3, $4) => [integer, bigint, numeric, character varying]
      INSERT INTO t (id, d) SELECT $1, $2 => [bigint, date]
      UPDATE t SET n = $1 WHERE id = $2 => [numeric, bigint]
      SELECT a FROM t UNION SELECT $1 => [integer]
      """)
  void infersParameterTypes(String sql, String expectedTypes) {
    assertThat(binder.describe(parseStatement(sql), List.of()).parameterTypes())
        .hasToString(expectedTypes);
  }

  @Test
  void namesColumnsAsPostgresDoes() {
    assertThat(
            ((BoundQuery)
                    bindStatement(
                        "SELECT a + 1, t.a, a::text, 1::bigint, trim(s), (SELECT max(a) FROM t), EXISTS (SELECT), CASE WHEN true THEN 1 END FROM t"))
                .columnNames())
        .containsExactly("?column?", "a", "a", "int8", "btrim", "max", "exists", "case");
  }

  @Test
  void guardsOnlyTheSubqueriesInConditionalBranches() {
    assertThat(
            findNodes(
                "SELECT CASE WHEN EXISTS (SELECT FROM t) THEN (SELECT a FROM t) END", Apply.class))
        .extracting(apply -> apply.kind() + " " + !apply.guard().equals(Constant.TRUE))
        .containsExactly("SINGLE true", "MARK false");
  }

  @Test
  void movesAnAggregateToTheBlockWhoseColumnsItReads() {
    Apply apply = findNodes("SELECT (SELECT max(t.a)) FROM t", Apply.class).getFirst();
    assertThat(apply.left()).isInstanceOf(Aggregate.class);
    assertThat(listNodes(apply.right())).noneMatch(Aggregate.class::isInstance);
  }

  @Test
  void spoolsOnlySharedOrVolatileCommonTables() {
    assertThat(findNodes("WITH c AS (TABLE t) TABLE c", With.class)).isEmpty();
    assertThat(findNodes("WITH c AS (TABLE t) SELECT FROM c, c e", With.class)).hasSize(1);
    assertThat(findNodes("WITH c AS (SELECT random()) TABLE c", With.class)).hasSize(1);
  }

  @Test
  void evaluatesASubqueryArgumentOfASqlFunctionOnce() {
    assertThat(findNodes("SELECT count_matches((SELECT min(a) FROM t))", Scan.class)).hasSize(2);
  }

  @Test
  void bindsNestedRepetitionInLinearSize() {
    String sql =
        "SELECT "
            + "CASE ".repeat(60)
            + "a"
            + " WHEN 1 THEN 2 WHEN 2 THEN 3 END".repeat(60)
            + " FROM t";
    assertThat(findNodes(sql, Project.class)).hasSizeLessThan(60);
  }

  @Test
  void choosesTheShardKeyFromThePrimaryKey() {
    assertThat(tables.getFirst().shardKey()).isEqualTo(1);
    tables.add(
        ((BoundStatement.CreateTable) bindStatement("CREATE TABLE u (a integer, b integer)"))
            .table());
    assertThat(
            ((BoundStatement.AlterTable) bindStatement("ALTER TABLE u ADD PRIMARY KEY (b)"))
                .newTable()
                .shardKey())
        .isEqualTo(1);
    assertThatThrownBy(
            () ->
                bindStatement(
                    "CREATE TABLE v (a integer PRIMARY KEY, b integer) WITH (shard_key = 'b')"))
        .hasMessageContaining("must contain the shard key");
  }

  @Test
  void refusesAPlanThatIsTooDeep() {
    assertThatThrownBy(() -> bindStatement("SELECT 1" + ", (SELECT 1)".repeat(1000)))
        .hasMessageContaining("nested operators");
  }
}
