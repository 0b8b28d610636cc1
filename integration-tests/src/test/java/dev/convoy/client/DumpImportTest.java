package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import of a dump keeps its meaning, or says what it has left out. */
class DumpImportTest {
  private static final String PARTITIONED_TABLE =
      formatTable("public.dumped", "id integer", "day date")
          + formatTable("public.dumped_1", "id integer NOT NULL", "day date")
          + formatTable("public.dumped_2", "id integer", "day date")
          + """
          ALTER TABLE ONLY public.dumped ATTACH PARTITION public.dumped_1 FOR VALUES FROM (0) TO (10);
          ALTER TABLE ONLY public.dumped ATTACH PARTITION public.dumped_2 FOR VALUES FROM (10) TO (20);
          """;

  private final TestCluster cluster = TestCluster.getShared();
  private SqlClient client;
  @TempDir Path directory;

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(cluster.connect(2));
  }

  @AfterEach
  void dropTables() throws SQLException {
    client.execute(
        "DROP TABLE IF EXISTS dumped, dumped_lane, dumped_delay CASCADE; DROP SCHEMA IF EXISTS archive CASCADE");
    client.close();
  }

  @Test
  void changesTheSchemaOfRelationsAndOfNothingElse() throws Exception {
    importDump(
            formatTable("dumped.dumped_lane", "id integer")
                + formatTable("public.dumped", "id integer", "dumped_lane integer")
                + formatTable("public.dumped_delay", "dumped_lane integer")
                + """
                CREATE VIEW public.dumped_punctual AS
                 SELECT dumped.id, '🚚'::text AS icon FROM public.dumped
                  WHERE (NOT (EXISTS ( SELECT 1 FROM public.dumped_delay WHERE (dumped_delay.dumped_lane = dumped.dumped_lane))));
                CREATE VIEW public.dumped_shadow AS
                 WITH dumped_lane AS (SELECT 7 AS id) SELECT count(*) FROM dumped.dumped_lane;
                INSERT INTO public.dumped VALUES (1, 10), (2, 20);
                INSERT INTO public.dumped_delay VALUES (10);
                """)
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE dumped_punctual")).containsExactly("2|🚚");
    assertThat(client.queryRows("TABLE dumped_shadow")).containsExactly("0");
  }

  @Test
  void leavesOutAViewThatWouldReadOtherValues() throws Exception {
    String output =
        importDump(
                formatTable("archive.dumped", "id integer", "price public.amount")
                    + """
                    CREATE VIEW public.dumped_maximum AS SELECT max(dumped.price) AS max FROM archive.dumped;
                    CREATE VIEW public.dumped_other AS SELECT dumped.id FROM public.dumped;
                    CREATE VIEW public.dumped_ids AS SELECT dumped.id FROM archive.dumped;
                    """)
            .getCheckedOutput();
    assertThat(output)
        .contains("left out: CREATE VIEW dumped_maximum", "left out: CREATE VIEW dumped_other");
    assertThat(client.queryRows("TABLE dumped_ids")).isEmpty();
  }

  @Test
  void leavesOutAViewThatDependsOnPartitionsOrACollation() throws Exception {
    String output =
        importDump(
                PARTITIONED_TABLE
                    + formatTable("public.dumped_lane", "name text COLLATE pg_catalog.\"en-x-icu\"")
                    + """
                    CREATE VIEW public.dumped_parent AS SELECT dumped.id FROM ONLY public.dumped;
                    CREATE VIEW public.dumped_first AS SELECT min(dumped_lane.name) AS min FROM public.dumped_lane;
                    CREATE VIEW public.dumped_count AS SELECT count(*) AS count FROM public.dumped, ONLY public.dumped_lane;
                    """)
            .getCheckedOutput();
    assertThat(output)
        .contains("left out: CREATE VIEW dumped_parent", "left out: CREATE VIEW dumped_first");
    assertThat(client.queryRows("TABLE dumped_count")).containsExactly("0");
  }

  @Test
  void replacesNoObjectOfTheDumpByABuiltInOne() throws Exception {
    String output =
        importDump(
                formatTable("public.dumped", "id integer", "created oracle.date")
                    + """
                    CREATE VIEW public.dumped_function AS SELECT public.abs(dumped.id) AS n FROM public.dumped;
                    CREATE VIEW public.dumped_operator AS SELECT (dumped.id OPERATOR(oracle./) 2) AS n FROM public.dumped;
                    INSERT INTO public.dumped VALUES (1, '2026-01-01 12:30:00');
                    """)
            .getCheckedOutput();
    assertThat(output)
        .contains(
            "the type oracle.date",
            "left out: CREATE VIEW dumped_function",
            "left out: CREATE VIEW dumped_operator");
    assertThat(client.queryRows("TABLE dumped")).containsExactly("1|2026-01-01 12:30:00");
  }

  @Test
  void readsAPrimaryKeyWithParenthesesInAColumnName() throws Exception {
    importDump(
            formatTable("public.dumped", "weight integer", "kg integer", "\"weight (kg)\" integer")
                + """
                INSERT INTO public.dumped VALUES (0, 0, 1), (0, 0, 2) ON CONFLICT DO NOTHING;
                ALTER TABLE ONLY public.dumped ADD CONSTRAINT dumped_pkey PRIMARY KEY ("weight (kg)") INCLUDE (kg);
                """)
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE dumped")).containsExactlyInAnyOrder("0|0|1", "0|0|2");
    client.assertFails("23505", "INSERT INTO dumped VALUES (1, 1, 1)");
  }

  @Test
  void takesNoTimeoutForAnUnsupportedDefault() throws Exception {
    client.execute(
        "CREATE USER dumped_loader; GRANT CREATE ON SCHEMA public TO dumped_loader; ALTER ROLE dumped_loader SET statement_timeout = '2s'");
    try {
      Path file =
          Files.writeString(
              directory.resolve("dump.sql"),
              formatTable(
                  "public.dumped",
                  "id bigint DEFAULT (SELECT count(*) FROM generate_series(1, 1000000000000) n WHERE n % 7 = 8)"));
      CommandResult result =
          TransferCommands.runCommand(cluster, "import", file, "--user=dumped_loader");
      assertThat(result.output()).contains("statement timeout").doesNotContain("left out");
      client.assertFails("42P01", "TABLE dumped");
    } finally {
      client.execute("DROP OWNED BY dumped_loader; DROP ROLE dumped_loader");
    }
  }

  @Test
  void loadsADumpThatStartsWithAnInsert() throws Exception {
    client.execute("CREATE TABLE dumped (note text)");
    importDump(
            """
            -- PostgreSQL database dump
            INSERT INTO public.dumped VALUES ('x');
            -- PostgreSQL database dump complete
            """)
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE dumped")).containsExactly("x");
  }

  static Stream<Arguments> listUnclearDumps() {
    String rows = "COPY public.dumped (note) FROM stdin;\nx\n\\.\n";
    return Stream.of(
        Arguments.of(rows.replace("public", "absent"), "\"absent.dumped\" does not exist"),
        Arguments.of("\\connect a\n" + rows + "\\connect b\n" + rows, "of database b both have"),
        Arguments.of(
            "SET search_path = a, pg_catalog;\nINSERT INTO dumped VALUES ('x');\nSET search_path = b, pg_catalog;\nINSERT INTO dumped VALUES ('x');\n",
            ".dumped\" does not exist"),
        Arguments.of(
            "SET standard_conforming_strings = off;\nINSERT INTO public.dumped VALUES ('a\\\\b');\n",
            "standard_conforming_strings"),
        Arguments.of(
            "SET client_encoding = 'LATIN1';\n" + rows.replace("x", "ü"), "--encoding=UTF8"),
        Arguments.of("SET datestyle = 'DMY';\n" + rows, "SET datestyle"),
        Arguments.of("--\n-- PostgreSQL database dump\n--\n" + rows, "truncated"));
  }

  @ParameterizedTest
  @MethodSource("listUnclearDumps")
  void refusesADumpThatItWouldMisread(String dump, String expectedMessage) throws Exception {
    client.execute("CREATE TABLE dumped (note text)");
    assertNothingLoaded(importDump(dump), expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY public.dumped (price, note, day) FROM stdin;\n\\N\t0.04\t\\N\n%s\t\\N\t2026-01-01\n\\.\n",
        "INSERT INTO public.dumped VALUES ('it''s (0.04), ', NULL, NULL), (NULL, '2026-01-01', %s);\n"
      })
  void roundsNoValueIntoAnExistingTable(String dumpPattern) throws Exception {
    client.execute("CREATE TABLE dumped (note text, day date, price numeric(9, 1))");
    assertNothingLoaded(
        importDump(dumpPattern.formatted("-0.04")), "column price, value \"-0.04\"");
    assertThat(importDump(dumpPattern.formatted("-0.40")).getCheckedOutput())
        .contains("2 rows loaded");
  }

  @Test
  void loadsAColumnWhoseNameHasAKeyword() throws Exception {
    importDump(
            formatTable("public.dumped", "\"VALUES x)\" integer")
                + "INSERT INTO public.dumped (\"VALUES x)\") VALUES (7);\n")
        .getCheckedOutput();
    assertThat(client.queryRows("TABLE dumped")).containsExactly("7");
  }

  @Test
  void loadsAllPartitionsOrNone() throws Exception {
    assertNothingLoaded(
        importDump(
            PARTITIONED_TABLE
                + "COPY public.dumped_1 (id, day) FROM stdin;\n1\t2026-05-05\n\\.\n"
                + "COPY public.dumped_2 (id, day) FROM stdin;\n11\t2026-02-30\n\\.\n"),
        "dumped: not loaded");
  }

  @Test
  void loadsAllInsertsOfATableOrNone() throws Exception {
    String insert = "INSERT INTO public.dumped VALUES (1, '" + "x".repeat(1000) + "');\n";
    assertNothingLoaded(
        importDump(
            formatTable("public.dumped", "id integer", "note text")
                + insert.repeat(1200)
                + "INSERT INTO public.dumped VALUES ('none', NULL);\n"),
        "dumped: not loaded");
  }

  @Test
  void reportsWhatOnlyAPartitionHas() throws Exception {
    String output =
        importDump(
                PARTITIONED_TABLE
                    + """
                    ALTER TABLE public.dumped OWNER TO postgres;
                    INSERT INTO public.dumped_1 VALUES (1, NULL);
                    INSERT INTO public.dumped_1 VALUES (2, NULL);
                    INSERT INTO public.dumped_2 VALUES (11, NULL);
                    ALTER TABLE ONLY public.dumped_1
                        ADD CONSTRAINT dumped_1_pkey PRIMARY KEY (id);
                    """)
            .getCheckedOutput(3);
    assertThat(output)
        .contains(
            "left out: dumped: the primary key [id] of its partition dumped_1",
            "left out: dumped.id: NOT NULL in its partition dumped_1",
            "left out: the owners",
            "dumped: 3 rows loaded");
  }

  @Test
  void storesCatalogTypesAsText() throws Exception {
    String output =
        importDump(
                formatTable(
                        "public.dumped",
                        "kind \"char\" DEFAULT 'r'::\"char\"",
                        "source regclass DEFAULT 'pg_class'::regclass",
                        "types regtype[]")
                    + "INSERT INTO public.dumped VALUES ('v', 'public.lanes', '{integer}');\n")
            .getCheckedOutput();
    assertThat(output)
        .contains("the type regclass", "the type regtype[]")
        .doesNotContain("the type \"char\"");
    client.execute("INSERT INTO dumped (types) VALUES ('{}')");
    assertThat(client.queryRows("TABLE dumped"))
        .containsExactlyInAnyOrder("v|public.lanes|{integer}", "r|pg_class|{}");
  }

  @Test
  void storesTheSameTextFromInsertAndCopy() throws Exception {
    importDump(
            formatTable(
                    "public.dumped",
                    "flag public.flag",
                    "ratio public.ratio",
                    "note text",
                    "is_late boolean",
                    "weight double precision")
                + """
        INSERT INTO public.dumped VALUES (true, 1e+30, '(true, 1)', false, -0);
        INSERT INTO public.dumped VALUES (false, 1.5e-07, 'it''s', true, 2.5);
        COPY public.dumped (flag, ratio, note, is_late, weight) FROM stdin;
        t\t1e+30\t(true, 1)\tf\t-0
        f\t1.5e-07\tit's\tt\t2.5
        \\.
        """)
        .getCheckedOutput();
    assertThat(
            client.queryRows(
                "SELECT count(*) FROM dumped GROUP BY flag, ratio, note, is_late, weight::text"))
        .containsExactly("2", "2");
  }

  @Test
  void readsTheColumnsOfATypedTableFromItsType() throws Exception {
    importDump(
            """
        CREATE TYPE public.stop AS (
        \tid integer,
        \t"name, short" text COLLATE pg_catalog."C",
        \tprice numeric(9,2)
        );
        CREATE TABLE public.dumped_lane OF public.stop;
        CREATE TABLE public.dumped OF public.stop (
            id NOT NULL,
            price DEFAULT 1.5
        );
        INSERT INTO public.dumped_lane VALUES (NULL, 'a', 2.25);
        INSERT INTO public.dumped (id, "name, short") VALUES (1, 'b');
        """)
        .getCheckedOutput();
    assertThat(client.queryRows("SELECT price * 2 FROM dumped_lane")).containsExactly("4.50");
    assertThat(client.queryRows("TABLE dumped")).containsExactly("1|b|1.50");
    assertThat(
            client.queryRows(
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'dumped' AND is_nullable = 'NO'"))
        .containsExactly("id");
  }

  private void assertNothingLoaded(CommandResult result, String expectedMessage)
      throws SQLException {
    assertThat(client.queryValue("SELECT count(*) FROM dumped")).isEqualTo("0");
    assertThat(result.output()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  private static String formatTable(String name, String... columns) {
    return "CREATE TABLE " + name + " (\n    " + String.join(",\n    ", columns) + "\n);\n";
  }

  @Test
  void reportsASettingThatChangesStoredValues() throws IOException {
    CommandResult result =
        importDump(
            """
            ALTER DATABASE shop SET "TimeZone" TO 'Asia/Tokyo';
            ALTER DATABASE shop SET work_mem TO '1GB';
            ALTER ROLE clerk IN DATABASE shop SET "DateStyle" TO 'ISO, DMY';
            CREATE TABLE public.dumped (
                id integer
            );
            """);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output())
        .containsSubsequence("work_mem", "All rows are loaded.", "TimeZone", "DateStyle");
  }

  private CommandResult importDump(String dump) throws IOException {
    return TransferCommands.runCommand(
        cluster,
        "import",
        "--jobs=1",
        "--text=*",
        Files.writeString(directory.resolve("dump.sql"), dump));
  }
}
