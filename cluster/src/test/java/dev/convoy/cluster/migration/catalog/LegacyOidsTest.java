package dev.convoy.cluster.migration.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.FixedOids;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LegacyOidsTest {
  /** Build 8e48acdc reports these OIDs for the names t and t_pkey. */
  @Test
  void keepsTheOidsOfFormat3() {
    RelationDescriptor relation =
        new RelationDescriptor.View(
            7, new ViewDescriptor("public", "t", List.of("id"), "SELECT 1"), List.of());
    CatalogContents contents =
        CatalogContents.EMPTY.withEntry(CatalogMap.RELATIONS.createEntry(7L, relation));
    assertThat(LegacyOids.addFixedOids(contents).find(CatalogMap.FIXED_OIDS, 7L))
        .contains(new FixedOids(1_033_692_065, 865_715_474, List.of(), Map.of()));
  }
}
