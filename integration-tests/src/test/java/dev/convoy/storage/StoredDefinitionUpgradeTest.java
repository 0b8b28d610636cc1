package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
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
    return cluster;
  }

  @Test
  void bindsTheReferencesOfFormat4AtFinalization() throws Exception {
    try (TestCluster cluster = openArchive("format-4/unfinalized.zip");
        SqlClient client = cluster.connectAs(1, "convoy")) {

      FormatFixture.runCommand(cluster, "admin", "finalize-upgrade");
      List<String> definitions = FormatFixture.listDefinitions(client);
      FormatFixture.runCommand(cluster, "admin", "finalize-upgrade");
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

  /** The stored form of these lacks what a conversion would need. */
  private static void checkUnconvertedDefinitions(SqlClient client) throws Exception {
    client.execute(
        """
        SET search_path = other; SELECT nextval('app.shared_numbers'), nextval('shared_numbers');
        ALTER TABLE lanes DROP origin; ALTER TABLE lanes ADD origin integer DEFAULT 1""");
    String id = client.queryValue("INSERT INTO app.drafts DEFAULT VALUES RETURNING id");
    KnownIssues.expectFailure("design-16", () -> assertThat(id).isEqualTo("1"));
    KnownIssues.expectFailure("conduit-2", () -> client.assertFails("22001", "TABLE codes"));
    String origin = client.queryValue("SELECT origin FROM list_lanes()");
    String upper = client.queryValue("SELECT to_upper('ö' COLLATE \"C.utf8\")");
    KnownIssues.expectFailure("user-9", () -> assertThat(upper).isEqualTo("ö"));
    KnownIssues.expectFailure(
        "values-6", () -> client.assertFails("23514", "SELECT 'München'::city"));
    String tag = client.queryValue("SELECT to_jsonb(t) FROM list_tags() t");
    KnownIssues.expectFailure("values-8", () -> assertThat(tag).isEqualTo("{\"name\": \"a\"}"));
    KnownIssues.expectFailure("conduit-3", () -> assertThat(origin).isEqualTo("1"));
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

      FormatFixture.runCommand(cluster, "admin", "finalize-upgrade");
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

      FormatFixture.runCommand(cluster, "admin", "finalize-upgrade");
      assertThat(client.queryValue(lengths)).isEqualTo("100|63");
      FormatFixture.runCommand(cluster, "backup", "--directory=" + directory);
      client.execute("DROP TABLE notes, role_oids CASCADE; DROP ROLE clerk");
      FormatFixture.runCommand(cluster, "restore", "--directory=" + directory);
      assertThat(client.queryValue(lengths)).isEqualTo("100|63");
    }
  }
}
