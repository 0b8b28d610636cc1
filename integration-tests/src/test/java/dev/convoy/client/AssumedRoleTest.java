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

/**
 * What a session sees after SET ROLE, of its own activity and of the rows under a changed policy.
 */
final class AssumedRoleTest {
  private SqlClient reader;
  private SqlClient owner;

  @BeforeEach
  void createObjects() throws SQLException {
    reader = new SqlClient(TestCluster.getShared().connect(1));
    owner = new SqlClient(TestCluster.getShared().connect(1));
    owner.execute(
        """
        CREATE ROLE assumed_reader; CREATE SCHEMA assumed; SET search_path = assumed;
        CREATE TABLE documents AS SELECT generate_series(1, 2) AS id;
        CREATE TABLE permits AS SELECT 1 AS next_id, 2 AS id;
        CREATE FUNCTION is_permitted(x integer) RETURNS boolean STABLE LANGUAGE sql AS 'SELECT x IN (SELECT id FROM assumed.permits)';
        ALTER TABLE documents ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON documents USING (id = 1);
        GRANT USAGE ON SCHEMA assumed TO assumed_reader; GRANT SELECT ON documents, permits TO assumed_reader""");
    reader.execute("SET ROLE assumed_reader");
  }

  @AfterEach
  void dropObjects() throws SQLException {
    reader.execute("ROLLBACK");
    reader.close();
    owner.execute("DROP SCHEMA assumed CASCADE; DROP ROLE assumed_reader");
    owner.close();
  }

  @Test
  void ignoresADefaultRoleThatTheLoginRoleCannotSet() throws SQLException {
    owner.execute("CREATE USER assumed_login; ALTER ROLE assumed_login SET role = assumed_reader");
    try {
      try (SqlClient client = TestCluster.getShared().connectAs(1, "assumed_login")) {
        assertThat(client.queryRows("SELECT current_user")).containsExactly("assumed_login");
        client.execute("RESET ALL; RESET ROLE");
        assertThat(client.queryRows("SELECT current_user")).containsExactly("assumed_login");
        client.assertFails("42501", "SET ROLE assumed_reader");
      }
      owner.execute("GRANT assumed_reader TO assumed_login");
      try (SqlClient client = TestCluster.getShared().connectAs(1, "assumed_login")) {
        assertThat(client.queryRows("SELECT current_user")).containsExactly("assumed_reader");
      }
    } finally {
      owner.execute("DROP ROLE assumed_login");
    }
  }

  @Test
  void seesItselfButNoOtherSessionOfItsLoginRole() throws SQLException {
    String processId = reader.getProcessId();

    assertThat(reader.queryRows("SELECT pid FROM pg_stat_activity")).containsExactly(processId);
    assertThat(
            reader.queryRows(
                "SELECT pid FROM convoy.query_log WHERE query = 'SET ROLE assumed_reader'"))
        .isEmpty();
    assertThat(reader.queryRows("SELECT DISTINCT pid FROM convoy.query_log"))
        .containsExactly(processId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP id", "RENAME id TO previous_id"})
  void refusesANewPolicyWhoseFunctionReadsAReplacedColumn(String action) throws SQLException {
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE assumed.documents");
    owner.execute(
        "ALTER TABLE permits "
            + action
            + "; ALTER TABLE permits RENAME next_id TO id; ALTER POLICY p ON documents USING (is_permitted(id))");

    reader.assertFails("40001", "TABLE assumed.documents");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE permits DROP next_id",
        "ALTER POLICY p ON documents USING (is_permitted(id) AND id > 0)"
      })
  void readsAfterAChangeOfOnlyColumnsOrOnlyThePolicy(String change) throws SQLException {
    owner.execute("ALTER POLICY p ON documents USING (is_permitted(id))");
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE assumed.documents");
    owner.execute(change);

    assertThat(reader.queryRows("TABLE assumed.documents")).containsExactly("2");
  }
}
