package dev.convoy.optimizer.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which partial indexes of predicate version 2 queries still use. */
final class ChangedPredicatesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "name ILIKE pattern",
        "code::/* padded */bytea IS NULL",
        "name ILIKE 'a%'::char(4)",
        "length(code::bytea) > 2",
        "name ~ '[[:upper:]]'",
        "note #>> '{}' = '1'",
        "CAST(history AS time[]) IS NULL",
        "ends_at > '2011-03-27 02:30 MSK'",
        "name ILIKE 'ab' /* padded */ ::char(4)",
        "name ~ note",
        "upper(CASE WHEN id > 0 THEN note COLLATE \"C\" ELSE name END) = note",
        "name !~* 'a' || note",
        "name SIMILAR TO note",
        "regexp_like(name, note)"
      })
  void recognizesAChangedOperation(String predicateSql) {
    assertThat(createIndex(predicateSql, 2).hasKnownRows()).isFalse();
    assertThat(createIndex(predicateSql, IndexDescriptor.PREDICATE_VERSION).hasKnownRows())
        .isTrue();
    assertThat(ChangedPredicates.mayHaveChanged(createIndex(predicateSql, 2))).isTrue();
    assertThat(
            ChangedPredicates.mayHaveChanged(
                createIndex(predicateSql, IndexDescriptor.PREDICATE_VERSION)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name ILIKE 'a%'",
        "name ~* '^a'",
        "name ~~ note",
        "regexp_like(name, '^a')",
        "note::jsonb #>> '{a}' = '1'",
        "ends_at::timestamp IS NULL",
        "name <> '--' /* no placeholder */",
        "id::oid > 5"
      })
  void keepsAnyOtherPredicate(String predicateSql) {
    assertThat(createIndex(predicateSql, 2).hasKnownRows()).isTrue();
    assertThat(ChangedPredicates.mayHaveChanged(createIndex(predicateSql, 2))).isFalse();
  }

  private static IndexDescriptor createIndex(String predicateSql, int predicateVersion) {
    TableDescriptor storage =
        new TableDescriptor(
            2,
            "public",
            "partial",
            List.of(),
            TableDistribution.REPLICATED,
            -1,
            List.of(),
            List.of());
    return new IndexDescriptor(
        1,
        storage,
        List.of(),
        0,
        predicateSql,
        List.of(),
        true,
        predicateVersion,
        null,
        null,
        null);
  }
}
