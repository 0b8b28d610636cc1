package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Defaults, checks and partial indexes keep their meaning when the objects around them change. */
@Timeout(120)
final class DefinitionMeaningTest {
  private SqlClient client;

  @BeforeEach
  void createSchema() throws SQLException {
    client = new SqlClient(TestCluster.getShared().connect(1));
    client.execute(
        "CREATE SCHEMA meanings; SET search_path = meanings; CREATE TYPE status AS ENUM ('open', 'closed')");
  }

  @AfterEach
  void dropSchema() throws SQLException {
    client.execute("ROLLBACK; DROP SCHEMA meanings CASCADE");
    client.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      lower(city) = 'öl' | text COLLATE "C.utf8"
      city <> code | text
      """)
  void rebuildsAnIndexWhosePredicateSelectsOtherRows(String predicate, String newType)
      throws SQLException {
    client.execute(
        "CREATE TABLE depots (id integer, region integer, city varchar(5), code char(3))");
    client.execute(
        "INSERT INTO depots VALUES (1, 7, 'ÖL', 'ÖL'), (2, 7, 'ÖL', 'ÖL'), (3, 8, 'x ', 'x'), (4, 8, 'x ', 'x')");
    client.execute("CREATE UNIQUE INDEX unique_regions ON depots (region) WHERE " + predicate);
    client.assertFails("23505", "ALTER TABLE depots ALTER city TYPE " + newType);
    client.execute("DROP INDEX unique_regions");
    client.execute("CREATE INDEX meaning_regions ON depots (region) WHERE " + predicate);
    client.execute("ALTER TABLE depots ALTER city TYPE " + newType);

    assertThat(readIndexSize("meaning_regions")).isEqualTo("2");
  }

  private String readIndexSize(String indexName) throws SQLException {
    while (client
        .queryValue(
            "SELECT indisvalid FROM pg_index WHERE indexrelid = '" + indexName + "'::regclass")
        .equals("f")) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    return client.queryValue("SELECT count(*) FROM convoy_index." + indexName);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      status::text LIKE 'b%' | RENAME VALUE 'open' TO 'booked'
      to_jsonb(status) = '"open"' | RENAME VALUE 'open' TO 'booked'
      note::status = status | RENAME VALUE 'open' TO 'booked'
      note = 'open'::status::text | RENAME VALUE 'open' TO 'booked'
      status = enum_last(NULL::status) | ADD VALUE 'lost'
      status = enum_last(status) | ADD VALUE 'lost'
      """)
  void keepsTheLabelsThatAPredicateReads(String predicate, String change) throws SQLException {
    client.execute("CREATE TABLE orders (id integer, status status, note text)");
    client.execute(
        "CREATE INDEX ON orders (id) WHERE status IN ('open', 'closed') AND status = ANY (ARRAY[status])");
    client.execute("CREATE INDEX by_label ON orders (id) WHERE " + predicate);
    assertThat(client.assertFails("2BP01", "ALTER TYPE status " + change)).contains("by_label");
    client.execute("DROP INDEX by_label");
    client.execute("ALTER TYPE status " + change);
  }

  @Test
  void renamesTheLabelsBesideAFormerTextColumn() throws SQLException {
    client.execute(
        "CREATE TABLE orders (id integer, status text CHECK (status IN ('open', 'closed')))");
    client.execute("CREATE UNIQUE INDEX ON orders (id) WHERE status = 'open'");
    client.execute("CREATE INDEX meaning_open ON orders (id) WHERE status = 'open'");
    client.execute("ALTER TABLE orders ALTER status TYPE status USING status::status");
    client.execute("ALTER TYPE status RENAME VALUE 'open' TO 'booked'");
    client.execute("INSERT INTO orders VALUES (1, 'booked'), (1, 'closed')");
    client.assertFails("23505", "INSERT INTO orders VALUES (1, 'booked')");
    assertThat(readIndexSize("meaning_open")).isEqualTo("1");
  }

  @Test
  void keepsTheTypesOfLiterals() throws SQLException {
    client.execute(
        """
        CREATE TABLE codes (code integer DEFAULT '007', day date DEFAULT '2026-01-01 10:00' CHECK (day >= '2026-01-01 09:00'),
          wait interval DEFAULT INTERVAL '1' day, size integer CHECK (size > '9'))""");
    client.execute(
        "ALTER TABLE codes ALTER code TYPE text, ALTER day TYPE timestamp, ALTER wait TYPE text");
    assertThat(client.queryRows("INSERT INTO codes DEFAULT VALUES RETURNING *"))
        .containsExactly("7|2026-01-01 00:00:00|1 day|null");
    client.assertFails("42883", "ALTER TABLE codes ALTER size TYPE text");
  }

  @Test
  void keepsTheFunctionsOfCalls() throws SQLException {
    client.execute(
        "CREATE TABLE labels (width integer DEFAULT length('abc'::varchar) CHECK (length(width::varchar) > 0))");
    client.execute("CREATE FUNCTION length(value varchar) RETURNS integer RETURN -1");
    client.execute(
        "CREATE TABLE copies (LIKE labels INCLUDING ALL); INSERT INTO copies DEFAULT VALUES");
    client.execute(
        "ALTER TABLE labels ALTER width TYPE numeric; INSERT INTO labels DEFAULT VALUES");
    client.execute("ALTER TABLE labels ADD height integer DEFAULT length('abc'::varchar)");
    assertThat(client.queryRows("SELECT * FROM labels, copies")).containsExactly("3|-1|3");
  }

  @Test
  void checksOnlyTheDomainsOfConvertedColumns() throws SQLException {
    client.execute(
        "CREATE DOMAIN price AS integer; CREATE TABLE tariffs (price price, zone integer); INSERT INTO tariffs VALUES (-1, -1)");
    client.execute(
        "ALTER DOMAIN price ADD CHECK (VALUE > 0) NOT VALID; ALTER TABLE tariffs ALTER zone SET NOT NULL");
    client.assertFails("23514", "ALTER TABLE tariffs ALTER zone TYPE price");
    client.assertFails("23514", "ALTER TABLE tariffs ALTER price TYPE price USING price - 1");
  }

  @Test
  void dropsSeveralPartsOfOneTable() throws SQLException {
    client.execute(
        """
        CREATE SCHEMA meaning_parts; CREATE SEQUENCE meaning_parts.tickets; CREATE TYPE meaning_parts.gate AS ENUM ('a');
        CREATE TABLE meaning_parts.guests (id integer);
        CREATE FUNCTION take_ticket() RETURNS bigint RETURN nextval('meaning_parts.tickets');
        CREATE TABLE visits (gate meaning_parts.gate, id integer, first bigint DEFAULT nextval('meaning_parts.tickets'), second bigint DEFAULT take_ticket());
        CREATE POLICY known ON visits USING (id IN (SELECT id FROM meaning_parts.guests))""");
    client.execute("DROP SCHEMA meaning_parts CASCADE");
    assertThat(client.queryRows("INSERT INTO visits VALUES (1) RETURNING *"))
        .containsExactly("1|null|null");
    assertThat(client.queryRows("SELECT * FROM pg_policies WHERE schemaname = 'meanings'"))
        .isEmpty();
  }

  @Test
  void copiesTheDefaultOfABaseDomain() throws SQLException {
    client.execute(
        """
        CREATE DOMAIN base AS integer; CREATE DOMAIN early AS base; ALTER DOMAIN base SET DEFAULT 1;
        CREATE DOMAIN late AS base; CREATE DOMAIN dropped AS base; ALTER DOMAIN dropped DROP DEFAULT;
        ALTER DOMAIN base SET DEFAULT 2; CREATE TABLE orders (a base, b early, c late, d dropped)""");
    assertThat(client.queryRows("INSERT INTO orders DEFAULT VALUES RETURNING *"))
        .containsExactly("2|null|1|null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE imports ALTER state SET DEFAULT 'open'::status::text",
        "CREATE TABLE exports (state text CHECK (state <> 'open'::status::text))",
        "CREATE DOMAIN state AS text DEFAULT 'open'::status::text"
      })
  void commitsNoLabelThatHasBeenRenamed(String definition) throws SQLException {
    client.execute("CREATE TABLE imports (state text)");
    client.execute("BEGIN; " + definition);
    try (SqlClient other = new SqlClient(TestCluster.getShared().connect(1))) {
      other.execute("ALTER TYPE meanings.status RENAME VALUE 'open' TO 'booked'");
    }
    client.assertFails("40001", "COMMIT");
  }

  @Test
  void refusesJsonAsAKey() throws SQLException {
    client.assertFails("42704", "CREATE TABLE documents (body json UNIQUE)");
    client.execute("CREATE TABLE documents (id integer, body json, name text UNIQUE)");
    client.assertFails("42704", "CREATE UNIQUE INDEX ON documents (body)");
    client.assertFails("42704", "ALTER TABLE documents ALTER name TYPE json USING name::json");
  }
}
