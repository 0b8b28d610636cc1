package dev.convoy.client;

import static dev.convoy.client.TransferCommands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups with definitions that this release refuses, for their text or their size. */
final class IncompleteRestoreTest {
  private final TestCluster cluster = TestCluster.getShared();

  @TempDir Path directory;

  @AfterEach
  void dropTable() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("DROP TABLE IF EXISTS incomplete");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'2026-01-05 10'::timestamp",
        "'J2451187'::date",
        "xmlelement(NAME a, ';')",
        "removed_function(';')",
        "1 2"
      })
  void restoresAllRowsAndReportsEachOmission(String expression) throws IOException, SQLException {
    writeManifest(expression);
    writePart("1\ta\n2\tb\n");
    assertRestoredWithOmissions(runCommand(cluster, "restore", "--directory", directory));
  }

  @Test
  void restoresDefinitionsWithSchemasThatEarlierReleasesIgnored() throws IOException, SQLException {
    writeManifest("public.upper('x'::oracle.text)");
    writePart("1\ta\n2\tb\n");
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(client.queryRows("INSERT INTO incomplete DEFAULT VALUES RETURNING note"))
          .containsExactly("X");
    }
  }

  @Test
  void leavesOutEachIndexWhosePredicateOverflows() throws IOException, SQLException {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=2
        snapshot_version=9
        part_count=1
        part.0.name=incomplete
        part.0.row_count=2
        statement_count=5
        statement.0=CREATE TABLE "incomplete" ("id" integer, "due" date, "paid" date) WITH (shard_key = 'id')
        statement.0.kind=table
        statement.0.table=incomplete
        statement.1=CREATE INDEX "incomplete_day" ON public."incomplete" USING btree ("id") WHERE due - 1 < paid
        statement.1.kind=index
        statement.1.table=incomplete
        statement.2=CREATE INDEX "incomplete_Hour" ON public."incomplete" USING btree ("id") WHERE due - interval '1 hour' < paid
        statement.2.kind=index
        statement.2.table=incomplete
        statement.3=CREATE INDEX "incomplete_valid" ON public."incomplete" USING btree ("id") WHERE due + 1 < paid
        statement.3.kind=index
        statement.3.table=incomplete
        statement.4=CREATE INDEX "incomplete_oid" ON public."incomplete" USING btree ("id") WHERE (id::bigint - 2)::oid > 0
        statement.4.kind=index
        statement.4.table=incomplete
        """);
    writePart("1\t4714-11-24 BC\t2026-01-01\n2\t2026-01-01\t2026-01-01\n");
    CommandResult result = runCommand(cluster, "restore", "--directory", directory);
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output())
        .contains(
            "left out: the index incomplete_day",
            "left out: the index incomplete_Hour",
            "left out: the index incomplete_oid");
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(client.queryRows("SELECT id FROM incomplete")).containsExactlyInAnyOrder("1", "2");
      assertThat(
              client.queryRows("SELECT indexname FROM pg_indexes WHERE tablename = 'incomplete'"))
          .containsExactly("incomplete_valid");
    }
  }

  /** The functions of release 0.3.0 could build a document of any depth. */
  @Test
  void restoresADocumentAboveTheDepthLimit() throws IOException, SQLException {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=4
        snapshot_version=9
        part_count=1
        part.0.name=incomplete
        part.0.row_count=1
        statement_count=1
        statement.0=CREATE TABLE "incomplete" ("id" integer, "tree" jsonb, "trees" jsonb[])
        statement.0.kind=table
        statement.0.table=incomplete
        """);
    String document = "[".repeat(30_000) + "]".repeat(30_000);
    writePart("1\t%1$s\t{%1$s}\n".formatted(document));
    runCommand(cluster, "restore", "--directory", directory).getCheckedOutput();
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      assertThat(client.queryValue("SELECT tree, trees[1] FROM incomplete"))
          .isEqualTo(document + "|" + document);
      client.assertFails("54001", "SELECT tree::text::jsonb FROM incomplete");
    }
  }

  @Test
  void reportsTheOmissionsOfAnInterruptedRestore() throws IOException, SQLException {
    writeManifest("'2026-01-05 10'::timestamp");
    writePart("1\ta\n");
    assertThat(runCommand(cluster, "restore", "--directory", directory).exitStatus()).isEqualTo(1);
    writePart("1\ta\n2\tb\n");
    assertRestoredWithOmissions(
        runCommand(cluster, "restore", "--directory", directory, "--resume"));
  }

  /** Version 0.1.0 had no limit. A name in use interrupts the second transaction. */
  @Test
  void resumesDefinitionsThatExceedOneTransaction() throws IOException, SQLException {
    int viewCount = 11;
    StringBuilder manifest =
        new StringBuilder(
            "format=1\nsnapshot_version=7\ntable_count=0\nstatement_count=" + viewCount);
    for (int index = 0; index < viewCount; index++) {
      manifest.append(
          "\nstatement.%d=CREATE VIEW \"list_%1$d\" (\"size\") AS SELECT length('%s')"
              .formatted(index, "x".repeat(6 << 20)));
    }
    Files.writeString(directory.resolve("manifest.properties"), manifest);
    try (TestCluster target = new TestCluster(1, 1, "--memory", "2g");
        SqlClient client = target.connectAs(1, "convoy")) {
      client.execute(
          "CREATE VIEW list_5 AS SELECT 1; CREATE USER clerk; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk");
      assertThat(runCommand(target, "restore", "--directory", directory).output())
          .contains("\"list_5\" already exists");
      client.execute("DROP VIEW list_5");
      runCommand(target, "restore", "--directory", directory, "--resume").getCheckedOutput();
      assertThat(client.queryRows("SELECT viewname FROM pg_views WHERE schemaname = 'public'"))
          .hasSize(viewCount);
      assertThat(client.queryValue("TABLE list_10")).isEqualTo("" + (6 << 20));
      try (SqlClient clerk = target.connectAs(1, "clerk")) {
        clerk.assertFails("42501", "TABLE list_10");
      }
    }
  }

  private void assertRestoredWithOmissions(CommandResult result) throws SQLException {
    assertThat(result.exitStatus()).as(result.output()).isEqualTo(3);
    assertThat(result.output().lines().filter(line -> line.startsWith("left out: ")))
        .satisfiesExactly(
            line -> assertThat(line).contains("ALTER COLUMN \"note\" SET DEFAULT"),
            line -> assertThat(line).contains("CREATE INDEX \"incomplete_index\""),
            line -> assertThat(line).contains("CREATE VIEW \"incomplete_view\""));
    assertThat(result.output())
        .contains("left out, as listed above: 3")
        .doesNotContain("is restored");
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("INSERT INTO incomplete DEFAULT VALUES");
      assertThat(client.queryRows("TABLE incomplete"))
          .containsExactlyInAnyOrder("1|a", "2|b", "4|null");
    }
  }

  private void writeManifest(String expression) throws IOException {
    Files.writeString(
        directory.resolve("manifest.properties"),
        """
        format=2
        snapshot_version=8
        part_count=1
        part.0.name=incomplete
        part.0.row_count=2
        statement_count=3
        statement.0=CREATE TABLE "incomplete" ("id" integer DEFAULT 4, "note" text DEFAULT (%1$s)::text) WITH (shard_key = 'id')
        statement.0.kind=table
        statement.0.table=incomplete
        statement.1=CREATE INDEX "incomplete_index" ON public."incomplete" USING btree ("id") WHERE (%1$s) IS NULL
        statement.1.kind=index
        statement.1.table=incomplete
        statement.2=CREATE VIEW "incomplete_view" ("value") AS SELECT %1$s
        statement.2.kind=view
        statement.2.table=
        """
            .formatted(expression));
  }

  private void writePart(String rows) throws IOException {
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("part-0.copy.gz")))) {
      output.write(rows.getBytes(UTF_8));
    }
  }
}
