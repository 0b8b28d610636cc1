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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the cases of expressions that can fail whose tables or results are too large to repeat under
 * every plan variant.
 */
final class LargeErrorCasesTest {
  static List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/error-values"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void returnsRecordedResults(Path file) throws IOException, SQLException {
    try (Connection connection = TestCluster.getShared().connect(1)) {
      SqlClient client = new SqlClient(connection);
      client.execute("CREATE SCHEMA error_cases; SET search_path = error_cases");
      try {
        for (SqlLogicRecord record : SqlLogicRecord.parseRecords(Files.readString(file))) {
          assertThat(record.findFailure(connection)).as("%s", file).isEmpty();
        }
      } finally {
        client.execute("DROP SCHEMA error_cases CASCADE");
      }
    }
  }
}
