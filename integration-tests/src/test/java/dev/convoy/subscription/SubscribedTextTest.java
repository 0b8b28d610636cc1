package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscription keeps the letters and the names that its values have on the source, or stops. */
class SubscribedTextTest {
  private static final String LINGUISTIC = "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'";
  private static final String CASE_QUERY =
      "SELECT upper(name), upper(padded), upper(tags[1]), upper(code), upper(login), upper(german), name ILIKE 'Ä' FROM t";

  private static TestCluster cluster;

  private ReferenceServer server;
  private SqlClient source;
  private SqlClient convoy;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(1, 2, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startSource() throws IOException, SQLException {
    server = SourceServer.start(15);
    source = new SqlClient(server.connect());
    convoy = new SqlClient(cluster.connect(1));
  }

  @AfterEach
  void stopSource() throws SQLException {
    try (ReferenceServer _ = server;
        SqlClient _ = source;
        SqlClient _ = convoy) {
      convoy.execute("DROP SUBSCRIPTION IF EXISTS feed");
      convoy.execute("DROP TABLE IF EXISTS t, notes, own CASCADE; DROP TYPE IF EXISTS status");
      convoy.execute("DROP TYPE IF EXISTS status_old, status_1");
      convoy.execute("ALTER DATABASE convoy RESET lc_ctype");
    }
  }

  @Test
  void copiesNameOfRoleThatIsRenamedDuringBothReads() throws Exception {
    source.execute("CREATE ROLE target");
    RevertedRenames renames = new RevertedRenames(server, cluster);
    renames.createSubscription("'target'::regrole");
    renames.renameDuringReads("ALTER ROLE %s RENAME TO %s", 2);
    SourceServer.assertSameRows(source, convoy, "feed");
    List<String> actual = convoy.queryRows("SELECT link FROM notes");
    assertThat(actual).containsExactly("target");
  }

  /** The local enum keeps its name while a local table shares it or the subscriber is disabled. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void separatesRenamedEnumFromNewEnumOfItsName(boolean isShared) throws Exception {
    String createSql =
        "CREATE TYPE status AS ENUM ('open', 'done'); CREATE TABLE %s AS SELECT 'done'::status AS v";
    source.execute(createSql.formatted("t") + "; CREATE PUBLICATION feed FOR ALL TABLES");
    convoy.execute(SourceServer.formatCreate("feed", server));
    SourceServer.assertSameRows(source, convoy, "feed", "TABLE t");
    convoy.execute(isShared ? "CREATE TABLE own (v status)" : "ALTER SUBSCRIPTION feed DISABLE");
    source.execute("ALTER TYPE status RENAME TO status_old; " + createSql.formatted("notes"));
    convoy.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION");
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
    source.execute("ALTER TYPE status ADD VALUE 'late'");
    SourceServer.assertSameRows(source, convoy, "feed", "SELECT enum_range(v)::text FROM notes");
    List<String> actual = convoy.queryRows("SELECT enum_range(v)::text FROM t");
    assertThat(actual).containsExactly("{open,done}");
  }

  @Test
  void stopsAtNameOfRoleWithoutAccessToItsVersion() throws Exception {
    source.execute("CREATE ROLE target");
    new RevertedRenames(server, cluster).createSubscription("'target'::regrole");
    source.execute("REVOKE pg_read_all_data FROM reader; GRANT SELECT ON notes TO reader");
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
    SourceServer.waitForState(
        convoy, "feed", "state = 'failed' AND last_error LIKE '%pg_read_all_data%'");

    source.execute("GRANT pg_read_all_data TO reader");
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
    SourceServer.assertSameRows(source, convoy, "feed", "SELECT link FROM notes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLettersOfLinguisticSource(boolean isEmpty) throws Exception {
    if (!isEmpty) {
      convoy.execute("CREATE TABLE own (id integer)");
    }
    try (SqlClient database = createDatabase(LINGUISTIC)) {
      convoy.execute(formatCreate("byte_order_text = true, text_columns = 'german'"));
      SourceServer.assertSameRows(database, convoy, "feed", CASE_QUERY);
      database.execute(
          "ALTER TABLE t ADD added text DEFAULT 'ü', ALTER code TYPE text, ALTER padded TYPE char(2) COLLATE \"C\"");
      SourceServer.assertSameRows(
          database, convoy, "feed", CASE_QUERY, "SELECT upper(added) FROM t");
      assertThat(convoy.queryValue("SELECT upper('ä')")).isEqualTo(isEmpty ? "Ä" : "ä");
    }
  }

  @Test
  void keepsLettersOfAsciiSourceInUnicodeCluster() throws Exception {
    convoy.execute("ALTER DATABASE convoy SET lc_ctype = 'C.utf8'; CREATE TABLE own (id integer)");
    try (SqlClient database = createDatabase("LOCALE 'C'")) {
      convoy.execute(formatCreate("text_columns = 'german'"));
      SourceServer.assertSameRows(database, convoy, "feed", CASE_QUERY);
    }
  }

  /** The table has the columns that release 0.3.1 created for such a source. */
  @Test
  void correctsColumnsThatHaveOnlyAsciiLetters() throws Exception {
    convoy.execute(
        """
        CREATE TABLE t (id integer PRIMARY KEY, name text, padded char(2), tags text[], code text, login name, german text);
        CREATE VIEW names AS SELECT name FROM t""");
    try (SqlClient database = createDatabase(LINGUISTIC)) {
      convoy.execute(formatCreate("byte_order_text = true, text_columns = '*'"));
      SourceServer.waitForState(
          convoy, "feed", "state = 'failed' AND last_error LIKE '%t.name needs COLLATE%'");
      convoy.execute("DROP VIEW names");
      convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
      SourceServer.assertSameRows(database, convoy, "feed", CASE_QUERY);
    }
  }

  @Test
  void refusesSqlAsciiWithoutOption() throws Exception {
    source.execute("CREATE DATABASE shop ENCODING 'SQL_ASCII' TEMPLATE template0");
    try (SqlClient database = openDatabase()) {
      database.execute("CREATE TABLE t AS SELECT 'ä' AS name; CREATE PUBLICATION feed FOR TABLE t");
      assertThat(convoy.assertFails("0A000", formatCreate("enabled = true"))).contains("utf8_text");
      convoy.execute(formatCreate("utf8_text = true"));
      SourceServer.assertSameRows(database, convoy, "feed", "SELECT upper(name) FROM t");
    }
  }

  private String formatCreate(String options) {
    return SourceServer.formatCreate("feed", server).replace("=postgres", "=shop")
        + " WITH ("
        + options
        + ")";
  }

  private SqlClient createDatabase(String localeClause) throws SQLException {
    source.execute("CREATE DATABASE shop " + localeClause + " TEMPLATE template0");
    SqlClient database = openDatabase();
    database.execute(
        """
        CREATE TABLE t (id integer PRIMARY KEY, name text, padded char(2), tags text[], code text COLLATE "C", login name, german text COLLATE "de-x-icu");
        INSERT INTO t VALUES (1, 'ä', 'ä', '{ä}', 'ä', 'ä', 'ä'); CREATE PUBLICATION feed FOR TABLE t""");
    return database;
  }

  private SqlClient openDatabase() throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/shop?user=convoy".formatted(server.getPort())));
  }
}
