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
      SELECT concat(a, b, enum_first(a), enum_first(b[1])) FROM jsonb_to_record('{}') AS item(a status, b status[]) | bookedbooked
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CAST('status' AS regtype) | phase
      regtype'texts.status' | phase
      'status[]'::regtype | phase[]
      '{status,int4,NULL}'::regtype[] | {phase,integer,NULL}
      pg_typeof('open'::status) = 'status' | true
      pg_typeof('open'::status) IN ('status', 'int4') | true
      pg_typeof('open'::status) = ANY ('{status}') | true
      'rate'::regproc::oid = (SELECT max(oid) FROM pg_proc WHERE prosrc LIKE '%77') | true
      'rate(status)'::regprocedure | net_rate(phase)
      'text_parts'::regnamespace | text_items
      """)
  void followsTheObjectOfAnOidLiteral(String value, String expected) throws SQLException {
    client.execute(
        "CREATE SCHEMA text_parts; CREATE FUNCTION rate(status) RETURNS integer RETURN 77");
    String query = "SELECT (" + value + ")::text";
    client.execute("CREATE VIEW answer AS " + query);
    client.execute("CREATE FUNCTION get_answer() RETURNS text RETURN (" + query + ")");
    client.execute(
        """
        ALTER SCHEMA text_parts RENAME TO text_items; ALTER FUNCTION rate RENAME TO net_rate;
        ALTER TYPE status RENAME TO phase; CREATE TYPE status AS ENUM ();
        CREATE FUNCTION net_rate() RETURNS integer RETURN 0""");
    try {
      String printed = client.queryValue("SELECT pg_get_viewdef('answer'::regclass)");
      for (String check : List.of("TABLE answer", "SELECT get_answer()", printed)) {
        assertThat(client.queryValue(check)).as(check).isEqualTo(expected);
      }
      client.execute("DROP TYPE phase CASCADE; DROP SCHEMA text_items CASCADE");
      client.assertFails("42P01", "TABLE answer");
      client.assertFails("42883", "SELECT get_answer()");
    } finally {
      client.execute("DROP SCHEMA IF EXISTS text_items");
    }
  }

  @Test
  void rejectsAnArgumentThatIsTooLongForTheDomainOfAStoredCall() throws SQLException {
    client.execute(
        """
        CREATE DOMAIN code AS varchar(1); CREATE FUNCTION format_code(value code) RETURNS text RETURN value;
        CREATE VIEW codes AS SELECT format_code(cost::text) FROM lanes;
        CREATE TABLE carriers (name text CHECK (format_code(name) = 'a'));
        CREATE FUNCTION format_code(value text) RETURNS text RETURN 'a'""");
    client.assertFails("22001", "TABLE codes");
    client.assertFails("22001", "INSERT INTO carriers VALUES ('ab')");
  }

  @Test
  void returnsTheCurrentColumnsOfATable() throws SQLException {
    String create =
        "CREATE OR REPLACE FUNCTION list_lanes() RETURNS SETOF lanes STABLE LANGUAGE sql AS 'SELECT * FROM lanes WHERE id = 1'";
    client.execute(create);
    String printed =
        client.queryValue(
            "SELECT definition FROM convoy.definitions WHERE name LIKE '%list_lanes%'");
    client.execute(
        """
        ALTER TABLE lanes ADD miles integer DEFAULT 7; ALTER TABLE lanes DROP cost;
        ALTER TABLE lanes ADD cost numeric DEFAULT 1.5""");
    for (String sql : List.of("SELECT 1", create, "DROP FUNCTION list_lanes; " + printed)) {
      client.execute(sql);
      assertThat(client.queryValue("SELECT cost, miles FROM list_lanes()"))
          .as(sql)
          .isEqualTo("1.5|7");
    }
  }

  @Test
  void keepsTheColumnsThatAViewReadsFromAFunctionAcrossRenames() throws SQLException {
    String create =
        "CREATE OR REPLACE FUNCTION list_lanes() RETURNS SETOF lanes STABLE LANGUAGE sql AS 'SELECT * FROM lanes WHERE id = 1'";
    client.execute(create);
    client.execute(
        """
        CREATE VIEW costs AS SELECT cost FROM list_lanes();
        CREATE FUNCTION get_cost() RETURNS integer RETURN (SELECT cost FROM list_lanes());
        ALTER TABLE lanes RENAME cost TO rate""");
    assertThat(client.queryValue("SELECT cost, get_cost(), rate FROM costs, list_lanes()"))
        .isEqualTo("10|10|10");
    client.execute(create);
    client.assertFails("2BP01", "ALTER TABLE lanes DROP rate");
    client.execute("ALTER TABLE lanes RENAME rate TO cost; ALTER TABLE lanes ADD miles integer");
    assertThat(client.queryValue("TABLE costs")).isEqualTo("10");
  }

  /** closing-4, rename-1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      SELECT cost FROM list_lanes(1); 10
      SELECT * FROM list_lanes(1) UNION ALL SELECT 2, 0 WHERE false; 1|10
      SELECT (SELECT miles FROM list_lanes(1)) FROM (SELECT 5 AS miles) trips; 5
      SELECT * FROM (SELECT 5 AS miles) trips NATURAL JOIN list_lanes(1); 5|1|10
      SELECT found.cost, other.cost AS rate FROM lanes, list_lanes(lanes.id) found, list_lanes() other WHERE lanes.cost = 20; 20|3
      SELECT cost FROM list_first_lanes(); 10
      SELECT cost FROM"list_lanes"(2); 20
      """)
  void bindsTheColumnsOfAResultTableById(String query, String expected) throws SQLException {
    client.execute(
        """
        CREATE FUNCTION list_lanes(integer) RETURNS SETOF lanes STABLE LANGUAGE sql AS 'SELECT * FROM lanes l(lane) WHERE lane = $1';
        CREATE FUNCTION list_first_lanes() RETURNS SETOF lanes STABLE LANGUAGE sql AS 'SELECT * FROM list_lanes(1)';
        CREATE TABLE fees AS SELECT 3 AS cost, 4 AS id;
        CREATE FUNCTION list_lanes() RETURNS SETOF fees STABLE LANGUAGE sql AS 'TABLE fees'""");
    client.execute("CREATE VIEW answer AS " + query);
    client.execute("CREATE MATERIALIZED VIEW stored_answer AS " + query);
    client.execute(
        """
        ALTER TABLE lanes RENAME id TO swap; ALTER TABLE lanes RENAME cost TO id; ALTER TABLE lanes RENAME swap TO cost;
        ALTER TABLE lanes ADD miles integer DEFAULT 9; REFRESH MATERIALIZED VIEW stored_answer;
        CREATE VIEW new_costs AS SELECT cost, miles FROM list_first_lanes()""");
    String printed = client.queryValue("SELECT pg_get_viewdef('answer'::regclass)");
    for (String check : List.of("TABLE answer", "TABLE stored_answer", printed)) {
      assertThat(client.queryRows(check)).as(check).containsExactly(expected);
    }
    assertThat(client.queryRows("TABLE new_costs")).containsExactly("1|9");
  }

  @Test
  void protectsTheColumnsThatAPolicyReadsFromAFunction() throws SQLException {
    client.execute(
        """
        CREATE FUNCTION list_lanes() RETURNS SETOF lanes STABLE LANGUAGE sql AS 'SELECT * FROM lanes';
        CREATE TABLE trips (miles integer); CREATE POLICY cheap ON trips USING (EXISTS (SELECT FROM list_lanes() WHERE cost = miles));
        ALTER TABLE lanes ADD hours integer""");
    client.assertFails("0A000", "ALTER TABLE lanes ADD miles integer");
    client.assertFails("0A000", "ALTER TABLE lanes RENAME cost TO rate");
  }

  @Test
  void keepsTheColumnsOfAFunctionWhoseBodyDoesNotReadItsResultTable() throws SQLException {
    client.execute(
        """
        CREATE FUNCTION list_samples() RETURNS SETOF lanes LANGUAGE sql AS 'SELECT 1, 10';
        ALTER TABLE lanes RENAME TO old_lanes; CREATE TABLE lanes (cost integer, id integer)""");
    assertThat(client.queryValue("SELECT cost FROM list_samples()")).isEqualTo("10");
  }

  /** conduit-7. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SET search_path = missing, text_other AS 'SELECT concat(current_schema, current_setting(''search_path''))' | text_othermissing, text_other
      SET search_path = text_other RETURN current_schema | text_other
      RETURN current_schema | text_caller
      SET search_path = text_other AS 'SELECT nextval(name)' | 100
      SET search_path = text_other AS 'SELECT name::regclass::oid = ''text_other.ids''::regclass' | true
      SET search_path = text_other RETURN (SELECT min(cost) FROM lanes) | 10
      SET search_path = text_other RETURN get_cost() | 3
      RETURN get_cost() | 4
      """)
  void appliesTheSearchPathOfAFunctionDuringItsCall(String definition, String expected)
      throws SQLException {
    client.execute(
        """
        CREATE SCHEMA text_other; CREATE TABLE text_other.lanes AS SELECT 3 AS cost; CREATE SEQUENCE text_other.ids START 100;
        CREATE SCHEMA text_caller; CREATE TABLE text_caller.lanes AS SELECT 4 AS cost; CREATE SEQUENCE text_caller.ids;
        CREATE FUNCTION get_cost() RETURNS integer LANGUAGE sql AS 'SELECT min(cost) FROM lanes'""");
    try {
      client.execute(
          "CREATE FUNCTION get_answer(name text) RETURNS text LANGUAGE sql " + definition);
      String printed = client.queryValue("SELECT pg_get_functiondef('get_answer'::regproc)");
      for (String sql : List.of("SET search_path = text_caller", printed)) {
        client.execute(sql);
        client.execute("ALTER SEQUENCE text_other.ids RESTART");
        assertThat(client.queryValue("SELECT texts.get_answer('ids')")).as(sql).isEqualTo(expected);
      }
    } finally {
      client.execute("DROP SCHEMA text_other, text_caller CASCADE");
    }
  }

  @Test
  void passesTheNullOfAnOuterJoinAsADomainWithNotNull() throws SQLException {
    client.execute(
        """
        CREATE DOMAIN code AS varchar(3) NOT NULL; CREATE TABLE ports (code code);
        CREATE FUNCTION get_code(value code) RETURNS code RETURN value""");
    assertThat(client.queryRows("SELECT get_code(code) FROM lanes LEFT JOIN ports ON false"))
        .containsExactly("null", "null");
    client.assertFails("23502", "SELECT get_code(code::text) FROM lanes LEFT JOIN ports ON false");
    client.assertFails("23502", "SELECT get_code(NULL)");
  }

  /** conduit-9. */
  @Test
  void keepsThePaddedTypeOfLiteralsAcrossAChangeOfType() throws SQLException {
    client.execute(
        """
        CREATE TABLE ports (code char(4) DEFAULT 'ab ' CHECK (code <> 'cd '), codes char(4)[] DEFAULT '{"ef "}');
        ALTER TABLE ports ALTER code TYPE text, ALTER codes TYPE text[]""");
    assertThat(client.queryValue("INSERT INTO ports DEFAULT VALUES RETURNING *"))
        .isEqualTo("ab|{ef}");
    client.assertFails("23514", "INSERT INTO ports VALUES ('cd')");
  }

  /** tally-6. */
  @Test
  void readsAPreparedTimeAgainOnlyForOtherSchemas() throws SQLException {
    client.execute(
        """
        SET TIME ZONE 'UTC'; PREPARE new_year AS SELECT extract(epoch FROM timestamptz '2020-01-01')::bigint;
        SET search_path = "$user", texts; SET TIME ZONE 'Asia/Tokyo'""");
    assertThat(client.queryValue("EXECUTE new_year")).isEqualTo("1577836800");
    client.execute("SET search_path = texts, public");
    assertThat(client.queryValue("EXECUTE new_year")).isEqualTo("1577804400");
  }

  /** conduit-11. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      (tonnes) AS SELECT to_kg($1), pg_typeof($1)::text; 2000|tonnes
      (numeric) AS SELECT to_kg($1); 2
      AS SELECT $1::tonnes, to_kg($1); 2|2000
      (integer) AS SELECT to_kg(weight) FROM (SELECT $1::tonnes AS weight) a FULL JOIN (SELECT 2::tonnes AS weight) b USING (weight); 2000
      (integer) AS SELECT to_kg(weight) FROM (SELECT $1::tonnes AS weight) a JOIN (SELECT 2::numeric AS weight) b USING (weight); 2
      """)
  void selectsTheOverloadForTheDomainOfAParameterOrMergedColumn(String statement, String expected)
      throws SQLException {
    client.execute(
        """
        CREATE DOMAIN tonnes AS numeric; CREATE FUNCTION to_kg(numeric) RETURNS numeric RETURN $1;
        CREATE FUNCTION to_kg(tonnes) RETURNS text RETURN $1 * 1000""");
    client.execute("PREPARE convert_weight " + statement);
    for (int round = 0; round < 3; round++) {
      assertThat(client.queryValue("EXECUTE convert_weight (2)")).isEqualTo(expected);
    }
  }

  @Test
  void resolvesTheCallsOfACheckForAWiderColumn() throws SQLException {
    client.execute(
        """
        CREATE FUNCTION is_valid(integer) RETURNS boolean RETURN $1 > 0;
        CREATE FUNCTION is_valid(bigint) RETURNS boolean RETURN $1 > 0;
        CREATE FUNCTION is_named(text) RETURNS boolean RETURN $1 <> '';
        CREATE TABLE loads (weight integer CHECK (is_valid(weight)), name varchar(1) CHECK (is_named(name) AND name <> 'x'));
        ALTER TABLE loads ALTER weight TYPE bigint; ALTER TABLE loads ALTER name TYPE varchar(5);
        INSERT INTO loads VALUES (5000000000, 'abc')""");
    client.assertFails("23514", "INSERT INTO loads VALUES (0, 'a')");
    client.assertFails("23514", "INSERT INTO loads VALUES (1, '')");
  }

  @Test
  void keepsTheOverloadForALimitedStringAcrossAChangeOfType() throws SQLException {
    client.execute(
        """
        CREATE DOMAIN code AS varchar(3); CREATE FUNCTION is_open(code) RETURNS boolean RETURN $1 <> 'XXX';
        CREATE TABLE loads (port text, weight integer, CHECK (is_open(port) AND weight > 0));
        CREATE FUNCTION is_open(text) RETURNS boolean RETURN true;
        ALTER TABLE loads ALTER weight TYPE numeric""");
    client.assertFails("23514", "INSERT INTO loads VALUES ('XXX', 1)");
  }

  @Test
  void rejectsAStoredIdInAStatement() throws SQLException {
    for (String call :
        List.of(
            "pg_oid_0.regprocedure()",
            "PG_OID_0 . regnamespace ()",
            "\"pg_id_1\".cost(1)",
            "1::pg_id_1.price",
            "CAST(1 AS pg_id_1.price)")) {
      client.assertFails("3F000", "CREATE VIEW forged AS SELECT " + call);
    }
    client.execute("CREATE VIEW commented AS SELECT /* /* */ pg_oid_0.regprocedure() */ 1 AS id");
    assertThat(client.queryValue("SELECT count(*) FROM pg_views WHERE viewname = 'commented'"))
        .isEqualTo("1");
  }

  @Test
  void searchesTheSchemaOfTheCallerForUser() throws SQLException {
    client.execute(
        """
        CREATE FUNCTION get_cost(lane integer) RETURNS integer STABLE SET search_path = "$user", texts
          LANGUAGE sql AS 'SELECT cost FROM lanes WHERE id = lane';
        CREATE ROLE text_reader; GRANT USAGE ON SCHEMA texts TO text_reader; CREATE SCHEMA AUTHORIZATION text_reader;
        SET ROLE text_reader; CREATE TABLE text_reader.lanes AS SELECT 1 AS id, 3 AS cost; RESET ROLE;
        PREPARE read_cost (integer) AS SELECT get_cost($1)""");
    try {
      for (int round = 0; round < 3; round++) {
        assertThat(client.queryValue("EXECUTE read_cost(1)")).isEqualTo("10");
        client.execute("SET ROLE text_reader");
        assertThat(client.queryValue("EXECUTE read_cost(1)")).isEqualTo("3");
        client.execute("RESET ROLE");
      }
    } finally {
      client.execute("RESET ROLE; DROP OWNED BY text_reader CASCADE");
    }
  }

  @Test
  void tellsTheOverloadsOfEachKindOfDefinitionApart() throws SQLException {
    client.execute(
        """
        CREATE FUNCTION score(a integer, b integer) RETURNS text RETURN 'two';
        CREATE FUNCTION score(a text) RETURNS integer RETURN 3; CREATE FUNCTION score(a date) RETURNS integer RETURN 4;
        CREATE FUNCTION score(a integer) RETURNS integer RETURN 1;
        CREATE FUNCTION list_ids() RETURNS SETOF integer RETURN 5;
        CREATE FUNCTION get_first_id() RETURNS integer RETURN list_ids();
        CREATE TABLE marks (a integer DEFAULT score(0) CHECK (a = score(0)), b integer DEFAULT score('x'::text));
        CREATE VIEW scores AS SELECT score(0), list_ids, get_first_id() FROM list_ids();
        DROP FUNCTION score(date); ALTER FUNCTION list_ids RENAME TO list_keys;
        CREATE OR REPLACE FUNCTION score(a integer, b integer DEFAULT 0) RETURNS text RETURN 'two';
        CREATE TABLE copies (LIKE marks INCLUDING ALL)""");
    assertThat(
            client.queryValue(
                "SELECT data_type FROM information_schema.columns WHERE table_name = 'scores' AND column_name = 'score'"))
        .isEqualTo("integer");
    client.execute("ALTER FUNCTION score(text) RENAME TO rate");
    assertThat(client.queryValue("INSERT INTO copies DEFAULT VALUES RETURNING *")).isEqualTo("1|3");
    client.execute("ALTER FUNCTION rate RENAME TO score; DROP FUNCTION score(text) CASCADE");
    assertThat(client.queryValue("INSERT INTO marks DEFAULT VALUES RETURNING *"))
        .isEqualTo("1|null");
    assertThat(client.queryValue("TABLE scores")).isEqualTo("1|5|5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT CASE WHEN id = 1 THEN 'table' ELSE 'r'::"char" END FROM lanes WHERE id = 1; 5; 1
      SELECT current_user WHERE false UNION SELECT repeat('x', 70) UNION SELECT repeat('x', 70)::varchar; 70; 63
      SELECT (ARRAY[current_user, repeat('x', 70)])[2]; 70; 63
      SELECT greatest(current_user, repeat('x', 70)); 70; 63
      """)
  void mergesNamesAsTextOnlyWithTheViewOption(String query, String withOption, String withoutOption)
      throws SQLException {
    client.execute("CREATE VIEW old_names (label) WITH (names_as_text) AS " + query);
    client.execute("CREATE VIEW new_names (label) AS " + query);
    assertThat(client.queryValue("SELECT length(label) FROM old_names")).isEqualTo(withOption);
    assertThat(client.queryValue("SELECT length(label) FROM new_names")).isEqualTo(withoutOption);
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
