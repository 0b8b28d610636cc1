package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PGobject;

/** Enums, domains and functions in the protocol, in backups and beside other sessions. */
@Timeout(300)
final class UserTypeTest {
  private static TestCluster cluster;
  private Connection connection;
  private SqlClient client;
  private SqlClient otherClient;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createObjects() throws Exception {
    connection = cluster.connect(1);
    client = new SqlClient(connection);
    otherClient = new SqlClient(cluster.connect(2));
    client.execute(
        """
        CREATE SCHEMA yard; CREATE TYPE yard.stage AS ENUM ('new', 'done'); ALTER TYPE yard.stage ADD VALUE 'held' AFTER 'new';
        CREATE FUNCTION yard.is_positive(n integer) RETURNS boolean RETURN n > 0;
        CREATE DOMAIN yard.weight AS integer DEFAULT 1 CHECK (yard.is_positive(VALUE));
        CREATE TABLE crates (stage yard.stage PRIMARY KEY, history yard.stage[], weight yard.weight, label text COLLATE "C.utf8");
        INSERT INTO crates VALUES ('held', '{new,NULL}', 2, 'ü'), ('done', '{}', 3, NULL)\
        """);
  }

  @AfterEach
  void dropObjects() throws Exception {
    client.close();
    TransferCommands.clearCluster(otherClient);
    otherClient.close();
  }

  @Test
  void copiesInBinaryFormatAndChecksDomains() throws Exception {
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    List<String> expected = client.queryRows("TABLE crates ORDER BY 1");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    copy.copyOut("COPY crates TO STDOUT (FORMAT binary)", bytes);
    ByteArrayOutputStream recordBytes = new ByteArrayOutputStream();
    copy.copyOut("COPY (SELECT ROW(stage, 1) FROM crates) TO STDOUT (FORMAT binary)", recordBytes);
    assertThat(recordBytes.toString(StandardCharsets.ISO_8859_1)).contains("held", "done");
    client.execute("TRUNCATE crates");
    copy.copyIn(
        "COPY crates FROM STDIN (FORMAT binary)", new ByteArrayInputStream(bytes.toByteArray()));
    assertThatThrownBy(
            () ->
                copy.copyIn("COPY crates (stage, weight) FROM STDIN", new StringReader("new\t0\n")))
        .hasMessageContaining("weight_check");
    assertThat(client.queryRows("TABLE crates ORDER BY 1")).isEqualTo(expected);
  }

  @Test
  void preparedStatementsFollowChangesOnAnotherNode() throws Exception {
    try (PreparedStatement insert =
            connection.prepareStatement("INSERT INTO crates (stage) VALUES (?)");
        PreparedStatement select =
            connection.prepareStatement(
                "SELECT stage, weight, yard.get_number() FROM crates WHERE stage = ?")) {
      for (int number = 1; number <= 12; number++) {
        otherClient.execute(
            "ALTER TYPE yard.stage ADD VALUE 'step %1$d'; ALTER DOMAIN yard.weight SET DEFAULT %1$d; CREATE OR REPLACE FUNCTION yard.get_number() RETURNS integer RETURN %1$d"
                .formatted(number));
        PGobject stage = new PGobject();
        stage.setType("yard.stage");
        stage.setValue("step " + number);
        insert.setObject(1, stage);
        insert.execute();
        select.setObject(1, stage);
        try (ResultSet rows = select.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getString(1)).isEqualTo(stage.getValue());
          assertThat(List.of(rows.getInt(2), rows.getInt(3))).containsOnly(number);
        }
      }
    }
  }

  @Test
  void refusesATableWhoseTypeHasChangedBeforeItsCommit() throws Exception {
    for (String change :
        List.of(
            "ALTER TYPE yard.stage ADD VALUE 'lost'",
            "ALTER DOMAIN yard.weight ADD CHECK (VALUE < 9)")) {
      client.execute(
          "BEGIN; CREATE TABLE pallets (stage yard.stage, weight yard.weight); INSERT INTO pallets"
              + " VALUES ('new', 9)");
      otherClient.execute(change);
      client.assertFails("40001", "COMMIT");
    }
  }

  @Test
  void restoresABackup(@TempDir Path directory) throws Exception {
    client.execute(
        """
        CREATE ROLE planner; ALTER TYPE yard.stage OWNER TO planner; ALTER FUNCTION yard.is_positive(integer) OWNER TO planner;
        ALTER DOMAIN yard.weight ADD CHECK (VALUE <> 2) NOT VALID; COMMENT ON FUNCTION yard.is_positive IS 'Above zero';
        CREATE VIEW yard.labels AS SELECT stage, upper(label) FROM crates;
        CREATE FUNCTION yard.get_label(s yard.stage = 'held') RETURNS text LANGUAGE sql AS 'SELECT upper FROM yard.labels WHERE stage = s';
        CREATE VIEW report AS SELECT yard.get_label(); CREATE TABLE moves (id integer, stage yard.stage REFERENCES crates NOT ENFORCED)\
        """);
    String definitions = "SELECT definition FROM convoy.definitions ORDER BY 1";
    List<String> expected = client.queryRows(definitions);
    Path backup = directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", "--directory", backup).getCheckedOutput();
    TransferCommands.clearCluster(client);
    TransferCommands.runCommand(cluster, "restore", "--directory", backup).getCheckedOutput();
    assertThat(client.queryRows(definitions)).isEqualTo(expected);
    assertThat(client.queryValue("TABLE report")).isEqualTo("Ü");
    for (String removal :
        List.of(
            "DROP TABLE crates CASCADE; ALTER DOMAIN yard.weight DROP CONSTRAINT weight_check1",
            "DROP TABLE crates, moves; DROP SCHEMA yard CASCADE")) {
      client.execute(removal);
      TransferCommands.runCommand(cluster, "restore", "--directory", backup, "--table", "crates")
          .getCheckedOutput();
      assertThat(client.queryRows("SELECT stage FROM crates ORDER BY 1"))
          .containsExactly("held", "done");
      assertThat(
              client.queryRows(
                  "SELECT 1 FROM convoy.definitions WHERE definition LIKE '%weight_check1%'"))
          .hasSize(removal.contains("DROP CONSTRAINT") ? 0 : 1);
    }
    client.assertFails("23514", "INSERT INTO crates VALUES ('new', NULL, 2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void restoresATableBesideItsChangedEnumAndSequence(String option, @TempDir Path directory)
      throws Exception {
    client.execute(
        "CREATE SEQUENCE yard.numbers; GRANT USAGE ON yard.numbers TO PUBLIC; SELECT"
            + " setval('yard.numbers', 50); ALTER TABLE crates ALTER label SET DEFAULT"
            + " nextval('yard.numbers')");
    Path backup = directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", option, backup).getCheckedOutput();
    client.execute(
        "ALTER TABLE crates SET SCHEMA yard; REVOKE ALL ON yard.numbers FROM PUBLIC; ALTER TYPE"
            + " yard.stage ADD VALUE 'lost' BEFORE 'held'; SELECT setval('yard.numbers', 49)");
    assertThatThrownBy(
            TransferCommands.runCommand(cluster, "restore", option, backup, "--table", "crates")
                ::getCheckedOutput)
        .hasMessageContaining("sequence yard.numbers exists, but is incompatible");
    // The backup's sort key of 'done' now belongs to another label.
    client.execute(
        "SELECT setval('yard.numbers', 900); ALTER TYPE yard.stage RENAME VALUE 'done' TO 'sent';"
            + " ALTER TYPE yard.stage ADD VALUE 'done'");
    assertThatThrownBy(
            TransferCommands.runCommand(cluster, "restore", option, backup, "--table", "crates")
                ::getCheckedOutput)
        .hasMessageContaining("type yard.stage exists, but is incompatible");
    client.execute(
        "ALTER TYPE yard.stage RENAME VALUE 'done' TO 'paid'; ALTER TYPE yard.stage RENAME VALUE"
            + " 'sent' TO 'done'");
    TransferCommands.runCommand(cluster, "restore", option, backup, "--table", "crates")
        .getCheckedOutput();
    client.execute("INSERT INTO crates VALUES ('lost')");
    assertThat(client.queryRows("SELECT stage, coalesce(label, '-') FROM crates ORDER BY 1"))
        .containsExactly("lost|901", "held|ü", "done|-");
    assertThat(
            client.queryRows(
                "SELECT 1 FROM convoy.definitions WHERE name = 'numbers' AND definition ILIKE '%TO"
                    + " PUBLIC%'"))
        .isEmpty();
    client.execute("DROP TABLE crates");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void restoresTheCallersOfAnInvalidFunction(String option, @TempDir Path directory)
      throws Exception {
    client.execute(
        """
        CREATE FUNCTION yard.count_crates() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM crates';
        CREATE FUNCTION yard.list_crates() RETURNS TABLE (s yard.stage, l text) LANGUAGE sql AS 'SELECT stage, label FROM crates';
        CREATE VIEW counts AS SELECT yard.count_crates() AS n;
        CREATE MATERIALIZED VIEW report AS SELECT * FROM counts, yard.list_crates() WHERE s = 'held';
        CREATE FUNCTION yard.get_one() RETURNS integer RETURN 1; CREATE FUNCTION yard.get_limit() RETURNS integer RETURN yard.get_one();
        CREATE DOMAIN yard.amount AS integer DEFAULT yard.get_limit() CHECK (VALUE >= yard.get_limit());
        CREATE TABLE orders (n integer DEFAULT yard.get_limit());
        ALTER TABLE crates RENAME TO boxes; ALTER FUNCTION yard.get_one RENAME TO get_unit\
        """);
    Path backup = directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", option, backup).getCheckedOutput();
    TransferCommands.clearCluster(client);
    TransferCommands.runCommand(cluster, "restore", option, backup).getCheckedOutput();
    assertThat(client.queryRows("TABLE report")).containsExactly("2|held|ü");
    client.execute("SET check_function_bodies = off");
    client.assertFails("42P01", "CREATE MATERIALIZED VIEW filled AS TABLE counts");
    client.execute(
        "ALTER TABLE boxes RENAME TO crates; ALTER FUNCTION yard.get_unit RENAME TO get_one; DELETE"
            + " FROM crates WHERE stage = 'done'; REFRESH MATERIALIZED VIEW report; INSERT INTO"
            + " orders DEFAULT VALUES");
    assertThat(client.queryRows("SELECT *, 1::yard.amount FROM report, orders"))
        .containsExactly("1|held|ü|1|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--directory", "--repository"})
  void restoresCallsOfOverloadedBuiltInFunctions(String option, @TempDir Path directory)
      throws Exception {
    client.execute(
        """
        CREATE DOMAIN code AS varchar DEFAULT upper('d'::varchar) CHECK (upper(VALUE) <> 'user');
        CREATE TABLE tags (v varchar CHECK (upper(v) <> 'user'), d text DEFAULT upper('x'::varchar), c code);
        CREATE INDEX tags_v ON tags (v) WHERE upper(v) = 'A';
        CREATE VIEW cased AS SELECT '😀' || UPPER (v) AS u, "lower"(v), substring(v, 1), trim(v) FROM tags GROUP BY v, upper(v);
        CREATE MATERIALIZED VIEW stored AS SELECT upper(v) FROM tags;
        CREATE FUNCTION convert_case(v varchar, w text DEFAULT upper('w'::varchar)) RETURNS text RETURN upper(v) || w;
        CREATE ROLE clerk; GRANT SELECT ON tags TO clerk;
        ALTER TABLE tags ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON tags USING (upper(v) <> 'B');
        CREATE FUNCTION upper(varchar) RETURNS text RETURN 'user';
        CREATE FUNCTION btrim(varchar) RETURNS text RETURN 'user';
        CREATE FUNCTION "substring"(varchar, integer) RETURNS text RETURN 'user';
        CREATE FUNCTION renamed(varchar) RETURNS text RETURN 'user'; ALTER FUNCTION renamed RENAME TO lower\
        """);
    assertThat(
            client.queryRows(
                """
                SELECT pg_get_viewdef('stored') UNION ALL SELECT pg_get_indexdef('tags_v'::regclass)
                UNION ALL SELECT qual FROM pg_policies UNION ALL SELECT pg_get_functiondef('convert_case'::regproc)
                UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname IN ('code_check', 'tags_v_check')
                UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tags'::regclass\
                """))
        .hasSize(7)
        .allMatch(sql -> sql.contains("pg_catalog.upper("));
    Path backup = directory.resolve("backup");
    TransferCommands.runCommand(cluster, "backup", option, backup).getCheckedOutput();
    TransferCommands.clearCluster(client);
    String dropSql =
        "DROP DOMAIN code CASCADE; DROP FUNCTION upper, lower, btrim, \"substring\", convert_case"
            + " CASCADE";
    client.execute(dropSql);
    TransferCommands.runCommand(cluster, "restore", option, backup).getCheckedOutput();

    client.execute("INSERT INTO tags VALUES ('a'), ('b'); REFRESH MATERIALIZED VIEW stored");
    assertThat(client.queryRows("TABLE cased ORDER BY 1"))
        .containsExactly("😀A|a|a|a", "😀B|b|b|b");
    assertThat(client.queryRows("TABLE stored ORDER BY 1")).containsExactly("A", "B");
    client.execute("DROP INDEX tags_v; SET ROLE clerk");
    assertThat(client.queryRows("SELECT *, convert_case(v), upper(v) FROM tags"))
        .containsExactly("a|X|D|AW|user");
    otherClient.execute(dropSql);
  }

  @Test
  void restoresTheRowsOfADomainWithAnInvalidCheck(@TempDir Path directory) throws Exception {
    client.execute(
        """
        CREATE FUNCTION yard.get_one() RETURNS integer RETURN 1;
        CREATE FUNCTION yard.get_limit() RETURNS integer LANGUAGE sql AS 'SELECT yard.get_one()';
        CREATE DOMAIN yard.amount AS integer CHECK ((VALUE >= yard.get_limit()) IS TRUE) CHECK (VALUE < 9);
        CREATE DOMAIN yard.mass AS yard.amount;
        CREATE TABLE orders (w yard.mass UNIQUE, a yard.amount[], n integer); INSERT INTO orders VALUES (2, '{3}');
        CREATE ROLE clerk; GRANT INSERT ON orders TO clerk;
        ALTER FUNCTION yard.get_one RENAME TO get_unit\
        """);
    TransferCommands.runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    TransferCommands.clearCluster(client);
    TransferCommands.runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    assertThat(client.queryRows("SELECT w, a FROM orders")).containsExactly("2|{3}");

    assertCopyFails(4, "function yard.get_one() does not exist");
    client.execute("SET check_function_bodies = off");
    assertCopyFails(9, "violates check constraint");
    client.execute("SET ROLE clerk");
    assertCopyFails(4, "must be owner");
    client.execute("RESET ROLE; ALTER FUNCTION yard.get_unit RENAME TO get_one");
    assertCopyFails(0, "violates check constraint");
  }

  private void assertCopyFails(int weight, String expectedMessage) throws Exception {
    CopyManager copies = client.connection().unwrap(PGConnection.class).getCopyAPI();
    assertThatThrownBy(
            () -> copies.copyIn("COPY orders (w) FROM STDIN", new StringReader(weight + "\n")))
        .hasMessageContaining(expectedMessage);
  }
}
