package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The metadata replica of a single node returns to a backup, and its shards keep later commits. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RolledBackMetadataTest {
  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void loseMetadataEntries(@TempDir Path backup) throws Exception {
    cluster = new TestCluster(1, 1);
    try (SqlClient writer = cluster.connectAs(1, "convoy")) {
      writer.execute("CREATE TYPE status AS ENUM ('open')");
      writer.execute(
          "CREATE TABLE loads (id integer, state status, earlier status[], fixed status)");
      writer.execute("INSERT INTO loads VALUES (1, 'open', '{open}', 'open')");
      writer.execute("CREATE TABLE orders (id serial, state status)");
      writer.execute("CREATE TABLE parcels (parcel_id integer)");
      writer.execute("CREATE TABLE totals (day integer, amount integer)");
    }
    Path metadata = cluster.getDataDirectory(1).resolve("replicas/metadata");
    stopNode();
    PathUtils.copyDirectory(metadata, backup);
    cluster.startNodes();
    try (SqlClient writer = cluster.connectAs(1, "convoy")) {
      writer.execute("ALTER TYPE status ADD VALUE 'late'");
      writer.execute("INSERT INTO loads VALUES (2, 'late', '{open,NULL,late}', 'open')");
      writer.execute("INSERT INTO orders (state) SELECT 'open' FROM generate_series(1, 50)");
      writer.execute("ALTER TABLE parcels ADD parcel_state status");
      writer.execute("INSERT INTO parcels VALUES (1, 'late')");
      writer.execute("CREATE TYPE phase AS ENUM ('draft')");
      writer.execute("CREATE TABLE events (label status, phases phase[])");
      writer.execute("INSERT INTO events VALUES ('late', '{draft}')");
      writer.execute(
          "CREATE TEMP TABLE sums AS SELECT g AS day, g AS amount FROM generate_series(1, 50000) g");
      // Its entry tells the shard the outcomes of the earlier commits.
      writer.execute("INSERT INTO loads VALUES (3, NULL, NULL, NULL)");
      // The open session keeps its temporary table on the shard.
      stopNode();
    }
    PathUtils.deleteDirectory(metadata);
    PathUtils.copyDirectory(backup, metadata);
    assertThatThrownBy(cluster::startNodes).hasMessageContaining("has found a loss of data");
    TestCluster.runConvoy(
            "admin", "accept-data-loss", "--url=http://127.0.0.1:" + cluster.getHttpPort(1))
        .getCheckedOutput();
    cluster.startNodes();
    client = cluster.connectAs(1, "convoy");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    try (TestCluster _ = cluster;
        SqlClient _ = client) {
      // Closes whichever the set-up has created.
    }
  }

  @Test
  @Order(1)
  void recoversTheColumnsWithLostLabelAsText() throws SQLException {
    assertThat(client.queryRows("SELECT table_name FROM convoy.data_loss WHERE kind = 'damaged'"))
        .containsExactlyInAnyOrder("loads", "parcels");
    String recovered =
        client.queryValue(
            "SELECT table_name FROM convoy.data_loss WHERE source_name = 'loads' AND kind = 'recovered' ORDER BY row_count DESC LIMIT 1");
    client.execute("ALTER TYPE status ADD VALUE 'void'");
    assertThat(
            client.queryRows(
                "SELECT *, pg_typeof(fixed) FROM " + recovered + " WHERE id < 3 ORDER BY id"))
        .containsExactly(
            "1|open|{open}|open|status",
            "2|lost label 1048576|{open,NULL,\"lost label 1048576\"}|open|status");
    client.execute("DROP TABLE loads");
  }

  @Test
  @Order(2)
  void recoversLostColumnsOfChangedEnumsAsText() throws SQLException {
    assertThat(client.queryRows("SELECT * FROM " + getRecoveredTable("parcels")))
        .containsExactly("1|late");
    assertThat(client.queryRows("SELECT *, pg_typeof(label) FROM " + getRecoveredTable("events")))
        .containsExactly("late|{draft}|text");
    client.execute("DROP TABLE parcels");
  }

  @Test
  void servesEmptyTableWithColumnNamesOfTemporaryTable() throws SQLException {
    assertThat(client.queryValue("SELECT count(*) FROM " + getRecoveredTable("sums")))
        .isEqualTo("50000");
    assertThat(client.queryValue("SELECT count(*) FROM totals")).isEqualTo("0");
  }

  @Test
  @Order(3)
  void restoresTablesBesideUncertainSequence(@TempDir Path directory) throws Exception {
    Path backup = directory.resolve("backup");
    try (TestCluster source = new TestCluster(1, 1);
        SqlClient writer = source.connectAs(1, "convoy")) {
      writer.execute(
          """
          CREATE TYPE mode AS ENUM ('rail');
          CREATE TABLE lanes (id serial, lane_mode mode);
          INSERT INTO lanes (lane_mode) VALUES ('rail');
          CREATE SEQUENCE orders_id_seq AS integer;
          CREATE TABLE refunds (id integer DEFAULT nextval('orders_id_seq'))""");
      runCommand(source, "backup", "--directory", backup).getCheckedOutput();
    }
    runCommand(cluster, "restore", "--directory", backup, "--table", "lanes").getCheckedOutput();
    assertThat(client.queryRows("SELECT * FROM lanes")).containsExactly("1|rail");

    assertThatThrownBy(
            runCommand(cluster, "restore", "--directory", backup, "--table", "refunds")
                ::getCheckedOutput)
        .hasMessageContaining("is unknown after a loss of data");
    client.assertFails("55000", "SELECT nextval('orders_id_seq')");
    assertThatThrownBy(
            runCommand(cluster, "backup", "--directory", directory.resolve("failed"))
                ::getCheckedOutput)
        .hasMessageContaining("is unknown after a loss of data");
  }

  @Test
  @Order(3)
  void importsNoPositionIntoUncertainSequence(@TempDir Path directory) throws Exception {
    client.execute("CREATE TABLE notes (id integer)");
    Path dump =
        Files.writeString(
            directory.resolve("dump.sql"),
            """
            INSERT INTO public.notes VALUES (1);
            SELECT pg_catalog.setval('public.orders_id_seq', 1, true);
            """);
    var result = runCommand(cluster, "import", dump);
    client.assertFails("55000", "SELECT nextval('orders_id_seq')");
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output()).contains("is unknown after a loss of data");
    assertThat(client.queryRows("TABLE notes")).containsExactly("1");
    client.execute("DROP TABLE notes");
  }

  @Test
  @Order(4)
  void copiesNoUncertainPositionOfSequence(@TempDir Path repository) throws SQLException {
    assertThatThrownBy(runCommand(cluster, "backup", "--repository", repository)::getCheckedOutput)
        .hasMessageContaining("is unknown after a loss of data");
    client.assertFails("55000", "ALTER SEQUENCE orders_id_seq INCREMENT -1");
    client.execute("SELECT setval('orders_id_seq', 50)");
    runCommand(cluster, "backup", "--repository", repository).getCheckedOutput();
  }

  @Test
  @Order(5)
  void reshardsTableWhoseOnlyCommitIsLost() throws SQLException {
    assertThat(client.queryValue("SELECT count(*) FROM orders")).isEqualTo("50");
    TestCluster.runConvoy(
            "admin", "reshard", "--shards=2", "--hosts=127.0.0.1:" + cluster.getSqlPort(1))
        .getCheckedOutput();
    assertThat(client.queryValue("SELECT count(*) FROM orders")).isEqualTo("50");
  }

  private static String getRecoveredTable(String sourceName) throws SQLException {
    return client.queryValue(
        "SELECT table_name FROM convoy.data_loss WHERE kind = 'recovered' AND source_name = '%s'"
            .formatted(sourceName));
  }

  private static void stopNode() {
    TestCluster.runConvoy("cluster", "stop", "--directory=" + cluster.getDirectory())
        .getCheckedOutput();
  }
}
