package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.CallSignatures;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Reads the {@link FormatFixture#FORMAT_4}. If this test fails, a change has broken stored data; do
 * not replace the fixture.
 */
class Format4Test {
  @Test
  void opensAndExtendsTheDirectoryOfAKilledNode() throws Exception {
    try (TestCluster cluster = new TestCluster(1, FormatFixture.SHARD_COUNT)) {
      FormatFixture.FORMAT_4.startStoredNode(cluster);
      try (SqlClient client = cluster.connectAs(1, "convoy")) {
        // Release 0.3.0 must parse a backup from before finalization, so no call has a signature.
        assertThat(FormatFixture.listDefinitions(client))
            .containsExactlyElementsOf(FormatFixture.FORMAT_4.readExpectedDefinitions());
      }
      checkDatabase(cluster);
      try (SqlClient client = cluster.connectAs(1, "convoy")) {
        assertThat(client.queryValue("SELECT state FROM convoy.subscriptions"))
            .isEqualTo("disabled");
        checkRulesBeforeFinalization(client);
        checkNoIdIsStored(client, cluster.getDataDirectory(1));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"repository, " + FormatFixture.SHARD_COUNT, "repository, 2", "directory, 2"})
  void restoresAndExtendsABackup(String option, int shardCount, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(1, shardCount)) {
      FormatFixture.FORMAT_4.restoreBackup(cluster, option, directory);
      checkDatabase(cluster);
    }
  }

  /** A node of release 0.3.0 may still join, so no definition may have another meaning there. */
  private static void checkRulesBeforeFinalization(SqlClient client) throws SQLException {
    client.execute(
        "SET search_path = public; CREATE FUNCTION fold_name(name text) RETURNS text RETURN lower(name)");
    assertThat(client.queryValue("SELECT fold_name('ÅS' COLLATE \"C.utf8\")")).isEqualTo("ås");
    client.assertFails(
        "55000", "CREATE FUNCTION get_one(OUT n integer) SET convoy.returns_row = on RETURN 1");
    client.assertFails(
        "55000",
        "CREATE TABLE towns (id integer, name text); CREATE INDEX ON towns (id) WHERE name ~ '[[:upper:]]'");
  }

  /** A metadata member of release 0.3.0 would reject an entry that an upgraded one applies. */
  private static void checkNoIdIsStored(SqlClient client, Path dataDirectory)
      throws IOException, SQLException {
    client.execute(
        """
        CREATE TYPE grade AS ENUM ('low');
        CREATE DOMAIN town AS text DEFAULT fold_name('A') CHECK (fold_name(VALUE) <> '');
        CREATE FUNCTION fold_twice(name text DEFAULT fold_name('B')) RETURNS text
          RETURN fold_name(name)::town || 'low'::grade;
        CREATE TABLE ranks (name text DEFAULT fold_name('C') CHECK (name::town <> ''), level grade);
        CREATE INDEX ON ranks (name) WHERE level = 'low'::grade;
        CREATE POLICY named ON ranks USING (fold_name(name) <> '');
        CREATE VIEW folded_ranks AS SELECT fold_twice(name), 'low'::grade FROM ranks
        """);
    client.execute(
        "CREATE FUNCTION list_grades() RETURNS SETOF grade BEGIN ATOMIC SELECT 'low'::grade; END");
    assertThat(client.queryValue("SELECT fold_twice()")).isEqualTo("blow");
    client.execute(
        """
        ALTER FUNCTION fold_name RENAME TO fold_text;
        CREATE FUNCTION fold_text(code integer) RETURNS town RETURN code::text::town;
        CREATE MATERIALIZED VIEW saved_ranks AS SELECT fold_text(name) FROM ranks;
        ALTER TABLE ranks ADD COLUMN seat town DEFAULT fold_text(1);
        ALTER TYPE grade RENAME TO rating
        """);
    assertThat(client.queryValue("SELECT fold_twice()")).isEqualTo("blow");
    StringBuilder log = new StringBuilder();
    for (Path file : DurableFiles.listDirectory(dataDirectory.resolve("replicas/metadata/log"))) {
      log.append(Files.readString(file, StandardCharsets.ISO_8859_1));
    }
    assertThat(Pattern.compile("folded_ranks|pg_id_\\d+").matcher(log).results())
        .extracting(MatchResult::group)
        .containsOnly("folded_ranks");
  }

  private static void checkDatabase(TestCluster cluster) throws IOException, SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      // Release 0.3.0 printed no call with its signature.
      assertThat(FormatFixture.listDefinitions(client))
          .map(CallSignatures::removeClauses)
          .containsExactlyElementsOf(FormatFixture.FORMAT_4.readExpectedDefinitions());
      FormatFixture.FORMAT_4.checkRows(client);
    }
  }
}
