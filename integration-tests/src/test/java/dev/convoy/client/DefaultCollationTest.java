package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How the default collation of a cluster is set, and how imports and restores treat it. */
final class DefaultCollationTest {
  private static final String SET_UNICODE = "ALTER DATABASE convoy SET lc_ctype = 'C.utf8'";
  private static final String EN_US =
      "CREATE DATABASE shop WITH ENCODING = 'UTF8' LOCALE_PROVIDER = libc LOCALE = 'en_US.UTF-8';\n";
  private static final String CITIES =
      """
      CREATE TABLE public.cities (
          name text
      );
      INSERT INTO public.cities VALUES ('Köln');
      """;
  private static final String UPPER_VIEW =
      "CREATE VIEW public.upper_cities AS SELECT upper(name) AS name FROM public.cities;\n";

  private static TestCluster cluster;
  private static SqlClient client;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(1, 1);
    client = cluster.connectAs(1, "convoy");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @AfterEach
  void clearCluster() throws SQLException {
    TransferCommands.clearCluster(client);
    client.execute("DROP FUNCTION IF EXISTS is_secret, is_listed, is_equal CASCADE");
    client.execute("DROP DOMAIN IF EXISTS handle; ALTER DATABASE convoy RESET lc_ctype");
  }

  @Test
  void changesOnlyWhileNothingDependsOnIt() throws SQLException {
    String query = "SELECT upper('ä'), upper('ö'::name), datctype FROM pg_database";
    assertThat(client.queryRows(query)).containsExactly("ä|ö|C");
    client.execute(SET_UNICODE);
    assertThat(client.queryRows(query)).containsExactly("Ä|ö|C.utf8");
    assertThat(client.queryValue("SHOW lc_ctype")).isEqualTo("C.utf8");

    client.execute("CREATE TABLE cities (name text); " + SET_UNICODE);
    assertFailure(client, "ALTER DATABASE convoy RESET lc_ctype", "55006");
    assertFailure(client, "ALTER DATABASE convoy SET lc_ctype = 'en_US'", "22023");
  }

  /** The case of each letter of {@code text} has its length in UTF-8, or that of one has not. */
  @ParameterizedTest
  @CsvSource({
    "Straße nach Łódź ⓐ𐐨é, STRAßE NACH ŁÓDŹ Ⓐ𐐀É, straße nach łódź ⓐ𐐨é",
    "äıȺ, ÄIȺ, äıⱥ"
  })
  void mapsTheCaseOfStoredText(String text, String upper, String lower) throws SQLException {
    client.execute(SET_UNICODE);
    client.execute(
        "CREATE TABLE cities AS SELECT '%s' AS name FROM generate_series(1, 100) UNION ALL SELECT NULL"
            .formatted(text));
    assertThat(
            client.queryRows(
                "SELECT upper(name), lower(name), count(*) FROM cities GROUP BY 1, 2 HAVING count(name) > 0"))
        .containsExactly(upper + "|" + lower + "|100");
  }

  @Test
  void comparesACollatedLiteralInTheTypeOfTheOtherOperand() throws SQLException {
    client.execute(SET_UNICODE);
    assertThat(
            client.queryRows(
                """
            SELECT 'a'::char(3) = 'a ' COLLATE "C", 'a'::char(3) IN ('a ' COLLATE "C", 'b'),
              '2020-01-01' COLLATE "C" = date '2020-01-01', 'Ä' COLLATE "C" ILIKE ANY (SELECT 'ä')"""))
        .containsExactly("t|t|t|f");
  }

  @Test
  void imposesTheCollationOfADomainOnlyOnConvertedElements() throws SQLException {
    client.execute(SET_UNICODE);
    client.execute(
        """
        CREATE DOMAIN handle AS text COLLATE "C"; CREATE TABLE cities (code handle COLLATE "default", name text);
        INSERT INTO cities VALUES ('ä', 'ä')""");
    assertThat(
            client.queryRows(
                "SELECT upper((ARRAY[code]::handle[])[1]), upper((ARRAY[name]::handle[])[1]) FROM cities"))
        .containsExactly("Ä|ä");
  }

  @Test
  void changesOnlyForASuperuser() throws SQLException {
    client.execute("CREATE ROLE clerk; SET ROLE clerk");
    assertFailure(client, SET_UNICODE, "42501");
    client.execute("RESET ROLE");
  }

  @Test
  void bindsAPreparedStatementAgain() throws SQLException {
    client.execute("PREPARE fold (text) AS SELECT upper($1)");
    for (int count = 0; count < 10; count++) {
      assertThat(client.queryValue("EXECUTE fold ('ä')")).isEqualTo("ä");
    }
    client.execute(SET_UNICODE);
    assertThat(client.queryValue("EXECUTE fold ('ä')")).isEqualTo("Ä");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictsWithAConcurrentCreation(boolean changesFirst) throws SQLException {
    String creation = "CREATE TABLE cities (name text COLLATE \"C\")";
    try (SqlClient other = cluster.connectAs(1, "convoy")) {
      other.execute("BEGIN; " + (changesFirst ? creation : SET_UNICODE));
      client.execute(changesFirst ? SET_UNICODE : creation);
      assertFailure(other, "COMMIT", "40001");
    }
  }

  @Test
  void keepsTheLettersOfALinguisticLocale() throws Exception {
    CommandResult refusal = importDump(EN_US + CITIES + UPPER_VIEW);
    assertThat(refusal.output()).contains("--byte-order-text");
    assertThat(client.queryValue("SHOW lc_ctype")).isEqualTo("C");

    importDump(EN_US + CITIES + UPPER_VIEW, "--byte-order-text").getCheckedOutput();
    assertThat(
            client.queryRows(
                "SELECT name, name = upper('köln'), name ILIKE 'köln', name ~ '^\\w+$' FROM upper_cities"))
        .containsExactly("KÖLN|t|t|t");
  }

  @Test
  void keepsTheLettersOfAColumnWithALinguisticCollation() throws Exception {
    importDump(
            CITIES.replace("name text", "name text COLLATE pg_catalog.\"de_DE\""),
            "--source-locale=C",
            "--text=name")
        .getCheckedOutput();
    assertThat(client.queryValue("SELECT upper(name) FROM cities")).isEqualTo("KÖLN");
  }

  @Test
  void refusesTextOfAnUnknownLocale() throws Exception {
    for (String dump : List.of(CITIES, CITIES.replace('ö', 'o') + UPPER_VIEW)) {
      CommandResult refusal = importDump(dump, "--byte-order-text");
      assertThat(refusal.exitStatus()).isEqualTo(1);
      assertThat(refusal.output()).contains("--source-locale");
    }
    importDump(CITIES + UPPER_VIEW, "--byte-order-text", "--source-locale=de_DE.utf8")
        .getCheckedOutput();
    assertThat(client.queryValue("TABLE upper_cities")).isEqualTo("KÖLN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsOnlyColumnsIntoAClusterWithAnotherDefault(boolean isUnicodeDump) throws Exception {
    client.execute((isUnicodeDump ? "" : SET_UNICODE) + "; CREATE TABLE others (id integer)");
    String database = isUnicodeDump ? EN_US : EN_US.replace("en_US.UTF-8", "C");
    CommandResult refusal = importDump(database + CITIES + UPPER_VIEW, "--byte-order-text");
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("upper_cities", "import into an empty cluster");

    importDump(database + CITIES, "--byte-order-text").getCheckedOutput();
    assertThat(client.queryValue("SELECT upper(name) FROM cities"))
        .isEqualTo(isUnicodeDump ? "KÖLN" : "KöLN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void restoresTheDefaultOfABackup(String option) throws Exception {
    client.execute(SET_UNICODE);
    client.execute(
        CITIES + UPPER_VIEW + "CREATE UNIQUE INDEX ON cities (name) WHERE name ILIKE 'KÖ%'");
    runCommand(cluster, "backup", option, directory).getCheckedOutput();
    clearCluster();
    client.execute("CREATE TABLE others (id integer)");
    CommandResult refusal = runCommand(cluster, "restore", option, directory);
    assertThat(refusal.exitStatus()).isEqualTo(1);
    assertThat(refusal.output()).contains("needs the default collation 'C.utf8'");

    clearCluster();
    runCommand(cluster, "restore", option, directory).getCheckedOutput();
    assertThat(client.queryValue("TABLE upper_cities")).isEqualTo("KÖLN");
    assertFailure(client, "INSERT INTO cities VALUES ('Köln')", "23505");

    client.execute("DROP TABLE cities CASCADE; CREATE TABLE others (id integer)");
    runCommand(cluster, "restore", option, directory, "--table=cities").getCheckedOutput();
    assertThat(client.queryValue("SELECT upper(name) FROM cities")).isEqualTo("KÖLN");
  }

  /** Release 0.3.1 lets COLLATE "C" override only the other operands of its own operation. */
  @Test
  void keepsTheLegacyRulesThroughARestore() throws Exception {
    String query = "SELECT upper(('' COLLATE \"C\" || '') || name) FROM cities";
    client.execute("ALTER DATABASE convoy SET lc_ctype = 'C.legacy'");
    client.execute(
        CITIES.replace("name text", "name text COLLATE \"C.utf8\"")
            + "CREATE VIEW old AS "
            + query);
    assertThat(client.queryValue("TABLE old")).isEqualTo("KÖLN");
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    clearCluster();
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryValue("TABLE old")).isEqualTo("KÖLN");

    clearCluster();
    client.execute(CITIES.replace("name text", "name text COLLATE \"C.utf8\""));
    assertThat(client.queryValue(query)).isEqualTo("KöLN");
  }

  private static void assertFailure(SqlClient session, String sql, String state) {
    assertThatThrownBy(() -> session.execute(sql))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo(state));
  }

  private CommandResult importDump(String sql, String... options) throws Exception {
    Path dump = Files.writeString(directory.resolve("dump.sql"), sql);
    return runCommand(
        cluster, Stream.concat(Stream.of("import", dump), Stream.of(options)).toArray());
  }

  @Test
  void givesTheDefaultCollationToTheDefaultOfAParameter() throws Exception {
    importPolicy(
        """
        CREATE FUNCTION public.is_secret(label text, secret text DEFAULT 'Ärzte'::text) RETURNS boolean
            LANGUAGE sql AS $$SELECT lower(label) = lower(secret)$$;""");
    assertThat(queryVisibleIds()).containsExactly("2");
  }

  @Test
  void givesTheDefaultCollationToAnArrayLiteralOfAQuotedBody() throws Exception {
    importPolicy(
        """
        CREATE FUNCTION public.is_listed(label text, secrets text[]) RETURNS boolean
            LANGUAGE sql AS $$SELECT lower(label) = lower(secrets[1])$$;
        CREATE FUNCTION public.is_secret(label text) RETURNS boolean
            LANGUAGE sql AS $$SELECT public.is_listed(label, '{Ärzte}')$$;""");
    assertThat(queryVisibleIds()).containsExactly("2");
  }

  @Test
  void givesTheDefaultCollationToALiteralOfAnArrayDomain() throws Exception {
    importPolicy(
        """
        CREATE DOMAIN public.handle AS text[];
        CREATE FUNCTION public.is_listed(label text, secrets public.handle) RETURNS boolean
            LANGUAGE sql AS $$SELECT lower(label) = lower(secrets[1])$$;
        CREATE FUNCTION public.is_secret(label text) RETURNS boolean
            LANGUAGE sql AS $$SELECT public.is_listed(label, '{Ärzte}')$$;""");
    assertThat(queryVisibleIds()).containsExactly("2");
  }

  @Test
  void givesTheCollationOfItsArgumentToAParameterOfTypeName() throws Exception {
    importPolicy(
        """
        CREATE FUNCTION public.is_secret(label name) RETURNS boolean
            LANGUAGE sql AS $$SELECT lower(label) = 'ärzte'$$;""");
    assertThat(queryVisibleIds()).containsExactly("2");
  }

  @Test
  void givesTheCollationsOfTheirTypesToConflictingArguments() throws Exception {
    importPolicy(
        """
        CREATE FUNCTION public.is_equal(a text, b text) RETURNS boolean
            LANGUAGE sql AS $$SELECT a ILIKE b$$;
        CREATE FUNCTION public.is_secret(label text) RETURNS boolean
            LANGUAGE sql AS $$SELECT public.is_equal(a, b) FROM (SELECT label COLLATE "C", 'ärzte' COLLATE "C.utf8") s (a, b)$$;""");
    assertThat(queryVisibleIds()).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"C, ä", "C.utf8, Ä"})
  void givesTheDefaultCollationToAConflictInASubquery(String locale, String expected)
      throws SQLException {
    client.execute("ALTER DATABASE convoy SET lc_ctype = '%s'".formatted(locale));
    client.execute(
        """
        CREATE TABLE cities (code text COLLATE "C", name text COLLATE "C.utf8", login name);
        INSERT INTO cities VALUES ('ä', 'ä', 'ä')""");
    for (String subquery :
        List.of(
            "SELECT coalesce(code, name)",
            "SELECT coalesce(name, login, name)",
            "SELECT code UNION ALL SELECT name LIMIT 1")) {
      assertThat(
              client.queryValue(
                  "SELECT upper(label || '') FROM cities, LATERAL (%s) s (label)"
                      .formatted(subquery)))
          .as(subquery)
          .isEqualTo(expected);
    }
  }

  @Test
  void givesConvertFromTheCollationOfItsEncodingName() throws SQLException {
    client.execute(SET_UNICODE);
    assertThat(
            client.queryRows(
                "SELECT upper(convert_from('\\xc3a4', 'UTF8')), upper(convert_from('\\xc3a4', 'UTF8'::text))"))
        .containsExactly("ä|Ä");
  }

  @Test
  void refusesAValueThatADomainOverNameTruncates() throws Exception {
    Path dump =
        Files.writeString(
            directory.resolve("dump.sql"),
            """
            CREATE DATABASE shop WITH ENCODING = 'LATIN1' LOCALE = 'C';
            CREATE DOMAIN public.handle AS name;
            CREATE TABLE public.users (
                login public.handle
            );
            COPY public.users (login) FROM stdin;
            %s
            \\.
            """
                .formatted("ä".repeat(40)));
    CommandResult result = runCommand(cluster, "import", dump);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(1);
    assertThat(result.output()).contains("holds only 63 byte(s)");
  }

  /** Imports a table whose policy hides each row for which is_secret of {@code functions} holds. */
  private void importPolicy(String functions) throws Exception {
    Path dump =
        Files.writeString(
            directory.resolve("dump.sql"),
            """
            CREATE DATABASE shop WITH ENCODING = 'UTF8' LOCALE = 'C.utf8';
            %s
            CREATE TABLE public.notes (
                id integer,
                label text
            );
            INSERT INTO public.notes VALUES (1, 'Ärzte'), (2, 'other');
            ALTER TABLE public.notes ENABLE ROW LEVEL SECURITY;
            CREATE POLICY visible ON public.notes USING ((NOT public.is_secret(label)));
            """
                .formatted(functions));
    runCommand(cluster, "import", dump).getCheckedOutput();
  }

  /** Returns the ids that the policy shows to a reader, of which 2 is visible in any collation. */
  private static List<String> queryVisibleIds() throws SQLException {
    client.execute("CREATE ROLE note_reader IN ROLE pg_read_all_data");
    client.execute("SET ROLE note_reader");
    try {
      List<String> ids = client.queryRows("SELECT id FROM notes ORDER BY id");
      assertThat(ids).contains("2");
      return ids;
    } finally {
      client.execute("RESET ROLE");
      client.execute("DROP ROLE note_reader");
    }
  }
}
