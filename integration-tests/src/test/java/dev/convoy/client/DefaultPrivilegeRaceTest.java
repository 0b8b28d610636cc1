package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ALTER DEFAULT PRIVILEGES in a transaction, while its role creates a relation. */
final class DefaultPrivilegeRaceTest {
  private static final String GRANT_ON_FUTURE_TABLES =
      "ALTER DEFAULT PRIVILEGES FOR ROLE race_loader GRANT SELECT ON TABLES TO race_reader;";
  private static final String GRANT_ON_ALL_TABLES =
      "GRANT SELECT ON ALL TABLES IN SCHEMA public TO race_reader;";

  private SqlClient administrator;
  private SqlClient loader;

  @BeforeEach
  void createRoles() throws SQLException {
    administrator = TestCluster.getShared().connectAs(1, "convoy");
    administrator.execute(
        "CREATE USER race_loader; CREATE USER race_reader; GRANT CREATE ON SCHEMA public TO race_loader");
    loader = TestCluster.getShared().connectAs(2, "race_loader");
  }

  @AfterEach
  void dropRoles() throws SQLException {
    loader.close();
    administrator.execute(
        "DROP OWNED BY race_loader, race_reader; DROP ROLE race_loader, race_reader");
    administrator.close();
  }

  @Test
  void commitsBesideANewRelation() throws SQLException {
    administrator.execute("BEGIN;" + GRANT_ON_ALL_TABLES + "ROLLBACK");
    administrator.execute("BEGIN;" + GRANT_ON_FUTURE_TABLES);
    loader.execute("CREATE VIEW race_earlier AS SELECT 1");
    administrator.execute("COMMIT");
    loader.execute("CREATE VIEW race_later AS SELECT 1");
    try (SqlClient reader = TestCluster.getShared().connectAs(3, "race_reader")) {
      reader.assertFails("42501", "TABLE race_earlier");
      assertThat(reader.queryValue("TABLE race_later")).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GRANT_ON_FUTURE_TABLES + GRANT_ON_ALL_TABLES,
        GRANT_ON_ALL_TABLES + GRANT_ON_FUTURE_TABLES
      })
  void failsIfTheRelationWouldMissBothGrants(String grants) throws SQLException {
    administrator.execute("BEGIN;" + grants);
    loader.execute("CREATE VIEW race_earlier AS SELECT 1");
    administrator.assertFails("40001", "COMMIT");
  }
}
