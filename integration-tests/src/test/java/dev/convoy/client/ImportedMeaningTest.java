package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the import of a dump leaves out does not change the meaning of what it keeps. */
final class ImportedMeaningTest {
  private static final String UNICODE_DATABASE = "CREATE DATABASE shop WITH LOCALE = 'C.UTF-8';\n";
  private static final String TABLE =
      """
      CREATE TABLE kept.bills (
          id integer NOT NULL,
          note text
      );
      INSERT INTO kept.bills VALUES (1, 'ä');
      """;

  private static TestCluster cluster;
  private SqlClient client;
  @TempDir Path directory;

  /** An import can change the default collation, so the cluster is not shared. */
  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(cluster.connect(1));
  }

  @AfterEach
  void dropSchema() throws SQLException {
    client.execute("DROP SCHEMA IF EXISTS kept CASCADE");
    client.close();
  }

  @Test
  void keepsADefaultThatReadsASetting() throws Exception {
    importDump(
            """
            CREATE DOMAIN kept.tenant AS integer DEFAULT 0;
            CREATE TABLE kept.bills (
                tenant kept.tenant DEFAULT (current_setting('app.tenant'::text))::integer NOT NULL
            );
            """)
        .getCheckedOutput();
    client.execute("SET app.tenant = 7");
    assertThat(client.queryValue("INSERT INTO kept.bills DEFAULT VALUES RETURNING *"))
        .isEqualTo("7");
  }

  @Test
  void keepsADefaultWhoseFunctionNeedsALaterObject() throws Exception {
    importDump(
            """
            CREATE FUNCTION kept.get_number() RETURNS text LANGUAGE sql AS $$SELECT 'INV-' || nextval('kept.numbers')$$;
            CREATE FUNCTION kept.get_code() RETURNS bigint LANGUAGE sql RETURN nextval('kept.codes'::regclass);
            CREATE SEQUENCE kept.numbers;
            CREATE SEQUENCE kept.codes;
            CREATE TABLE kept.bills (
                number text DEFAULT kept.get_number() NOT NULL,
                code bigint DEFAULT kept.get_code()
            );
            SELECT pg_catalog.setval('kept.numbers', 7, true);
            """)
        .getCheckedOutput();
    assertThat(client.queryRows("INSERT INTO kept.bills DEFAULT VALUES RETURNING *"))
        .containsExactly("INV-8|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void keepsTheLineBreaksOfLiterals(String lineBreak) throws Exception {
    importDump(
            """
            CREATE TABLE kept.bills (
                note text DEFAULT 'a
            b'::text
            );
            INSERT INTO kept.bills VALUES ('c\r
            d');
            """
                .replace("\n", lineBreak))
        .getCheckedOutput();
    client.execute("INSERT INTO kept.bills DEFAULT VALUES");
    assertThat(client.queryRows("TABLE kept.bills ORDER BY 1")).containsExactly("a\nb", "c\r\nd");
  }

  @Test
  void refusesACompressedDump() throws Exception {
    Path file = Files.createFile(directory.resolve("dump.sql.gz"));
    assertThat(runCommand(cluster, "import", file).output()).contains("decompress it");
  }

  @Test
  void bindsNoCallToAnotherOverload() throws Exception {
    CommandResult result =
        importDump(
            """
            CREATE DOMAIN kept.fee AS integer DEFAULT 0;
            CREATE FUNCTION kept.add_fee(n integer) RETURNS integer LANGUAGE sql AS 'SELECT n + kept.get_fee(n)';
            CREATE FUNCTION kept.get_fee(n integer) RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
            CREATE FUNCTION kept.get_fee(n numeric) RETURNS integer LANGUAGE sql AS 'SELECT 2';
            CREATE TABLE kept.bills (
                fee kept.fee DEFAULT kept.get_fee(1) NOT NULL,
                CONSTRAINT has_fee CHECK ((kept.get_fee(1) = 1))
            );
            CREATE VIEW kept.fees AS SELECT kept.get_fee(1) AS fee;
            CREATE VIEW kept.totals AS SELECT kept.add_fee(1) AS total;
            """);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(listImportedNames("true"))
        .containsExactlyInAnyOrder("fee", "get_fee(numeric)", "bills");
  }

  @Test
  void keepsAFunctionThatReturnsTheRowsOfATable() throws Exception {
    importDump(
            TABLE
                + """
                CREATE FUNCTION kept.list_bills() RETURNS SETOF kept.bills LANGUAGE sql AS 'TABLE kept.bills';
                CREATE VIEW kept.ids AS SELECT bill.id FROM kept.list_bills() bill(id, note);
                """)
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE kept.ids")).containsExactly("1");
  }

  @Test
  void leavesOutAViewWhoseOwnerThePoliciesBind() throws Exception {
    importDump(
            TABLE
                + """
                ALTER TABLE kept.bills OWNER TO billing;
                CREATE FUNCTION kept.count_bills() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM kept.bills$$;
                CREATE VIEW kept.all_ids AS SELECT bills.id FROM kept.bills;
                ALTER TABLE kept.all_ids OWNER TO billing;
                CREATE VIEW kept.visible_ids AS SELECT bills.id FROM kept.bills;
                ALTER VIEW kept.visible_ids OWNER TO portal;
                CREATE MATERIALIZED VIEW kept.visible_count AS SELECT kept.count_bills() AS n WITH NO DATA;
                ALTER MATERIALIZED VIEW kept.visible_count OWNER TO portal;
                ALTER TABLE kept.bills ENABLE ROW LEVEL SECURITY;
                """)
        .getCheckedOutput();
    assertThat(listImportedNames("kind LIKE '%view'")).containsExactly("all_ids");
  }

  @Test
  void onlyAdvancesAnExistingSequence() throws Exception {
    client.execute(
        "CREATE SCHEMA kept; CREATE TABLE kept.bills (id serial); SELECT setval('kept.bills_id_seq', 20)");
    String dump =
        "INSERT INTO kept.bills VALUES (1);\nSELECT pg_catalog.setval('kept.%s', %s, true);\n";
    importDump(dump.formatted("bills_id_seq", 10)).getCheckedOutput();
    assertThat(client.queryValue("SELECT nextval('kept.bills_id_seq')")).isEqualTo("21");
    importDump(dump.formatted("bills_id_seq", 30)).getCheckedOutput();
    assertThat(client.queryValue("SELECT nextval('kept.bills_id_seq')")).isEqualTo("31");
    assertThat(importDump(dump.formatted("renamed_id_seq", 40)).exitStatus()).isEqualTo(3);
  }

  @Test
  void keepsNoPolicyOrFunctionThatReadsOnlyAParent() throws Exception {
    CommandResult result =
        importDump(
            TABLE
                + """
        CREATE FUNCTION kept.count_rules() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM ONLY kept.rules$$;
        CREATE TABLE kept.rules (
            id integer
        )
        PARTITION BY RANGE (id);
        CREATE TABLE kept.early_rules (
            id integer
        );
        ALTER TABLE ONLY kept.rules ATTACH PARTITION kept.early_rules DEFAULT;
        CREATE POLICY listed ON kept.bills USING ((id IN ( SELECT rules.id FROM ONLY kept.rules)));
        ALTER TABLE kept.bills ENABLE ROW LEVEL SECURITY;
        """);
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(listImportedNames("kind IN ('function', 'policy')")).isEmpty();
  }

  @Test
  void readsTheOwnersOfViewsFromTheSessionAuthorization() throws Exception {
    String output =
        importDump(
                "SET SESSION AUTHORIZATION 'o''neil';\n"
                    + TABLE
                    + """
        CREATE VIEW kept.own_bills AS SELECT id FROM kept.bills;
        SET SESSION AUTHORIZATION 'portal';
        CREATE VIEW kept.portal_bills AS SELECT id FROM kept.bills;
        SET SESSION AUTHORIZATION 'o''neil';
        ALTER TABLE kept.bills ENABLE ROW LEVEL SECURITY;
        """)
            .getCheckedOutput();
    assertThat(output).contains("the owners of all objects", "bypass the row security");
    assertThat(listImportedNames("kind = 'view'")).containsExactly("own_bills");
  }

  @Test
  void keepsTheBuiltInCallsAndOmitsTheUsersOfACast() throws Exception {
    CommandResult result =
        importDump(
            """
        SELECT pg_catalog.set_config('search_path', '', false);
        CREATE TYPE kept.priority AS ENUM ('lo');
        CREATE FUNCTION kept.describe(kept.priority) RETURNS text LANGUAGE sql AS $$SELECT 'Low'$$;
        CREATE CAST (kept.priority AS text) WITH FUNCTION kept.describe(kept.priority);
        CREATE FUNCTION public.cardinality(integer[]) RETURNS integer LANGUAGE sql AS 'SELECT 9';
        CREATE FUNCTION kept.get_size() RETURNS integer LANGUAGE sql AS 'SELECT cardinality(ARRAY[1])';
        CREATE TABLE kept.bills (
            priority kept.priority
        );
        CREATE VIEW kept.labels AS SELECT (bills.priority)::text AS label FROM kept.bills;
        CREATE VIEW kept.sizes AS SELECT cardinality(ARRAY[1]) AS size, kept.get_size() AS other_size, 'a'::text AS label;
        """);
    try {
      assertThat(client.queryRows("TABLE kept.sizes")).containsExactly("1|9|a");
      client.assertFails("0A000", "TABLE kept.labels");
      assertThat(result.exitStatus()).isEqualTo(3);
    } finally {
      client.execute("DROP FUNCTION public.cardinality CASCADE");
    }
  }

  @Test
  void refusesALinguisticDefaultCollation() throws Exception {
    String dump = "CREATE DATABASE shop WITH ENCODING = 'UTF8' LOCALE = 'de_DE.UTF-8';\n" + TABLE;
    CommandResult refusal = importDump(dump);
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("de_DE.UTF-8", "--byte-order-text");
    importDump(dump, "--byte-order-text").getCheckedOutput();
  }

  @Test
  void refusesAnEncodingWithAnotherByteOrder() throws Exception {
    String dump = "CREATE DATABASE shop WITH ENCODING = 'WIN1252' LOCALE = 'C';\n" + TABLE;
    CommandResult refusal = importDump(dump);
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("WIN1252", "--byte-order-text");
    importDump(dump, "--byte-order-text").getCheckedOutput();
  }

  @Test
  void readsNoRelationThatAnOmittedOneHides() throws Exception {
    try {
      String output =
          importDump(
                  """
                  CREATE FUNCTION kept.get_rate() RETURNS integer LANGUAGE sql SET search_path TO 'kept', 'hidden' AS 'SELECT max(rates.rate) FROM rates';
                  CREATE FUNCTION kept.get_any_rate() RETURNS integer LANGUAGE sql AS 'SELECT max(rate) FROM rates';
                  CREATE FUNCTION kept.count_items() RETURNS bigint LANGUAGE sql SET search_path TO 'kept', 'hidden' AS $$SELECT count(*) FROM items_1$$;
                  CREATE FUNCTION kept.get_fee() RETURNS integer LANGUAGE sql SET search_path TO 'kept', 'hidden'
                      AS $$WITH rates AS (SELECT 1 AS rate) SELECT fee + rate FROM fees, rates$$;
                  CREATE TABLE hidden.rates (
                      rate integer
                  );
                  CREATE TABLE hidden.items_1 (
                      kind integer
                  );
                  CREATE TABLE kept.items (
                      kind integer
                  )
                  PARTITION BY LIST (kind);
                  CREATE TABLE kept.items_1 (
                      kind integer
                  );
                  ALTER TABLE ONLY kept.items ATTACH PARTITION kept.items_1 FOR VALUES IN (1);
                  CREATE VIEW kept.current_rate AS SELECT kept.get_rate() AS rate;
                  CREATE VIEW kept.current_fee AS SELECT kept.get_fee() AS fee;
                  CREATE VIEW kept.rates WITH (security_invoker='true') AS SELECT rate FROM hidden.rates WHERE rate = 1;
                  CREATE VIEW hidden.fees AS SELECT 10 AS fee;
                  CREATE VIEW kept.fees AS SELECT 20 AS fee;
                  INSERT INTO hidden.rates VALUES (2);
                  """)
              .getCheckedOutput();
      assertThat(output).contains("left out: CREATE VIEW kept.current_rate");
      client.assertFails("0A000", "SELECT kept.get_rate()");
      client.assertFails("0A000", "SELECT kept.count_items()");
      assertThat(client.queryValue("TABLE kept.current_fee")).isEqualTo("21");
      client.execute("SET search_path = kept, hidden");
      assertThat(client.assertFails("0A000", "SELECT get_any_rate()"))
          .contains("left out the view kept.rates");
      client.assertFails("0A000", "SELECT 1 FROM rates WHERE false");
      client.execute("DROP VIEW rates; CREATE VIEW rates AS SELECT 1 AS rate");
      assertThat(client.queryValue("SELECT get_any_rate()")).isEqualTo("1");
    } finally {
      client.execute("DROP SCHEMA IF EXISTS hidden CASCADE");
    }
  }

  @Test
  void keepsTheDefaultCollationOfUnicode() throws Exception {
    importDump(
            UNICODE_DATABASE
                + """
                CREATE DOMAIN kept.label AS text;
                CREATE DOMAIN kept.code AS text COLLATE pg_catalog."C";
                CREATE DOMAIN kept.port AS kept.code;
                CREATE FUNCTION kept.fold(value text) RETURNS text LANGUAGE sql RETURN upper(value);
                CREATE TABLE kept.towns (
                    details jsonb,
                    title character varying(9),
                    aliases text[],
                    label kept.label,
                    code kept.code,
                    port kept.port,
                    plain text COLLATE pg_catalog."C"
                );
                INSERT INTO kept.towns VALUES ('["ä"]', 'ä', '{ä}', 'ä', 'ä', 'ä', 'ä');
                CREATE VIEW kept.paths AS
                 WITH RECURSIVE tree(depth, path, folded) AS (
                   SELECT 0, 'ö'::text, NULL::text
                   UNION ALL
                   SELECT tree.depth + 1, tree.path || towns.title::text, upper(tree.path) FROM tree, kept.towns WHERE tree.depth < 2)
                 SELECT tree.depth, tree.folded FROM tree;
                """)
        .getCheckedOutput();
    assertThat(
            client.queryValue(
                "SELECT concat(upper(title), upper(aliases[1]), upper(label), kept.fold(title), upper(code), upper(port), upper(plain)) FROM kept.towns"))
        .isEqualTo("ÄÄÄÄäää");
    assertThat(client.queryRows("SELECT folded FROM kept.paths WHERE depth > 0 ORDER BY depth"))
        .containsExactly("Ö", "ÖÄ");
    assertThat(client.queryValue("SELECT upper(details ->> 0) FROM kept.towns")).isEqualTo("Ä");
    assertThat(client.queryValue("SELECT upper(title) = upper('ä') FROM kept.towns"))
        .isEqualTo("t");
  }

  @Test
  void comparesAllTextAlikeInByteOrder() throws Exception {
    importDump(UNICODE_DATABASE + TABLE, "--byte-order-text").getCheckedOutput();
    assertThat(client.queryValue("SELECT upper(note) = upper('ä') FROM kept.bills")).isEqualTo("t");
  }

  @Test
  void keepsWhatOnlySharesTheNameOfAnOmittedFunction() throws Exception {
    importDump(
            TABLE
                + """
                CREATE FUNCTION public.round(double precision, integer) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
                CREATE FUNCTION kept.bills() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
                CREATE FUNCTION kept.add_tax(net numeric) RETURNS numeric LANGUAGE sql AS 'SELECT round(net * 1.5, 1)';
                CREATE FUNCTION kept.round_real(net real) RETURNS numeric LANGUAGE sql AS 'SELECT round(net, 1)';
                CREATE FUNCTION public.abs(text) RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
                CREATE FUNCTION kept.get_size() RETURNS numeric LANGUAGE sql AS $$SELECT abs('-1')::numeric$$;
                ALTER TABLE ONLY kept.bills ADD CONSTRAINT bills_pkey PRIMARY KEY (id);
                ALTER TABLE ONLY kept.bills ADD CONSTRAINT same_bill FOREIGN KEY (id) REFERENCES kept.bills(id);
                """)
        .getCheckedOutput();
    assertThat(listImportedNames("kind IN ('function', 'check')"))
        .containsExactlyInAnyOrder("add_tax(numeric)", "bills");
    assertThat(client.queryValue("SELECT kept.add_tax(1)")).isEqualTo("1.5");
    client.assertFails("0A000", "SELECT round(1.5::float8, 1)");
    client.execute("DROP FUNCTION public.round, public.abs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) = 1 FROM kept.users WHERE email = 'a@example.com'",
        "SELECT total > 0 FROM kept.users",
        "SELECT row_to_json(u)::text > '' FROM kept.users u",
        "SELECT users::text > '' FROM kept.users",
        "SELECT count(*) = 1 FROM (SELECT DISTINCT * FROM kept.users) d",
        "SELECT b = 'a@example.com' FROM kept.users u (a, b)"
      })
  void omitsTheCallersOfAFunctionThatUsesAChangedColumn(String body) throws Exception {
    CommandResult result =
        importDump(
            """
            CREATE FUNCTION kept.is_allowed(total integer) RETURNS boolean LANGUAGE sql AS 'SELECT NOT kept.is_blocked(1)';
            CREATE FUNCTION kept.is_blocked(integer) RETURNS boolean LANGUAGE sql AS $$%s$$;
            CREATE FUNCTION kept.count_users() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) * 2 FROM kept.users u WHERE u.id > 0';
            CREATE TABLE kept.users (
                id integer,
                email public.citext,
                total integer GENERATED ALWAYS AS ((id * 2)) STORED
            );
            CREATE TABLE kept.bills (
                is_open boolean DEFAULT kept.is_allowed(1)
            );
            CREATE VIEW kept.permissions AS SELECT kept.is_allowed(1) AS is_allowed;
            CREATE VIEW kept.user_count AS SELECT kept.count_users() AS n;
            INSERT INTO kept.users (id, email) VALUES (1, 'A@example.com');
            ALTER TABLE kept.bills ENABLE ROW LEVEL SECURITY;
            CREATE POLICY allowed ON kept.bills USING (kept.is_allowed(1));
            """
                .formatted(body),
            "--text=email",
            "--omit-generated-columns");
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("hides all of its rows", "kept.bills.is_open: DEFAULT");
    assertThat(listImportedNames("kind IN ('function', 'view')"))
        .containsExactlyInAnyOrder("count_users()", "user_count");
    assertThat(client.queryValue("SELECT count(*) FROM pg_policies WHERE schemaname = 'kept'"))
        .isEqualTo("0");
    assertThat(client.queryValue("TABLE kept.user_count")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"/, a / b", "=, (a IN (b))::integer"})
  void omitsAFunctionThatMayUseAnOmittedOperator(String symbol, String body) throws Exception {
    CommandResult result =
        importDump(
            TABLE
                + """
                CREATE FUNCTION kept.combine(a numeric, b integer) RETURNS numeric LANGUAGE sql AS 'SELECT %s';
                CREATE FUNCTION kept.add(a numeric, b integer) RETURNS numeric LANGUAGE sql AS 'SELECT a + b';
                CREATE OPERATOR public.%s (
                    FUNCTION = kept.add,
                    LEFTARG = numeric,
                    RIGHTARG = integer
                );
                CREATE VIEW kept.combined AS SELECT kept.combine(10, 3) AS n;
                CREATE VIEW kept.built_in AS SELECT (10 / 2) = 5 AS is_equal;
                """
                    .formatted(body, symbol));
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(listImportedNames("true"))
        .containsExactlyInAnyOrder("bills", "add(numeric,int4)", "built_in");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM kept.teams team JOIN kept.users u ON u.team = team.id",
        "WITH members AS (SELECT team::bigint FROM kept.users) SELECT * FROM members",
        "SELECT t.settings FROM kept.teams t JOIN kept.users u ON u.team = t.id",
        "SELECT settings /* for all users */ FROM kept.teams"
      })
  void keepsAFunctionThatUsesNoChangedColumn(String body) throws Exception {
    importDump(
            """
            CREATE FUNCTION kept.get_one() RETURNS bigint LANGUAGE sql AS $$%s$$;
            CREATE TABLE kept.users (
                team integer,
                settings xml
            );
            CREATE TABLE kept.teams (
                id integer,
                settings bigint
            );
            INSERT INTO kept.users VALUES (1, '<a/>');
            INSERT INTO kept.teams VALUES (1, 1);
            """
                .formatted(body))
        .getCheckedOutput();
    assertThat(client.queryValue("SELECT kept.get_one()")).isEqualTo("1");
  }

  @Test
  void omitsOnlyTheFunctionsThatReachTheTypeOfAnOperator() throws Exception {
    importDump(
        """
        CREATE TYPE kept.status AS ENUM ('open');
        CREATE FUNCTION kept.is_public(team integer) RETURNS boolean LANGUAGE sql AS 'SELECT team = 1';
        CREATE FUNCTION kept.count_open() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM kept.bills WHERE state = 'open'$$;
        CREATE OPERATOR public.= (
            FUNCTION = kept.has_label,
            LEFTARG = kept.status,
            RIGHTARG = text
        );
        CREATE TABLE kept.bills (
            state kept.status
        );
        """);
    assertThat(client.queryValue("SELECT kept.is_public(1)")).isEqualTo("t");
    client.assertFails("0A000", "SELECT kept.count_open()");
  }

  @Test
  void givesNoCallOfAnOmittedFunctionToAnOverload() throws Exception {
    importDump(
            """
            CREATE FUNCTION kept.get_fee(integer) RETURNS numeric LANGUAGE sql AS 'SELECT count(settings) FROM kept.users';
            CREATE FUNCTION kept.get_fee(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 2';
            CREATE FUNCTION kept.get_tax(integer) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
            CREATE FUNCTION kept.get_tax(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 2';
            CREATE FUNCTION kept.get_host(integer) RETURNS inet LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE FUNCTION kept.get_host(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 2';
            CREATE FUNCTION kept.get_sum(VARIADIC integer[]) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
            CREATE FUNCTION kept.get_sum(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 2';
            CREATE FUNCTION public.get_total(VARIADIC integer[]) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
            CREATE FUNCTION kept.get_total(integer) RETURNS numeric LANGUAGE sql AS 'SELECT 2';
            CREATE FUNCTION kept.get_median(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT 2';
            CREATE AGGREGATE kept.get_median(integer) (
                SFUNC = int4pl,
                STYPE = integer
            );
            CREATE TABLE kept.users (
                settings xml
            );
            """)
        .getCheckedOutput();
    for (String name :
        List.of("get_fee", "get_tax", "get_host", "get_sum", "get_total", "get_median")) {
      assertThat(client.assertFails("0A000", "SELECT kept." + name + "(1)"))
          .contains("left out the function kept." + name);
    }
    assertThat(client.queryRows("SELECT kept.get_fee(1.5), kept.get_tax(1.5)"))
        .containsExactly("2|2");
    client.execute("CREATE OR REPLACE FUNCTION kept.get_tax(integer) RETURNS numeric RETURN 1");
    assertThat(client.queryValue("SELECT kept.get_tax(1)")).isEqualTo("1");
  }

  /** Returns the definitions in the schema kept that satisfy {@code condition} and are no stubs. */
  private List<String> listImportedNames(String condition) throws SQLException {
    return client.queryRows(
        "SELECT name FROM convoy.definitions WHERE schema_name = 'kept' AND definition NOT LIKE '%convoy_stub(%' AND "
            + condition);
  }

  private CommandResult importDump(String dump, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("dump.sql"), dump);
    Stream<Object> command =
        dump.contains("CREATE DATABASE ")
            ? Stream.of("import", file)
            : Stream.of("import", file, "--source-locale=C");
    return runCommand(cluster, Stream.concat(command, Stream.of(options)).toArray());
  }
}
