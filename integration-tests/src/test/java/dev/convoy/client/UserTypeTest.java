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
        INSERT INTO crates VALUES ('held', '{new,NULL}', 2, 'ü'), ('done', '{}', 3, NULL)""");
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
          "BEGIN; CREATE TABLE pallets (stage yard.stage, weight yard.weight); INSERT INTO pallets VALUES ('new', 9)");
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
        CREATE VIEW report AS SELECT yard.get_label(); CREATE TABLE moves (id integer, stage yard.stage REFERENCES crates NOT ENFORCED)""");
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
      client.assertFails("23514", "INSERT INTO crates VALUES ('new', NULL, 2)");
    }
  }
}
