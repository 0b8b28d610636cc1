package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Defaults and index predicates that an earlier release has stored, and this one refuses. */
final class RefusedDefinitionTest {
  private static final String REFUSED_LITERAL = "'2026-01-05 10'";
  private static final TableDescriptor JOBS =
      new TableDescriptor(
          1,
          "public",
          "jobs",
          List.of(
              new ColumnDescriptor("started", SqlType.TIMESTAMP, true, REFUSED_LITERAL),
              new ColumnDescriptor("finished", SqlType.TIMESTAMP, true, REFUSED_LITERAL)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER finished DROP DEFAULT",
        "ALTER finished SET DEFAULT '2026-01-05 10:00'",
        "ALTER finished SET NOT NULL",
        "ADD note text",
        "RENAME TO tasks"
      })
  void altersATableWithAnInvalidDefault(String action) {
    BoundStatement bound = bindStatement("ALTER TABLE jobs " + action);
    TableDescriptor altered =
        bound
                instanceof
                BoundStatement.Rename(RelationDescriptor.Table table, String schema, String name, _)
            ? table.withName(schema, name).descriptor()
            : ((BoundStatement.AlterTable) bound).newTable();
    assertThat(altered.columns().getFirst()).isEqualTo(JOBS.columns().getFirst());
  }

  @Test
  void namesTheColumnOfAnInvalidDefault() {
    assertThatThrownBy(() -> bindStatement("INSERT INTO jobs (started) VALUES (NULL)"))
        .hasMessageContainingAll("default of column \"finished\"", "2026-01-05 10");
  }

  @Test
  void addsNoRowsToAnIndexOfAnEarlierReleaseWithAnInvalidPredicate() {
    FlatVector times = FlatVector.of(SqlType.TIMESTAMP, List.of(0L, 1L));
    Batch rows = new Batch(2, new FlatVector[] {times, times});
    assertThat(createProjection(null).projectRows(rows).getRowCount()).isZero();
    assertThat(createProjection(1).projectRows(rows).getRowCount()).isZero();
    assertThatThrownBy(() -> createProjection(IndexDescriptor.PREDICATE_VERSION).projectRows(rows))
        .hasMessageContaining("2026-01-05 10");
  }

  private static IndexProjection createProjection(@Nullable Integer predicateVersion) {
    return new IndexProjection(
        JOBS,
        new IndexDescriptor(
            JOBS.tableId(),
            JOBS.withTableId(2),
            List.of(0, 1),
            1,
            "started < " + REFUSED_LITERAL,
            List.of(),
            true,
            predicateVersion,
            null,
            null,
            null),
        IndexBinder::bindMaintainedPredicate);
  }

  private static BoundStatement bindStatement(String sql) {
    CatalogContents schema =
        CatalogContents.EMPTY.applyChanges(List.of(new SchemaChange.CreateTable(JOBS)));
    return new Binder(
            new SchemaCatalog(schema, Map.of()),
            EvaluationContext.DEFAULT,
            SqlFunctionProvider.NONE)
        .bind(
            (Statement.Bindable) SqlParser.parseStatements(sql).getFirst().statement(),
            List.of(),
            ReadListener.NONE,
            PolicyProvider.NONE);
  }
}
