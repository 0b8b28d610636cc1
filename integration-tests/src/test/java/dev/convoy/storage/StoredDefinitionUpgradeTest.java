package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The definitions that earlier releases have stored keep their meaning. */
@Timeout(180)
final class StoredDefinitionUpgradeTest {
  static final String FORMAT_3_ARCHIVE = "format-3/catalog-types.zip";

  private static final String CREATE_LIST_TAGS =
      "CREATE OR REPLACE FUNCTION other.list_tags() RETURNS SETOF other.tags STABLE LANGUAGE sql AS 'TABLE other.tags'";
  private static final String ADD_DEFAULT =
      "CREATE OR REPLACE FUNCTION score(a integer, b integer DEFAULT 0) RETURNS integer RETURN 2";

  /** Starts a node on the data directory in the resource {@code archiveName}. */
  static TestCluster openArchive(String archiveName) throws IOException {
    TestCluster cluster = new TestCluster(1, 1);
    FormatFixture.stopNode(cluster);
    PathUtils.deleteDirectory(cluster.getDataDirectory(1));
    try (FileSystem archive =
        FileSystems.newFileSystem(Path.of("src/test/resources", archiveName))) {
      PathUtils.copyDirectory(archive.getPath("/node"), cluster.getDataDirectory(1));
    }
    cluster.startNodes();
    awaitConversion(cluster);
    return cluster;
  }

  static void awaitConversion(TestCluster cluster) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!readLog(cluster).contains("The stored definitions are converted")) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      assertThat(stopwatch.elapsed())
          .as("the time until the conversion")
          .isLessThan(Duration.ofMinutes(1));
    }
  }

  private static String readLog(TestCluster cluster) throws IOException {
    return Files.readString(cluster.getDirectory().resolve("node-1.log"));
  }

  @Test
  void bindsTheReferencesOfFormat4AtTheFirstStart() throws Exception {
    try (TestCluster cluster = openArchive("format-4/unfinalized.zip");
        SqlClient client = cluster.connectAs(1, "convoy")) {

      List<String> definitions = FormatFixture.listDefinitions(client);
      List<String> outdatedNames =
          client.queryRows("SELECT schema_name || '.' || name FROM convoy.outdated_definitions");
      assertThat(outdatedNames)
          .containsExactlyInAnyOrder(
              "app.drafts",
              "other.codes",
              "other.city",
              "public.list_ports",
              "other.format_code",
              "other.list_tags",
              "other.to_upper",
              "other.list_lanes");
      assertThat(readLog(cluster)).contains(outdatedNames);
      assertThat(
              TestCluster.runConvoy(
                      "admin", "finalize-upgrade", "--hosts=127.0.0.1:" + cluster.getSqlPort(1))
                  .getCheckedOutput())
          .contains(outdatedNames);
      assertThat(FormatFixture.listDefinitions(client)).isEqualTo(definitions);
      checkUnconvertedDefinitions(client);
      // tally-6: the stored caller keeps the scalar result.
      client.execute(CREATE_LIST_TAGS);
      assertThat(client.queryValue("TABLE other.all_tags")).isEqualTo("\"a\"");

      client.execute("SET search_path = app; " + ADD_DEFAULT);
      assertThat(client.queryValue("TABLE labels")).isEqualTo("open|status|1|1open1");
      client.execute(
          """
          ALTER FUNCTION score(integer) RENAME TO rate; ALTER TYPE status RENAME TO phase;
          ALTER TYPE phase RENAME VALUE 'open' TO 'booked'; CREATE TYPE status AS ENUM ('other');
          ALTER SEQUENCE numbers RENAME TO tickets; CREATE SEQUENCE numbers START 100; SELECT nextval('numbers');
          DROP FUNCTION score; INSERT INTO parcels DEFAULT VALUES; REFRESH MATERIALIZED VIEW scores""");

      client.execute("SET ROLE reader");
      assertThat(client.queryValue("TABLE parcels")).isEqualTo("'1|1|1|1|phase");
      client.execute(
          "RESET ROLE; DROP POLICY scored ON parcels; ALTER SCHEMA app RENAME TO core; SET search_path = core");
      assertThat(client.queryValue("SELECT * FROM labels, scores, late_scores"))
          .isEqualTo("booked|phase|1|1booked1|1|1|core");
    }
  }

  /** The stored form of these lacks what a conversion would need, so they keep their meaning. */
  private static void checkUnconvertedDefinitions(SqlClient client) throws Exception {
    client.execute(
        """
        SET search_path = other; SELECT nextval('app.shared_numbers'), nextval('shared_numbers');
        ALTER TABLE lanes DROP origin; ALTER TABLE lanes ADD origin integer DEFAULT 1""");
    assertThat(client.queryValue("INSERT INTO app.drafts DEFAULT VALUES RETURNING id"))
        .isEqualTo("500");
    assertThat(client.queryValue("TABLE codes")).isEqualTo("a");
    assertThat(client.queryValue("SELECT origin FROM list_lanes()")).isEqualTo("2");
    assertThat(client.queryValue("SELECT to_upper('ö' COLLATE \"C.utf8\")")).isEqualTo("Ö");
    assertThat(client.queryValue("SELECT 'München'::city")).isEqualTo("München");
    assertThat(client.queryValue("SELECT to_jsonb(t) FROM list_tags() t")).isEqualTo("\"a\"");
  }

  /** replay-4: release 0.3.0 stores SETOF a table with one column like TABLE (name text). */
  @Test
  void keepsTheRowOfAFunctionWithOneColumn(@TempDir Path directory) throws Exception {
    String ports = "SELECT to_jsonb(port.*) AS port FROM list_ports() AS port";
    String results = "SELECT * FROM (%s) AS direct, port_rows, number_rows".formatted(ports);
    String expected = "{\"name\": \"Oslo\"}|{\"name\": \"Oslo\"}|{\"n\":1}";
    try (TestCluster cluster = openArchive("format-4/unfinalized.zip");
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("DROP SCHEMA app, other CASCADE; DROP ROLE reader");
      assertThat(client.queryValue(results)).isEqualTo(expected);

      client.execute(
          """
          CREATE OR REPLACE FUNCTION list_ports() RETURNS TABLE (name text) STABLE LANGUAGE sql AS 'TABLE ports';
          CREATE FUNCTION list_names() RETURNS TABLE (name text) STABLE LANGUAGE sql AS 'TABLE ports';
          CREATE VIEW port_names AS SELECT to_jsonb(port.*) FROM list_names() AS port""");
      assertThat(client.queryValue(results + ", port_names")).isEqualTo(expected + "|\"Oslo\"");

      FormatFixture.runCommand(cluster, "backup", "--directory=" + directory);
      client.execute(
          """
          DROP VIEW port_rows, number_rows, port_names;
          DROP FUNCTION list_ports, list_names; DROP TABLE ports""");
      FormatFixture.runCommand(cluster, "restore", "--directory=" + directory);
      assertThat(client.queryValue(results + ", port_names")).isEqualTo(expected + "|\"Oslo\"");
    }
  }

  @Test
  void keepsTheTypesOfAViewOfFormat3(@TempDir Path directory) throws Exception {
    String lengths = "SELECT length(a.label), length(b.label) FROM labels a, new_labels b";
    try (TestCluster cluster = openArchive(FORMAT_3_ARCHIVE);
        SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          """
          SET search_path = pg_catalog, public;
          CREATE VIEW public.new_labels AS SELECT coalesce(nullif(current_user, current_user), note) AS label FROM notes""");
      assertThat(client.queryValue(lengths)).isEqualTo("100|63");

      assertThat(client.queryValue(lengths)).isEqualTo("100|63");
      FormatFixture.runCommand(cluster, "backup", "--directory=" + directory);
      client.execute("DROP TABLE notes, role_oids CASCADE; DROP ROLE clerk");
      FormatFixture.runCommand(cluster, "restore", "--directory=" + directory);
      assertThat(client.queryValue(lengths)).isEqualTo("100|63");
    }
  }
}
