package dev.convoy.optimizer.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Views that an earlier release could store, and that no statement can create any more. */
class StoredViewsTest {
  private static final TableDescriptor STAFF =
      new TableDescriptor(
          1,
          "public",
          "staff",
          List.of(
              new ColumnDescriptor("id", SqlType.INTEGER, true, null),
              new ColumnDescriptor("salary", SqlType.BIGINT, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  private final Map<String, List<String>> dependencyNames = new HashMap<>();

  private record FixedCatalog(List<ViewDescriptor> views, Map<String, List<String>> dependencyNames)
      implements Catalog {
    @Override
    public Optional<TableDescriptor> findTable(String schema, String name) {
      return Optional.of(STAFF)
          .filter(table -> table.schema().equals(schema) && table.name().equals(name));
    }

    @Override
    public Optional<ViewDescriptor> findView(String schema, String name) {
      return views.stream()
          .filter(view -> view.schema().equals(schema) && view.name().equals(name))
          .findFirst();
    }

    /** The table has id 0, and the views follow. */
    @Override
    public Optional<RelationDescriptor> findRelation(long relationId) {
      if (relationId == 0) {
        return Optional.of(new RelationDescriptor.Table(0, STAFF, List.of()));
      }
      ViewDescriptor view = views.get((int) relationId - 1);
      return Optional.of(
          new RelationDescriptor.View(
              relationId,
              view,
              dependencyNames.getOrDefault(view.name(), List.of("staff")).stream()
                  .flatMap(name -> findRelationId(name).stream())
                  .map(id -> new RelationDescriptor.Dependency(id, List.of()))
                  .toList()));
    }

    @Override
    public Optional<RelationDescriptor> findRelation(String schema, String name) {
      return findRelationId(name)
          .flatMap(this::findRelation)
          .or(() -> Catalog.super.findRelation(schema, name));
    }

    @Override
    public List<Long> listDependentIds(long relationId) {
      return LongStream.rangeClosed(1, views.size())
          .filter(id -> findRelation(id).orElseThrow().listDependencyIds().contains(relationId))
          .boxed()
          .toList();
    }

    private Optional<Long> findRelationId(String name) {
      List<String> names =
          Stream.concat(Stream.of(STAFF.name()), views.stream().map(ViewDescriptor::name)).toList();
      return Optional.of((long) names.indexOf(name)).filter(id -> id >= 0);
    }

    @Override
    public List<TableDescriptor> getTables() {
      return List.of(STAFF);
    }

    @Override
    public List<ViewDescriptor> getViews() {
      return views;
    }

    @Override
    public TableStatistics getStatistics(long tableId) {
      return TableStatistics.UNKNOWN;
    }
  }

  @Test
  void omitsAColumnThatWasAddedBelowAStar() {
    ViewDescriptor view =
        new ViewDescriptor(
            "public", "v", List.of("id", "note"), "SELECT *, 'a' AS note FROM staff");
    assertThat(createViews(view).findColumnTypes(view))
        .contains(List.of(SqlType.INTEGER, SqlType.TEXT));
  }

  @Test
  void keepsTheAliasesOfAViewWhoseQueryHasGainedALastColumn() {
    ViewDescriptor view =
        new ViewDescriptor(
            "public", "v", List.of("label", "id"), "SELECT 'a' AS note, * FROM staff");
    assertThat(createViews(view).findColumnTypes(view))
        .contains(List.of(SqlType.TEXT, SqlType.INTEGER));
    assertThat(createViews(view).findSelectedNames(view)).contains(List.of("note", "id"));
  }

  @Test
  void reportsAViewThatNoLongerBindsAsInvalid() {
    ViewDescriptor renamed =
        new ViewDescriptor("public", "renamed", List.of("number"), "TABLE staff");
    ViewDescriptor orphan = createView("orphan", "missing");
    ViewDescriptor first = createView("first", "second");
    ViewDescriptor second = createView("second", "first");
    StoredViews views = createViews(renamed, orphan, first, second);
    assertThat(sortViews(views, renamed, orphan, first, second))
        .hasSize(4)
        .allMatch(view -> views.findColumnTypes(view).isEmpty());
  }

  @Test
  void ignoresOutdatedIndirectDependencies() {
    ViewDescriptor top = createView("top", "middle", "bottom");
    ViewDescriptor middle = createView("middle", "staff");
    ViewDescriptor bottom = createView("bottom", "top", "middle", "staff");
    StoredViews views = createViews(bottom, middle, top);
    assertThat(sortViews(views, bottom, middle, top)).containsExactly(middle, top, bottom);
    Catalog catalog = new FixedCatalog(List.of(bottom, middle, top), dependencyNames);
    assertThat(views.listDependents(catalog.findRelation("public", "bottom").stream().toList()))
        .isEmpty();
    assertThat(views.listDependents(catalog.findRelation("public", "staff").stream().toList()))
        .map(view -> view.findQuery().orElseThrow())
        .containsExactly(middle, top, bottom);
    assertThat(views.findDependencies(middle))
        .contains(List.of(new RelationDescriptor.Dependency(0, List.of(1))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM staff | [0=[]]
          SELECT 1 AS one FROM staff WHERE salary > 0 | [0=[2]]
          SELECT a.id FROM staff a, staff b WHERE b.salary > 0 | [0=[1, 2]]
          SELECT salary FROM everyone | [1=[2]]
          SELECT * FROM everyone WHERE id IN (SELECT id FROM staff TABLESAMPLE SYSTEM (5)) | [1=[1, 2], 0=[1]]
          """)
  void findsTheColumnsThatANewViewUses(String query, String expected) {
    ViewDescriptor everyone =
        new ViewDescriptor("public", "everyone", List.of("id", "salary"), "TABLE staff");
    BoundStatement bound =
        new Binder(
                new FixedCatalog(List.of(everyone), dependencyNames),
                EvaluationContext.DEFAULT,
                SqlFunctionProvider.NONE)
            .bind(
                (Statement.Bindable)
                    SqlParser.parseStatements("CREATE VIEW v AS " + query).getFirst().statement(),
                List.of(),
                (_, _, _) -> {},
                PolicyProvider.NONE);
    assertThat(
            ((BoundStatement.CreateView) bound)
                .dependencies().stream()
                    .map(edge -> Map.entry(edge.relationId(), edge.columnIds()))
                    .toList())
        .hasToString(expected);
  }

  /** The view reads the first of {@code dependencies}. */
  private ViewDescriptor createView(String name, String... dependencies) {
    dependencyNames.put(name, List.of(dependencies));
    return new ViewDescriptor("public", name, List.of("id"), "SELECT id FROM " + dependencies[0]);
  }

  private StoredViews createViews(ViewDescriptor... views) {
    return new StoredViews(
        new FixedCatalog(List.of(views), dependencyNames), SqlFunctionProvider.NONE);
  }

  private List<ViewDescriptor> sortViews(StoredViews views, ViewDescriptor... descriptors) {
    Catalog catalog = new FixedCatalog(List.of(descriptors), dependencyNames);
    return views
        .sortForCreation(
            Stream.of(descriptors)
                .flatMap(view -> catalog.findRelation(view.schema(), view.name()).stream())
                .toList())
        .stream()
        .flatMap(relation -> relation.findQuery().stream())
        .toList();
  }
}
