package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A grouped query has the answer of PostgreSQL 15 or of PostgreSQL 18, or raises 0A000; a query
 * that writes each key in one way never does. The answers in which 18 differs from 15 are recorded
 * as hashes. {@code -Dgrouping.postgres18=JDBC_URL} records them again, as a change to the
 * generator, {@code -Drandom.firstSeed} or a higher {@code -Drandom.queryCount} requires.
 */
final class RandomGroupingTest {
  private static final Path RECORDED_HASHES =
      Path.of("src/test/resources/grouping/postgres18_answers.txt");
  private static final int REPORT_INTERVAL = 5;

  @Test
  void answersAsEitherRelease() throws IOException, SQLException {
    GroupingGenerator generator =
        new GroupingGenerator(new Random(Long.getLong("random.firstSeed", 1)));
    List<String> queries =
        IntStream.range(0, Integer.getInteger("random.queryCount", 3000))
            .mapToObj(
                index ->
                    index % REPORT_INTERVAL == 0
                        ? generator.generateReport()
                        : generator.generateRespelling())
            .toList();
    List<QueryOutcome> expected = runQueries(ReferenceServer.getShared().connect(), queries);
    String url = System.getProperty("grouping.postgres18");
    if (url != null) {
      List<QueryOutcome> newer = runQueries(DriverManager.getConnection(url), queries);
      Files.write(
          RECORDED_HASHES,
          IntStream.range(0, queries.size())
              .filter(index -> !newer.get(index).isEquivalent(expected.get(index)))
              .mapToObj(index -> hashAnswer(queries.get(index), newer.get(index)))
              .toList());
    }
    Set<String> recordedHashes = Set.copyOf(Files.readAllLines(RECORDED_HASHES));
    List<QueryOutcome> actual = runQueries(TestCluster.getShared().connect(1), queries);
    List<String> failures = new ArrayList<>();
    for (int index = 0; index < queries.size(); index++) {
      QueryOutcome outcome = actual.get(index);
      // A respelled key may also be recognized where PostgreSQL rejects the query.
      boolean isExcused =
          index % REPORT_INTERVAL != 0
              && (outcome.getSqlState().equals("0A000")
                  || (expected.get(index).error() != null
                      && outcome.getSqlState().matches("00000|42...")));
      if (!isExcused
          && !outcome.isEquivalent(expected.get(index))
          && !recordedHashes.contains(hashAnswer(queries.get(index), outcome))) {
        failures.add(queries.get(index) + "\n  " + outcome.describeDifference(expected.get(index)));
      }
    }
    assertThat(failures).isEmpty();
  }

  private static List<QueryOutcome> runQueries(Connection connection, List<String> queries)
      throws SQLException {
    try (SqlClient client = new SqlClient(connection)) {
      client.execute(GroupingGenerator.TABLE_SQL);
      return queries.stream()
          .map(query -> QueryOutcome.execute(connection, query).sortRows())
          .toList();
    }
  }

  private static String hashAnswer(String query, QueryOutcome outcome) {
    return "%08x".formatted(Objects.hash(query, outcome.getSqlState(), outcome.rows()));
  }
}
