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

/** A column is dropped with its sequence, on which other defaults may depend. */
final class DroppedColumnSequenceTest {
  private SqlClient client;

  @BeforeEach
  void createTables() throws SQLException {
    client = new SqlClient(TestCluster.getShared().connect(1));
    client.execute(
        """
        CREATE SCHEMA column_sequences; SET search_path = column_sequences;
        CREATE TABLE tickets (note text, link bigint, id serial);
        CREATE TABLE lines (note text, link bigint)""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    client.execute("DROP SCHEMA column_sequences CASCADE");
    client.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nextval('tickets_id_seq')",
        "currval('tickets_id_seq')",
        "setval('tickets_id_seq', 5)"
      })
  void dropsDefaultsOnlyWithCascade(String call) throws SQLException {
    setDefault("tickets", call);
    client.assertFails("2BP01", "ALTER TABLE tickets DROP id");
    setDefault("lines", call);
    client.assertFails("2BP01", "ALTER TABLE tickets DROP link, DROP id");

    client.execute("ALTER TABLE tickets DROP id CASCADE");

    assertNoDefaults();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP link", "ALTER link DROP DEFAULT"})
  void ignoresADefaultThatTheStatementHasRemoved(String action) throws SQLException {
    setDefault("tickets", "currval('tickets_id_seq')");

    client.execute("ALTER TABLE tickets " + action + ", DROP id");

    client.assertFails("42P01", "SELECT nextval('tickets_id_seq')");
  }

  @Test
  void keepsAnIdentityThatADefaultReads() throws SQLException {
    client.execute("ALTER TABLE tickets ADD code integer GENERATED ALWAYS AS IDENTITY");
    setDefault("lines", "currval('tickets_code_seq')");

    client.assertFails("2BP01", "ALTER TABLE tickets ALTER code DROP IDENTITY");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"nextval('codes')", "currval('codes')", "nextval('codes') + currval('codes')"})
  void dropsDefaultsWithTheDomainOfTheColumn(String call) throws SQLException {
    client.execute(
        "CREATE DOMAIN code AS integer; ALTER TABLE tickets ADD code code; CREATE SEQUENCE codes OWNED BY tickets.code");
    setDefault("tickets", call);
    setDefault("lines", call);

    client.execute("DROP DOMAIN code CASCADE");

    assertNoDefaults();
  }

  private void setDefault(String table, String call) throws SQLException {
    client.execute("ALTER TABLE " + table + " ALTER link SET DEFAULT " + call);
  }

  private void assertNoDefaults() throws SQLException {
    for (String table : new String[] {"tickets", "lines"}) {
      assertThat(client.queryValue("INSERT INTO " + table + " VALUES ('a') RETURNING link IS NULL"))
          .as(table)
          .isEqualTo("t");
    }
  }
}
