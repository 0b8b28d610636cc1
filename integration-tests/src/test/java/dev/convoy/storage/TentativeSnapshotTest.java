package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write is bound before its snapshot arrives. It still obeys all that another node has committed
 * since its own node last read the metadata.
 */
@Timeout(120)
final class TentativeSnapshotTest {
  private static final String UPSERT =
      "INSERT INTO docks SELECT id, get_load() FROM generate_series(1, 8) id ON CONFLICT (id) DO UPDATE SET load = excluded.load";

  private SqlClient owner;
  private SqlClient writer;

  @BeforeEach
  void createTable() throws SQLException {
    owner = TestCluster.getShared().connectAs(2, "convoy");
    owner.execute(
        """
        CREATE ROLE tentative_writer LOGIN;
        CREATE SCHEMA tentative_first;
        CREATE SCHEMA tentative;
        SET search_path = tentative;
        CREATE FUNCTION get_load() RETURNS integer LANGUAGE sql RETURN 1;
        CREATE TABLE docks (id integer PRIMARY KEY, load integer);
        CREATE TABLE visits (id serial PRIMARY KEY);
        CREATE TABLE hidden (id integer PRIMARY KEY);
        INSERT INTO docks VALUES (1, 0);
        GRANT USAGE ON SCHEMA tentative, tentative_first TO tentative_writer;
        GRANT ALL ON docks, visits, visits_id_seq TO tentative_writer""");
    writer = TestCluster.getShared().connectAs(1, "tentative_writer");
    writer.execute("SET search_path = tentative_first, tentative");
    writer.execute("BEGIN; INSERT INTO docks VALUES (100, 0)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    writer.close();
    owner.execute("DROP SCHEMA tentative, tentative_first CASCADE; DROP ROLE tentative_writer");
    owner.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT,
        "INSERT INTO docks VALUES (2, 0)",
        "DELETE FROM docks WHERE id = 1",
        "DELETE FROM docks WHERE id = 7",
        "UPDATE docks SET load = 1 WHERE false"
      })
  void obeysARevoke(String sql) throws SQLException {
    owner.execute("REVOKE ALL ON docks FROM tentative_writer");

    writer.assertFails("42501", sql);
  }

  @Test
  void obeysAGrant() throws SQLException {
    owner.execute("GRANT INSERT ON hidden TO tentative_writer");

    assertThat(writer.execute("INSERT INTO hidden VALUES (1)")).isOne();
  }

  @Test
  void callsAReplacedFunction() throws SQLException {
    owner.execute("CREATE OR REPLACE FUNCTION get_load() RETURNS integer LANGUAGE sql RETURN 2");
    writer.execute(UPSERT + "; COMMIT");

    assertThat(owner.queryValue("SELECT sum(load) FROM docks")).isEqualTo("16");
  }

  @Test
  void writesANewTableThatHidesAnother() throws SQLException {
    owner.execute(
        "CREATE TABLE tentative_first.docks (LIKE docks INCLUDING ALL); GRANT ALL ON tentative_first.docks TO tentative_writer");
    writer.execute(UPSERT + "; COMMIT");

    assertThat(owner.queryValue("SELECT count(*) FROM tentative_first.docks")).isEqualTo("8");
    assertThat(owner.queryValue("SELECT count(*) FROM docks")).isEqualTo("2");
  }

  @Test
  void skipsNoSequenceValueAfterAnUnrelatedSchemaChange() throws SQLException {
    owner.execute("CREATE TABLE unrelated (id integer)");

    assertThat(writer.queryValue("INSERT INTO visits DEFAULT VALUES RETURNING id")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM docks WHERE id = 2",
        "UPDATE docks SET load = 0 WHERE load = 7",
        "INSERT INTO visits SELECT load FROM docks WHERE id = 2",
        "INSERT INTO visits SELECT id FROM docks WHERE load = 7"
      })
  void readsAnEarlierCommit(String sql) throws SQLException {
    owner.execute("INSERT INTO docks VALUES (2, 7)");

    assertThat(writer.execute(sql)).isOne();
  }
}
