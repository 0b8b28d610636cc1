package dev.convoy.cluster.migration.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.access.Role;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LegacyPropertiesTest {
  @Test
  void keepsTheAccessOfRolesInFormat1() {
    Role reader =
        LegacyProperties.decodeRole("AZb0JgABBm9sZAEAAAABAgEic3RhdGVtZW50X3RpbWVvdXQBBDVz");
    assertThat(reader)
        .isEqualTo(
            new Role(
                "old",
                0,
                true,
                false,
                null,
                Set.of("pg_read_all_data"),
                -1,
                null,
                Map.of("statement_timeout", "5s"),
                Map.of(),
                false,
                null));
    Role writer =
        LegacyProperties.decodeRole("AZb0JgABBm9sZAEAAQABAgEic3RhdGVtZW50X3RpbWVvdXQBBDVz");
    assertThat(writer.groupNames())
        .containsOnly("pg_read_all_data", "pg_write_all_data", "convoy_own_all_tables");
  }
}
