package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The reproductions of the known issues, each of which is expected to fail. A file's name starts
 * with the id of its bug. In a {@code .slt} file, the last record shows the bug.
 */
@Timeout(300)
final class KnownIssueTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/known-issues");
  private static final String UNEXPECTED_PASS =
      "%s passes: make it a regular test, and remove its known issue from the manual";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 8);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static List<Path> listLogicTests() throws IOException {
    return listFiles(".slt");
  }

  @ParameterizedTest
  @MethodSource("listLogicTests")
  void failsAtItsLastRecord(Path file) throws IOException, SQLException {
    assertDocumented(file);
    List<SqlLogicRecord> records = SqlLogicRecord.parseRecords(Files.readString(file));
    try (Connection connection = cluster.connect(1)) {
      for (SqlLogicRecord record : records.subList(0, records.size() - 1)) {
        assertThat(record.findFailure(connection)).as("the set-up of %s", file).isEmpty();
      }
      assertThat(records.getLast().findFailure(connection)).as(UNEXPECTED_PASS, file).isPresent();
    }
  }

  /** K58. In PostgreSQL the insert waits, and both commit. */
  @Test
  void failsARewriteBesideAWrite() throws SQLException {
    try (SqlClient rewriter = new SqlClient(cluster.connect(1));
        SqlClient writer = new SqlClient(cluster.connect(2))) {
      writer.execute("CREATE TABLE k58_loads (id integer, weight integer)");
      rewriter.execute("BEGIN; ALTER TABLE k58_loads ADD COLUMN sample float8 DEFAULT random()");
      writer.execute("INSERT INTO k58_loads VALUES (1, 1)");
      rewriter.assertFails("40001", "COMMIT");
    }
  }

  /**
   * The rest of binder-10, as in PostgreSQL. With an INSERT, even of no rows, the commit fails with
   * 40001.
   */
  @Test
  void missesAWriteBesideAnEmptyClientCopy() throws SQLException {
    try (SqlClient copier = new SqlClient(cluster.connect(1));
        SqlClient writer = new SqlClient(cluster.connect(2))) {
      writer.execute("CREATE TABLE empty_source AS SELECT 0 AS id");
      copier.execute("BEGIN; SELECT id FROM empty_source WHERE id > 0");
      writer.execute("INSERT INTO empty_source VALUES (1)");
      copier.execute("TRUNCATE empty_source; COMMIT");
      assertThat(writer.queryRows("TABLE empty_source")).isEmpty();
    }
  }

  /** audit-3. PostgreSQL delays the insert until the commit, and then refuses its second value. */
  @Test
  void missesAWriteBesideAClientCopyOfAColumn() throws SQLException {
    try (SqlClient copier = new SqlClient(cluster.connect(1));
        SqlClient writer = new SqlClient(cluster.connect(2))) {
      writer.execute("CREATE TABLE split_loads AS SELECT 1 AS id, 10 AS cost");
      writer.execute("CREATE TABLE split_costs (cost integer)");
      copier.execute("BEGIN");
      String cost = copier.queryValue("SELECT cost FROM split_loads");
      copier.execute("ALTER TABLE split_loads DROP COLUMN cost");
      copier.execute("INSERT INTO split_costs VALUES (" + cost + ")");
      writer.execute("INSERT INTO split_loads VALUES (2, 20)");
      copier.execute("COMMIT");
      assertThat(writer.queryValue("SELECT sum(cost) FROM split_costs"))
          .as(UNEXPECTED_PASS, "audit-3")
          .isEqualTo("10");
    }
  }

  /** columns-leads. PostgreSQL delays the ADD COLUMN until the swap has committed. */
  @Test
  void undoesAColumnThatWasAddedAfterLike() throws SQLException {
    try (SqlClient copier = new SqlClient(cluster.connect(1));
        SqlClient writer = new SqlClient(cluster.connect(2))) {
      writer.execute("CREATE TABLE like_source AS SELECT 1 AS id");
      copier.execute("BEGIN; CREATE TABLE like_copy (LIKE like_source)");
      writer.execute("ALTER TABLE like_source ADD cost integer");
      copier.execute("INSERT INTO like_copy SELECT id FROM like_source");
      copier.execute("DROP TABLE like_source; ALTER TABLE like_copy RENAME TO like_source; COMMIT");
      writer.assertFails("42703", "SELECT cost FROM like_source");
    }
  }

  private static void assertDocumented(Path file) throws IOException {
    String bugId = file.getFileName().toString().replaceFirst("_.*", "");
    assertThat(
            Files.readString(Path.of("../README.md"))
                + Files.readString(Path.of("../docs/known-issues.md")))
        .contains("_" + bugId + ".md)");
  }

  private static List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
