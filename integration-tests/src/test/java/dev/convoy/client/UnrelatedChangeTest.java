package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schema change affects nothing but the objects that it concerns. */
final class UnrelatedChangeTest {
  private SqlClient client;
  private SqlClient other;

  @BeforeEach
  void createSchemas() throws SQLException {
    client = TestCluster.getShared().connectAs(1, "convoy");
    other = TestCluster.getShared().connectAs(2, "convoy");
    client.execute("CREATE SCHEMA near; CREATE SCHEMA far; SET search_path = nearest, near");
  }

  @AfterEach
  void dropSchemas() throws SQLException {
    client.close();
    other.execute("DROP SCHEMA IF EXISTS nearest, near, far CASCADE");
    other.close();
  }

  @Test
  void dropsATableAfterAnotherWasDropped() throws SQLException {
    client.execute("CREATE TABLE first (id integer); CREATE TABLE second (id integer)");
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    other.execute("DROP TABLE near.second");
    client.execute("DROP TABLE first; COMMIT");
    client.assertFails("42P01", "TABLE first");
  }

  @Test
  void conflictsOnlyWithAFunctionOfASearchedSchema() throws SQLException {
    String define = "CREATE FUNCTION %s.get_fee() RETURNS integer LANGUAGE sql RETURN 1";
    String insert = "INSERT INTO fees VALUES (get_fee())";
    client.execute("CREATE TABLE fees (fee integer); " + define.formatted("near"));
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    other.execute(define.formatted("far"));
    assertThat(client.execute(insert)).isEqualTo(1);
    other.execute("CREATE SCHEMA nearest; " + define.formatted("nearest"));
    client.assertFails("40001", insert);
  }

  @Test
  void keepsSetvalAfterTheRollbackOfARename() throws SQLException {
    client.execute("CREATE SEQUENCE numbers");
    client.execute(
        "BEGIN; ALTER SEQUENCE numbers RENAME TO ids; SELECT setval('ids', 70); ROLLBACK");
    assertThat(client.queryValue("SELECT nextval('numbers')")).isEqualTo("71");
  }

  @Test
  void keepsTheDigitsOfADefault() throws SQLException {
    client.execute("CREATE TABLE fees (fee numeric(4, 1) DEFAULT '2.25')");
    client.execute("ALTER TABLE fees ALTER fee TYPE numeric(6, 3)");
    assertThat(client.queryValue("INSERT INTO fees DEFAULT VALUES RETURNING fee"))
        .isEqualTo("2.250");
  }

  @Test
  void removesAPolicyBesideADefault() throws SQLException {
    client.execute(
        """
        CREATE ROLE former_clerk; CREATE FUNCTION get_fee() RETURNS integer LANGUAGE sql RETURN 1;
        ALTER FUNCTION get_fee OWNER TO former_clerk;
        CREATE TABLE fees (fee integer DEFAULT get_fee(), code integer);
        CREATE VIEW codes AS SELECT code FROM fees;
        CREATE POLICY clerk_rows ON fees TO former_clerk USING (true);
        CREATE POLICY coded_rows ON fees USING (EXISTS (SELECT FROM codes))""");
    String policies = "SELECT policyname FROM pg_policies WHERE schemaname = 'near'";
    client.execute("DROP OWNED BY former_clerk CASCADE");
    assertThat(client.queryRows(policies)).containsExactly("coded_rows");
    client.execute("DROP ROLE former_clerk; ALTER TABLE fees DROP code CASCADE");
    assertThat(client.queryRows(policies)).isEmpty();
  }
}
