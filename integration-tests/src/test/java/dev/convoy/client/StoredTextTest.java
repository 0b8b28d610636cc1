package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/**
 * Stored texts keep their references across renames, and parameters are checked against their
 * domains.
 */
@Timeout(120)
final class StoredTextTest {
  private SqlClient client;

  @BeforeEach
  void createSchema() throws SQLException {
    client = new SqlClient(TestCluster.getShared().connect(1));
    client.execute(
        """
        CREATE SCHEMA texts; SET search_path = texts; CREATE TYPE status AS ENUM ('open');
        CREATE TABLE lanes (id integer PRIMARY KEY, cost integer); INSERT INTO lanes VALUES (1, 10), (2, 20)""");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    client.execute("RESET ROLE; DROP SCHEMA texts CASCADE; DROP ROLE IF EXISTS text_reader");
    client.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT cost(cost)::text FROM lanes ORDER BY cost LIMIT 1 | 80
      SELECT cost::text FROM (SELECT(cost(1))) q | 99
      SELECT cost.cost::text FROM cost(2) | 98
      SELECT status::text FROM (SELECT 'open'::status) q | booked
      SELECT "?column?"::text FROM (SELECT 'open' UNION SELECT 'open'::status) q | booked
      SELECT /* a /* b */ it's */ 'open'::status::text | booked
      """)
  void keepsTheNamesThatCallsAndCastsImply(String query, String expected) throws SQLException {
    client.execute(
        "CREATE FUNCTION cost(amount integer) RETURNS integer RETURN (SELECT 100 - amount FROM (SELECT cost.amount) q)");
    client.execute("CREATE VIEW answer AS " + query);
    client.execute("CREATE MATERIALIZED VIEW stored_answer AS " + query);
    client.execute("CREATE FUNCTION get_answer() RETURNS text RETURN (" + query + ")");
    client.execute(
        "ALTER FUNCTION cost RENAME TO net_cost; ALTER TYPE status RENAME TO phase; ALTER TYPE phase RENAME VALUE 'open' TO 'booked'");
    client.execute("REFRESH MATERIALIZED VIEW stored_answer");
    String printed = client.queryValue("SELECT pg_get_viewdef('answer'::regclass)");
    for (String check :
        List.of("TABLE answer", "TABLE stored_answer", "SELECT get_answer()", printed)) {
      assertThat(client.queryValue(check)).as(check).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id IN (SELECT id FROM id())", "(SELECT lanes.id = max(id) FROM id())"})
  void keepsTheRowsOfAPolicy(String condition) throws SQLException {
    client.execute(
        """
        CREATE ROLE text_reader; GRANT USAGE ON SCHEMA texts TO text_reader; GRANT SELECT ON lanes TO text_reader;
        CREATE FUNCTION id() RETURNS SETOF integer RETURN 1; ALTER TABLE lanes ENABLE ROW LEVEL SECURITY""");
    client.execute("CREATE POLICY own_rows ON lanes USING (" + condition + ")");
    client.execute("ALTER FUNCTION id RENAME TO list_ids; SET ROLE text_reader");
    assertThat(client.queryRows("SELECT id FROM lanes")).containsExactly("1");
  }

  @Test
  void followsTheTypesOfRegtypeLiterals() throws SQLException {
    client.execute("CREATE DOMAIN price AS integer NOT NULL");
    client.execute(
        "CREATE VIEW type_names AS SELECT'status'::regtype::text AS first, 'price'::regtype, 'int4'::regtype AS last");
    client.execute("ALTER TYPE status RENAME TO phase; ALTER DOMAIN price RENAME TO amount");
    assertThat(client.queryRows("TABLE type_names")).containsExactly("phase|amount|integer");
  }

  @Test
  void convertsTheCurrentColumnsOfAWholeRow() throws SQLException {
    client.execute(
        "CREATE VIEW documents AS SELECT to_jsonb(l) FROM lanes l (lane_id) WHERE lane_id = 1");
    client.execute(
        "ALTER TABLE lanes RENAME cost TO rate; ALTER TABLE lanes ADD miles integer DEFAULT 3");
    assertThat(client.queryValue("TABLE documents"))
        .isEqualTo("{\"id\": 1, \"rate\": 10, \"miles\": 3}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"l::text", "to_jsonb(l)"})
  void requiresThePrivilegeOnAnAddedColumnOfAWholeRow(String value) throws SQLException {
    client.execute(
        "CREATE ROLE text_reader; GRANT ALL ON SCHEMA texts TO text_reader; GRANT SELECT (id, cost) ON lanes TO text_reader");
    client.execute(
        "SET ROLE text_reader; CREATE VIEW whole_rows AS SELECT "
            + value
            + " FROM lanes l; TABLE whole_rows; RESET ROLE");
    client.execute("ALTER TABLE lanes ADD margin integer; SET ROLE text_reader");
    client.assertFails("42501", "TABLE whole_rows");
  }

  @Test
  void keepsTheSequencesOfADefault() throws SQLException {
    client.execute(
        """
        CREATE SEQUENCE numbers;
        CREATE TABLE parcels (code text DEFAULT E'\\'' || nextval('numbers'), root_id bigint DEFAULT currval('numbers'))""");
    client.assertFails("2BP01", "DROP SEQUENCE numbers");
    client.execute(
        "ALTER SEQUENCE numbers RENAME TO tickets; CREATE SEQUENCE numbers START 100; SELECT nextval('numbers')");
    assertThat(client.queryRows("INSERT INTO parcels DEFAULT VALUES RETURNING *"))
        .containsExactly("'1|1");
    client.execute("ALTER TABLE parcels DROP code");
    client.assertFails("2BP01", "DROP SEQUENCE tickets");
    client.execute("DROP SEQUENCE tickets CASCADE");
    assertThat(client.queryRows("INSERT INTO parcels DEFAULT VALUES RETURNING *"))
        .containsExactly("null");
  }

  @Test
  void keepsTheKeyByWhichAFunctionGroups() throws SQLException {
    client.execute(
        "CREATE FUNCTION get_cost(lane integer) RETURNS integer RETURN (SELECT cost FROM lanes WHERE id = lane GROUP BY id)");
    client.assertFails("2BP01", "ALTER TABLE lanes DROP CONSTRAINT lanes_pkey");
  }

  @Test
  void checksTheDomainsOfParameters() throws SQLException {
    client.execute("CREATE DOMAIN price AS numeric(3, 1) NOT NULL CHECK (VALUE > 0)");
    client.execute("PREPARE get_price (price, price[]) AS SELECT $1");
    assertThat(client.queryValue("EXECUTE get_price(1.26, NULL)")).isEqualTo("1.3");
    client.assertFails("23514", "EXECUTE get_price(0, NULL)");
    client.assertFails("23514", "EXECUTE get_price(1, '{1,0}')");
    client.assertFails("23502", "EXECUTE get_price(NULL, NULL)");
    client.execute(
        "CREATE FUNCTION ignore_prices(prices price[]) RETURNS integer RETURN 1; SELECT ignore_prices('{1}')");
    client.assertFails("23514", "SELECT ignore_prices('{1,0}')");
    PGobject price = new PGobject();
    price.setType("price");
    price.setValue("0");
    try (java.sql.PreparedStatement select = client.connection().prepareStatement("SELECT ?")) {
      select.setObject(1, price);
      assertThatThrownBy(select::executeQuery).hasMessageContaining("price_check");
    }
  }
}
