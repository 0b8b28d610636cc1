package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The definitions of a dump whose default collation is C.utf8 give PostgreSQL's results. */
final class DumpedCollationTest {
  private static final String DATABASE = "unicode_source";

  /** Each is the body of a view, of a quoted function and of a function with BEGIN ATOMIC. */
  private static final String QUERIES =
      """
      SELECT upper(name) = upper('äb') FROM towns
      SELECT lower(details ->> 'name') || initcap(size::text) || upper(details::text) FROM towns
      SELECT concat('Ä' ILIKE 'ä', 'Ä' NOT ILIKE 'ä', 'Ä' ~* 'ä', 'ä' !~ '^\\w$', 'Ä' ILIKE 'ä' ESCAPE '#', 'ä' SIMILAR TO '[[:alpha:]]')
      SELECT concat('Ä' ILIKE ANY ('{ä}'), 'Ä' NOT ILIKE ALL (ARRAY['ä']), 'Ä'::char(2) ILIKE 'ä ', 'Ä' OPERATOR(pg_catalog.~*) 'ä')
      SELECT concat(regexp_replace('äb', '\\w', 'x'), regexp_match('ä', '\\w'), regexp_count('ä', '\\w'))
      SELECT concat(substring('äb' FROM '\\w'), substring('äb', '\\w'), substring(name, id), substring(bytes FROM id + 1)) FROM towns
      SELECT string_agg(upper(part), ',' ORDER BY part) FROM regexp_split_to_table('ä-ö', '\\W') part
      SELECT concat(upper(code), upper(port), upper(handle), upper(codes[1]), upper(label), upper(title)) FROM towns
      SELECT concat(upper(name || code), name ILIKE lower(code) || '%', upper(name) ILIKE ANY (codes), regexp_replace(name, code, 'x', 'i')) FROM towns
      SELECT upper(name COLLATE "C") FROM towns
      SELECT upper(code COLLATE "C.utf8") FROM towns
      SELECT concat(upper(code COLLATE "default"), upper(name) ILIKE code COLLATE "default") FROM towns
      SELECT concat(upper(name::code), upper(code::label), upper('ä'::name), upper(name::name), upper('ä' || current_user)) FROM towns
      SELECT concat(upper(repeat('ä', length(code))), upper(CASE WHEN code > '' THEN 'ä' END), upper(coalesce(NULL, code)), upper(to_jsonb(code)::text)) FROM towns
      SELECT upper(upper('ä') || lower('Ö') || code) || lower('Ö') FROM towns
      SELECT concat(upper((SELECT code FROM towns)), upper((SELECT 'ä' FROM towns WHERE code > '')), (SELECT upper(code)), 'Ä' ILIKE ANY (SELECT 'ä')) FROM towns
      SELECT concat(upper(a), upper(b), upper(c)) FROM (SELECT code, details ->> 'key', 'ä' AS c FROM towns) s (a, b)
      WITH parts AS (SELECT *, 'ä' AS letter FROM towns) SELECT concat(upper(code), upper(letter), upper(name)) FROM parts
      SELECT concat(upper(a), upper(b)) FROM (SELECT 'ä' AS a, 'ä' AS b UNION SELECT code, 'ä' FROM towns) s
      WITH RECURSIVE r (n, t) AS (SELECT 1, 'ä' UNION ALL SELECT n + 1, upper(t) FROM r WHERE n < 2) SELECT min(t) FROM r
      SELECT concat(upper(letter), upper(code)) FROM letters
      SELECT concat(upper(t.code), upper(o.code)) FROM towns t JOIN others o USING (id)
      SELECT concat(upper(key), upper(value), upper(item), upper(v.x)) FROM towns, jsonb_each_text('{"ä": "ö"}'), unnest(codes) item, (VALUES ('ü')) v (x)
      SELECT upper(details ->> 'key') || count(*) FROM towns GROUP BY upper(details ->> 'key')
      SELECT upper(size::text) || upper(max(code)) FROM towns GROUP BY size
      SELECT concat(fold('ä'), fold_standard('ä'), fold_standard(code), upper(fold_standard(code) || 'ä'), get_name(details), add_suffix(code)) FROM towns
      SELECT concat(upper(t.code), upper(t.details ->> 'key'), upper(l.letter)) FROM unicode.list_towns() t, unicode.list_letters() l
      SELECT concat(fold(code), fold(name || code), fold(details ->> 'key'), fold(value => 'ä'), join_folded(name, code), join_folded('ä', 'ö', '2020-01-01', '{a}')) FROM towns
      SELECT concat(upper(name), upper(code)) FROM (SELECT * FROM towns JOIN (SELECT 1 AS id) o USING (id)) s
      SELECT concat(upper, (regexp_match('ä', '\\w'))[1], regexp_split_to_table('ä-', '\\W+$x')) FROM (SELECT upper('ä')) s
      SELECT upper(nspname || 'ä') FROM pg_namespace WHERE nspname ~ '^public$'
      """;

  private static TestCluster cluster;
  private SqlClient postgres;
  private SqlClient convoy;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createDatabase() throws Exception {
    ReferenceServer server = ReferenceServer.getShared();
    try (SqlClient admin = new SqlClient(server.connect())) {
      admin.execute("CREATE DATABASE " + DATABASE + " LOCALE 'C.utf8' TEMPLATE template0");
    }
    postgres =
        new SqlClient(
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/%s?user=convoy"
                    .formatted(server.getPort(), DATABASE)));
    postgres.execute(
        """
        CREATE SCHEMA unicode; SET search_path = unicode;
        CREATE TYPE size AS ENUM ('äußerst');
        CREATE DOMAIN label AS text;
        CREATE DOMAIN code AS text COLLATE "C";
        CREATE DOMAIN port AS code;
        CREATE TABLE towns (id integer, name text, title varchar(9), details jsonb, size size, label label, bytes bytea,
          code text COLLATE "C", codes text[] COLLATE "C", port port, handle name);
        INSERT INTO towns VALUES (1, 'äb', 'ä', '{"name": "Ä", "key": "ä"}', 'äußerst', 'ä', 'ab', 'äb', '{äb}', 'ä', 'ä');
        CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql AS 'SELECT upper(value) || upper($1);';""");
    convoy = new SqlClient(cluster.connect(1));
    convoy.execute("SET search_path = unicode");
  }

  @AfterEach
  void dropDatabase() throws Exception {
    postgres.close();
    try (SqlClient admin = new SqlClient(ReferenceServer.getShared().connect())) {
      admin.execute("DROP DATABASE " + DATABASE + " WITH (FORCE)");
    }
    convoy.execute("DROP SCHEMA IF EXISTS unicode CASCADE");
    convoy.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--quote-all-identifiers"})
  void keepsViewsAndFunctions(String dumpOption) throws Exception {
    postgres.execute(
        """
        CREATE TABLE others AS SELECT 1 AS id, 'ä' AS code;
        CREATE VIEW letters AS SELECT 'ä' AS letter, code FROM towns;
        CREATE MATERIALIZED VIEW stored AS SELECT upper('ä');
        CREATE FUNCTION fold_standard(value text) RETURNS text RETURN upper(value);
        CREATE FUNCTION get_name(details jsonb) RETURNS text LANGUAGE sql AS $$SELECT lower(details ->> 'name')$$;
        CREATE FUNCTION add_suffix(value text) RETURNS text LANGUAGE sql AS $$SELECT value || upper('ä')$$;
        CREATE FUNCTION join_folded(a text, b text, day date DEFAULT NULL, tags text[] DEFAULT NULL) RETURNS text LANGUAGE sql AS 'SELECT upper(a) || unicode.fold(b)';
        CREATE FUNCTION list_towns() RETURNS SETOF towns LANGUAGE sql AS 'SELECT * FROM unicode.towns';
        CREATE FUNCTION list_letters() RETURNS TABLE (id integer, letter text) LANGUAGE sql AS 'SELECT id, code FROM unicode.towns';""");
    List<String> statements = new ArrayList<>(List.of("TABLE stored"));
    for (String query : QUERIES.lines().toList()) {
      int index = statements.size();
      String value = "SELECT (" + query + ")::text";
      postgres.execute("CREATE VIEW view_%d AS %s".formatted(index, query));
      postgres.execute(
          "CREATE FUNCTION quoted_%d() RETURNS text LANGUAGE sql AS $$%s$$"
              .formatted(index, value));
      postgres.execute(
          "CREATE FUNCTION atomic_%d() RETURNS text BEGIN ATOMIC %s; END".formatted(index, value));
      statements.add("SELECT *, quoted_%1$d(), atomic_%1$d() FROM view_%1$d".formatted(index));
    }
    String output = importDatabase(dumpOption).getCheckedOutput();
    assertThat(output).doesNotContain("left out: CREATE VIEW", "left out: CREATE FUNCTION");
    assertSameResults(statements);
  }

  @Test
  void keepsDefaultsChecksIndexesAndPolicies() throws Exception {
    postgres.execute(
        """
        CREATE DOMAIN word AS text DEFAULT upper('ö') CHECK (VALUE ~ '^\\w+$');
        CREATE DOMAIN ascii_word AS code CHECK (VALUE ~ '^\\w+$');
        ALTER DOMAIN label ADD CHECK (VALUE = lower(VALUE)) NOT VALID;
        CREATE TABLE notes (id integer, details jsonb CHECK (details ->> 'a' !~* 'ü'), mark text DEFAULT upper('ä'), word word);
        CREATE UNIQUE INDEX ON notes (id) WHERE lower(details ->> 'a') = 'ä';
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY everything ON notes USING (true);
        CREATE POLICY secret ON notes AS RESTRICTIVE USING (details ->> 'a' NOT ILIKE 'ä');""");
    importDatabase("--format=plain").getCheckedOutput();
    assertSameResults(
        List.of(
            "INSERT INTO notes VALUES (1, '{\"a\": \"Ä\"}'), (2, '{\"a\": \"b\"}') RETURNING *",
            "INSERT INTO notes VALUES (1, '{\"a\": \"ä\"}') RETURNING id",
            "INSERT INTO notes VALUES (3, '{\"a\": \"Ü\"}') RETURNING id",
            "SELECT 'ä'::word",
            "SELECT 'ä'::ascii_word",
            "SELECT 'Ä'::label"));
    convoy.execute(
        """
        BEGIN; CREATE ROLE unicode_reader; GRANT USAGE ON SCHEMA unicode TO unicode_reader;
        GRANT SELECT ON notes TO unicode_reader; COMMIT; SET ROLE unicode_reader""");
    try {
      assertThat(convoy.queryRows("SELECT id FROM notes")).containsExactly("2");
    } finally {
      convoy.execute("RESET ROLE; DROP OWNED BY unicode_reader; DROP ROLE unicode_reader");
    }
  }

  /** transit-3 */
  @Test
  void keepsCallsWhoseArgumentsHaveC() throws Exception {
    postgres.execute(
        """
        CREATE FUNCTION is_word(value text) RETURNS boolean LANGUAGE sql AS $$SELECT value ~ '^\\w+$'$$;
        CREATE TABLE parts (code text COLLATE "C" CHECK (is_word(code)), mark text DEFAULT fold('ä' COLLATE "C"));
        ALTER TABLE towns ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON towns USING (fold(current_user) <> name);""");
    importDatabase("--format=plain").getCheckedOutput();
    assertSameResults(
        List.of(
            "INSERT INTO parts VALUES ('a') RETURNING *",
            "INSERT INTO parts VALUES ('ä') RETURNING *",
            "SELECT fold(code), fold(name) FROM towns",
            "SELECT policyname FROM pg_policies WHERE schemaname = 'unicode'"));
  }

  /** transit-2 */
  @Test
  void keepsAddedClausesOutOfResults() throws Exception {
    postgres.execute(
        """
        CREATE VIEW codes AS SELECT coalesce(code, lower('N/A')) AS a, lower(details ->> 'key') || code AS b,
          name || upper('x') AS c, lower(name) AS d, (regexp_match(size::text, '.'))[1] || code AS e FROM towns;
        CREATE FUNCTION fold_standard(value text) RETURNS text RETURN lower(value);
        CREATE FUNCTION get_prefix() RETURNS text LANGUAGE sql AS $$SELECT upper('id-')$$;""");
    importDatabase("--format=plain").getCheckedOutput();
    assertSameResults(
        List.of(
            "SELECT upper(a), upper(b), upper(c), upper(d), upper(e) FROM codes",
            "SELECT upper(fold_standard(code)), upper(fold_standard(name)), fold_standard('Ä') FROM towns",
            "SELECT upper(get_prefix() || code), upper(get_prefix() || name) FROM towns"));
  }

  @Test
  void derivesTheCollationsOfOwnStatements() throws Exception {
    postgres.execute(
        """
        CREATE VIEW labels AS SELECT lower(details ->> 'key') AS a, name || code AS b, fold('x') || code AS c FROM towns;
        CREATE VIEW letters AS SELECT 1 AS id, 'ä' AS letter;
        CREATE FUNCTION get_letter() RETURNS text LANGUAGE sql
          AS 'SELECT upper(letter) FROM (SELECT * FROM unicode.towns JOIN unicode.letters USING (id)) s';""");
    importDatabase("--format=plain").getCheckedOutput();
    for (String value : List.of("fold('ä')", "upper(a)", "upper(b)", "upper(c)", "get_letter()")) {

      String sql = "SELECT " + value + " FROM labels, towns";
      assertThat(convoy.queryValue(sql)).as(sql).isEqualTo(postgres.queryValue(sql));
    }
  }

  /** transit-7 */
  @Test
  void mapsOnlyAsciiLettersOfSqlAscii() throws Exception {
    CommandResult refusal = importText("SQL_ASCII", "text", "äb");
    assertThat(refusal.exitStatus()).as(refusal.output()).isEqualTo(1);
    assertThat(refusal.output()).contains("--utf8-text");

    TransferCommands.runCommand(cluster, "import", directory.resolve("dump.sql"), "--utf8-text")
        .getCheckedOutput();
    assertThat(convoy.queryValue("SELECT upper(label) FROM labels")).isEqualTo("äB");
  }

  /** transit-8 */
  @Test
  void truncatesNoNameThatIsLongerInUtf8() throws Exception {
    CommandResult refusal = importText("LATIN1", "name", "ä".repeat(40));
    assertThat(refusal.exitStatus()).as(refusal.output()).isEqualTo(1);
    assertThat(refusal.output()).contains("holds only 63 byte(s)");
  }

  /** Imports a table with one {@code value} from a database whose locale is C.utf8. */
  private CommandResult importText(String encoding, String type, String value) throws Exception {
    Path dump =
        Files.writeString(
            directory.resolve("dump.sql"),
            """
            CREATE DATABASE shop WITH ENCODING = '%s' LOCALE = 'C.utf8';
            CREATE SCHEMA unicode;
            CREATE TABLE unicode.labels (
                label %s
            );
            COPY unicode.labels (label) FROM stdin;
            %s
            \\.
            """
                .formatted(encoding, type, value));
    return TransferCommands.runCommand(cluster, "import", dump);
  }

  private void assertSameResults(List<String> statements) {
    assertSoftly(
        softly ->
            statements.forEach(
                sql ->
                    softly
                        .assertThat(getResult(convoy, sql))
                        .as(sql)
                        .isEqualTo(getResult(postgres, sql))));
  }

  /** Returns the rows of {@code sql}, or its SQLSTATE. */
  private static List<String> getResult(SqlClient client, String sql) {
    try {
      return client.queryRows(sql);
    } catch (SQLException failure) {
      return List.of(failure.getSQLState());
    }
  }

  private CommandResult importDatabase(String dumpOption) throws Exception {
    Path dump = directory.resolve("dump.sql");
    CommandResult.run(
            Map.of(),
            List.of(
                "pg_dump",
                "--host=127.0.0.1",
                "--port=" + ReferenceServer.getShared().getPort(),
                "--username=convoy",
                "--create",
                "--no-owner",
                "--file=" + dump,
                dumpOption,
                DATABASE))
        .getCheckedOutput();
    return TransferCommands.runCommand(cluster, "import", dump);
  }
}
