package dev.convoy.optimizer.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A view keeps reading a user's table whose name a later release has given to a system relation.
 */
final class ViewNamesTest {
  private static final RelationDescriptor.Table USER_TABLE =
      new RelationDescriptor.Table(
          7,
          new TableDescriptor(
              7,
              "public",
              "pg_locks",
              List.of(new ColumnDescriptor("pid", SqlType.INTEGER, true, null)),
              TableDistribution.SHARDED,
              0,
              List.of(),
              List.of()),
          List.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT pid FROM pg_locks | public
      SELECT 1 FROM pg_locks, PUBLIC . pg_locks AS own | pg_catalog
      """)
  void resolvesTheNameThatMadeAReference(String querySql, String expectedSchema) {
    ViewDescriptor view =
        new ViewDescriptor("public", "held_locks", List.of("pid"), querySql)
            .withReferences(List.of(RelationReference.of(USER_TABLE)));
    assertThat(
            new ViewNames(new UpgradedCatalog(), view)
                .resolveName(new QualifiedName(null, "pg_locks")))
        .contains(new QualifiedName(expectedSchema, "pg_locks"));
  }

  /** Each schema has a table of each name. */
  private record UpgradedCatalog() implements Catalog {
    @Override
    public Optional<TableDescriptor> findTable(String schema, String name) {
      return Optional.of(USER_TABLE.descriptor().withName(schema, name));
    }

    @Override
    public Optional<RelationDescriptor> findRelation(long relationId) {
      return Optional.of(USER_TABLE);
    }

    @Override
    public Optional<ViewDescriptor> findView(String schema, String name) {
      return Optional.empty();
    }

    @Override
    public List<TableDescriptor> getTables() {
      return List.of(USER_TABLE.descriptor());
    }

    @Override
    public List<ViewDescriptor> getViews() {
      return List.of();
    }

    @Override
    public TableStatistics getStatistics(long tableId) {
      return TableStatistics.UNKNOWN;
    }
  }
}
