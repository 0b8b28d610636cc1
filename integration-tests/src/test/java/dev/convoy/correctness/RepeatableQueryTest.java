package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.optimizer.rewrite.UnreadErrors;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which queries may be executed twice, or resumed after an error, with identical rows. */
final class RepeatableQueryTest {
  private static final TableDescriptor STOPS =
      new TableDescriptor(
          1,
          "public",
          "stops",
          List.of(
              new ColumnDescriptor("id", SqlType.INTEGER, false, null),
              new ColumnDescriptor("rank", SqlType.INTEGER, true, null),
              new ColumnDescriptor("town", SqlType.TEXT, true, null),
              new ColumnDescriptor("toll", SqlType.NUMERIC, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(0),
          List.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT array_agg(town ORDER BY rank) FROM stops | false",
        "SELECT array_agg(town ORDER BY rank, id) FROM stops | true",
        "SELECT array_agg(town ORDER BY town) FROM stops | true",
        "SELECT array_agg(DISTINCT toll ORDER BY toll) FROM stops | false",
        "SELECT max(toll) FROM stops GROUP BY town | false",
        "SELECT max(rank) FROM stops GROUP BY town | true",
        "SELECT DISTINCT toll FROM stops | false",
        "SELECT min(toll) OVER (PARTITION BY town) FROM stops | false"
      })
  void resumesOnlyAQueryWithOneResult(String sql, boolean isRepeatable) {
    assertThat(UnreadErrors.isRepeatable(bindPlan(sql))).isEqualTo(isRepeatable);
  }

  @Test
  void computesAnAggregateWithTiesOnce() throws SQLException {
    try (SqlClient client = new SqlClient(TestCluster.getShared().connect(1))) {
      client.execute(
          """
          BEGIN; CREATE TABLE tied_stops (id integer PRIMARY KEY, tour integer, rank integer);
          CREATE VIEW tied_tours AS SELECT tour, array_agg(id ORDER BY rank) AS ids FROM tied_stops GROUP BY tour""");
      assertThat(
              client.queryRows(
                  "EXPLAIN SELECT * FROM tied_tours a JOIN tied_tours b ON a.ids = b.ids"))
          .filteredOn(line -> line.contains("Aggregate ["))
          .hasSize(1);
      client.execute("ROLLBACK");
    }
  }

  private static PlanNode bindPlan(String sql) {
    CatalogContents schema =
        CatalogContents.EMPTY.applyChanges(List.of(new SchemaChange.CreateTable(STOPS)));
    Binder binder =
        new Binder(
            new SchemaCatalog(schema, Map.of()),
            EvaluationContext.DEFAULT,
            SqlFunctionProvider.NONE);
    Statement statement = SqlParser.parseStatements(sql).getFirst().statement();
    return ((BoundQuery)
            binder.bind(
                (Statement.Bindable) statement, List.of(), ReadListener.NONE, PolicyProvider.NONE))
        .plan();
  }
}
