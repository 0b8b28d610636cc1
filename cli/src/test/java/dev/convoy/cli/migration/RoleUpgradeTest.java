package dev.convoy.cli.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoleUpgradeTest {
  @Test
  void grantsOldRolesTheirFormerAccess() {
    assertThat(
            RoleUpgrade.upgradeDefinition(
                "CREATE ROLE \"a\"\"b\" LOGIN PASSWORD 'x'; ALTER ROLE \"a\"\"b\" SET jit = 'on'"))
        .endsWith("'on'; GRANT pg_read_all_data TO \"a\"\"b\"");
    assertThat(RoleUpgrade.upgradeDefinition("CREATE ROLE \"w\" LOGIN IN ROLE pg_write_all_data"))
        .endsWith("; GRANT pg_read_all_data, convoy_own_all_tables TO \"w\"");
  }

  @Test
  void leavesNewRolesUnchanged() {
    String sql = "CREATE ROLE \"a\" INHERIT LOGIN";
    assertThat(RoleUpgrade.upgradeDefinition(sql)).isEqualTo(sql);
  }
}
