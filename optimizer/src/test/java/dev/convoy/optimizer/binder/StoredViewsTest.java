package dev.convoy.optimizer.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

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

  private record FixedCatalog(List<ViewDescriptor> views) implements Catalog {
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
            "public",
            "v",
            List.of("id", "note"),
            "SELECT *, 'a' AS note FROM staff",
            List.of("staff"));
    assertThat(createViews(view).findColumnTypes(view))
        .contains(List.of(SqlType.INTEGER, SqlType.TEXT));
  }

  @Test
  void keepsTheAliasesOfAViewWhoseQueryHasGainedALastColumn() {
    ViewDescriptor view =
        new ViewDescriptor(
            "public",
            "v",
            List.of("label", "id"),
            "SELECT 'a' AS note, * FROM staff",
            List.of("staff"));
    assertThat(createViews(view).findColumnTypes(view))
        .contains(List.of(SqlType.TEXT, SqlType.INTEGER));
    assertThat(createViews(view).findSelectedNames(view)).contains(List.of("note", "id"));
  }

  @Test
  void reportsAViewThatNoLongerBindsAsInvalid() {
    ViewDescriptor renamed =
        new ViewDescriptor("public", "renamed", List.of("number"), "TABLE staff", List.of("staff"));
    ViewDescriptor orphan = createView("orphan", "missing");
    ViewDescriptor first = createView("first", "second");
    ViewDescriptor second = createView("second", "first");
    StoredViews views = createViews(renamed, orphan, first, second);
    assertThat(views.listInCreationOrder())
        .hasSize(4)
        .allMatch(view -> views.findColumnTypes(view).isEmpty());
  }

  @Test
  void ignoresOutdatedIndirectDependencies() {
    ViewDescriptor top = createView("top", "middle", "bottom");
    ViewDescriptor middle = createView("middle", "staff");
    ViewDescriptor bottom = createView("bottom", "top", "middle", "staff");
    StoredViews views = createViews(bottom, middle, top);
    assertThat(views.listInCreationOrder()).containsExactly(middle, top, bottom);
    assertThat(views.findDependentViews(Set.of("bottom"))).isEmpty();
    assertThat(views.findDependentViews(Set.of("staff"))).containsExactly(middle, top, bottom);
  }

  /** The view reads the first of {@code dependencies}. */
  private static ViewDescriptor createView(String name, String... dependencies) {
    return new ViewDescriptor(
        "public", name, List.of("id"), "SELECT id FROM " + dependencies[0], List.of(dependencies));
  }

  private static StoredViews createViews(ViewDescriptor... views) {
    return new StoredViews(new FixedCatalog(List.of(views)), SqlFunctionProvider.NONE);
  }
}
