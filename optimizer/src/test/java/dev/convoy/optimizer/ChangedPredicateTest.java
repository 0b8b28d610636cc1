package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partial index of an earlier release is read only if its predicate has kept its meaning. */
final class ChangedPredicateTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ship_date >= '2026-11-01' AND cost > 1.5 | true
          shipped_at >= '2026-11-01 10:30:00+01'::timestamptz | true
          extract(year FROM ship_date) = 2026 | true
          width_bucket(cost::float8, 0, 0.9, 3) = 2 | false
          ship_date > to_date('2026 B.C.', 'YYYY B.C.') | false
          cost::text::"char" = '1' | false
          shipped_at >= '2026-11-01 10:30+5:3' | false
          """)
  void readsOnlyAnUnchangedIndex(String predicateSql, boolean isUnchanged) {
    TestPlanner planner = TestPlanner.createForCluster();
    planner
        .catalog()
        .addIndex("partial", "shipments", "lane_id, shipped_at, cost", predicateSql, true);
    String sql = "SELECT lane_id, count(*) FROM shipments WHERE " + predicateSql + " GROUP BY 1";
    assertThat(planner.explainQuery(sql)).contains("Scan partial");
    planner.catalog().setPredicateVersions(null);
    assertThat(planner.explainQuery(sql).contains("Scan partial")).isEqualTo(isUnchanged);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          width_bucket(cost::float8, 0, 0.9, 3) = 2 | true
          cost::text = 'name' | true
          cost::integer::oid > 0 | false
          cost::integer:: /* unsigned */ oid > 0 | false
          CAST(cost::integer AS pg_catalog."oid") > 0 | false
          length(coalesce(cost::text::name, repeat('x', 70))) > 63 | false
          """)
  void readsOnlyAnUnchangedIndexOfVersionOne(String predicateSql, boolean isUnchanged) {
    TestPlanner planner = TestPlanner.createForCluster();
    planner
        .catalog()
        .addIndex("partial", "shipments", "lane_id, shipped_at, cost", predicateSql, true);
    String sql = "SELECT lane_id, count(*) FROM shipments WHERE " + predicateSql + " GROUP BY 1";
    assertThat(planner.explainQuery(sql)).contains("Scan partial");

    planner.catalog().setPredicateVersions(1);
    assertThat(planner.explainQuery(sql).contains("Scan partial")).isEqualTo(isUnchanged);
  }

  @Test
  void ignoresAnIndexWhosePredicateIsRefused() {
    TestPlanner planner = TestPlanner.createForCluster();
    planner
        .catalog()
        .addIndex("partial", "shipments", "lane_id, shipped_at", "shipped_at > 'noon'", true);
    assertThat(planner.explainQuery("SELECT count(*) FROM shipments")).contains("Scan shipments");
    TableDescriptor table = planner.catalog().findTable("public", "shipments").orElseThrow();
    IndexDescriptor index = planner.catalog().getIndexes(table.tableId()).getFirst();
    assertThatThrownBy(() -> IndexBinder.listUsedOrdinals(table, index))
        .hasMessageContainingAll("index \"partial\"", "drop the index", "noon");
  }
}
