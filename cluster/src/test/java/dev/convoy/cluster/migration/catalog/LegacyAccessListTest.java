package dev.convoy.cluster.migration.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LegacyAccessListTest {
  @Test
  void separatesTheScopesOfDefaultPrivileges() {
    LegacyAccessList list =
        new LegacyAccessList(
            "loader",
            Map.of(
                "loader",
                Set.of(Privilege.DELETE),
                "scoped",
                Set.of(Privilege.SELECT, Privilege.INSERT),
                "unscoped",
                Set.of(Privilege.UPDATE)),
            Set.of(Privilege.DELETE),
            Map.of(
                "scoped",
                new LegacyAccessList.ScopedPrivileges(
                    Set.of(Privilege.SELECT), Set.of(Privilege.INSERT))));
    assertThat(list.selectDefaults(false))
        .isEqualTo(
            new AccessControlList(
                "loader", Map.of("scoped", Set.of(Privilege.SELECT)), Set.of(Privilege.DELETE)));
    AccessControlList inPublic = list.selectDefaults(true);
    assertThat(inPublic.grants()).containsEntry("unscoped", Set.of(Privilege.UPDATE));
    Set<Privilege> all = Privilege.listRelationPrivileges();
    assertThat(inPublic.withDefaultChange("unscoped", all, true, true))
        .isEqualTo(
            inPublic.withoutUnscopedGrant("unscoped", all).withoutUnscopedGrant("scoped", all))
        .isEqualTo(
            AccessControlList.create(
                "loader",
                Map.of("loader", Set.of(Privilege.DELETE), "scoped", Set.of(Privilege.INSERT))));
  }
}
