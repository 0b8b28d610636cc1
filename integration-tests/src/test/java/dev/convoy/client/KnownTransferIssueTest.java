package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The open bugs of import, backup and restore. */
final class KnownTransferIssueTest {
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
    client.execute("DROP FUNCTION IF EXISTS get_next CASCADE");
  }

  @Test
  void restoresAnAmbiguousCallOfAnEarlierRelease() throws Exception {
    client.execute(
        """
        CREATE SCHEMA tariff; CREATE FUNCTION tariff.get_fee(integer) RETURNS integer RETURN 1;
        CREATE VIEW fees AS SELECT tariff.get_fee(1);
        CREATE FUNCTION tariff.get_fee(integer, integer DEFAULT 0) RETURNS integer RETURN 2""");
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    clearCluster();
    // Release 0.3.0 printed no signatures.
    Path manifest = directory.resolve(BackupManifest.FILE_NAME);
    Files.writeString(manifest, CallSignatures.removeClauses(Files.readString(manifest)));
    CommandResult result = runCommand(cluster, "restore", "--directory", directory);
    assertThat(result.exitStatus()).as(result.output()).isNotEqualTo(1);
    KnownIssues.expectFailure("N41", () -> assertThat(result.exitStatus()).isZero());
  }

  @Test
  void restoresATableBesideASequenceOfTheSameName() throws Exception {
    client.execute(
        """
        CREATE SCHEMA acme; CREATE TABLE acme.orders (id serial);
        CREATE FUNCTION acme.reserve_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('acme.orders_id_seq')$$""");
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    client.execute("DROP TABLE acme.orders; CREATE TABLE orders (id serial)");
    Object[] arguments = {"restore", "--directory", directory, "--table=acme.orders"};
    CommandResult result = runCommand(cluster, arguments);
    KnownIssues.expectFailure("custody-3", () -> assertThat(result.exitStatus()).isZero());

    assertThat(result.output()).contains("create the sequence acme.orders_id_seq");
    client.execute("CREATE SEQUENCE acme.orders_id_seq AS integer START 10");
    runCommand(cluster, arguments).getCheckedOutput();
    assertThat(client.queryValue("INSERT INTO acme.orders DEFAULT VALUES RETURNING id"))
        .isEqualTo("10");
  }

  @Test
  void waitsForNoUserOfASharedSequence() throws Exception {
    client.execute("CREATE SEQUENCE ids; CREATE TABLE bills (id bigint DEFAULT nextval('ids'))");
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    client.execute("DROP TABLE bills");
    client.execute("BEGIN; SELECT nextval('ids')");
    FutureTask<CommandResult> restore =
        new FutureTask<>(
            () -> runCommand(cluster, "restore", "--directory", directory, "--table=bills"));
    Thread.startVirtualThread(restore);
    try (SqlClient observer = cluster.connectAs(1, "convoy")) {
      while (!restore.isDone()
          && observer.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
        Thread.sleep(20);
      }
    }
    boolean hasWaited = !restore.isDone();
    client.execute("COMMIT");
    restore.get().getCheckedOutput();
    KnownIssues.expectFailure("archive-6", () -> assertThat(hasWaited).isFalse());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          name text               | quote_ident(name) | 'numbers'
          name text               | concat(name, 's') | 'number'
          name text               | name              | name => 'numbers'
          kind integer, name text | name              | 1, 'numbers'
          """)
  void restoresTheSequenceThatAnArgumentNames(String parameters, String name, String arguments)
      throws Exception {
    client.execute(
        """
        CREATE SEQUENCE numbers;
        CREATE FUNCTION get_next(%s) RETURNS bigint LANGUAGE sql AS $$SELECT nextval(%s)$$;
        CREATE TABLE bills (id bigint DEFAULT get_next(%s));
        INSERT INTO bills DEFAULT VALUES"""
            .formatted(parameters, name, arguments));
    runCommand(cluster, "backup", "--directory", directory).getCheckedOutput();
    client.execute("DROP TABLE bills; DROP SEQUENCE numbers");
    runCommand(cluster, "restore", "--directory", directory, "--table=bills").getCheckedOutput();
    String hasSequence = client.queryValue("SELECT to_regclass('numbers') IS NOT NULL");
    KnownIssues.expectFailure("freight-5", () -> assertThat(hasSequence).isEqualTo("t"));
  }
}
