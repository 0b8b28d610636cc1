package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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

  private static void assertDocumented(Path file) throws IOException {
    String bugId = file.getFileName().toString().replaceFirst("_.*", "");
    if (!Files.readString(Path.of("../docs/known-issues.md")).contains("_" + bugId + ".md)")) {
      KnownIssues.assertDocumented(bugId);
    }
  }

  private static List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
