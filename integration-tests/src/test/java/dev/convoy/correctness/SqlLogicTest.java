package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.Resources;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.File;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the recorded subquery cases under every plan variant on several nodes, and under every
 * strategy on one shard.
 */
final class SqlLogicTest {
  private static final Pattern CREATION = Pattern.compile("(?i)create\\s+(table|view)\\s+(\\w+)");

  private static TestCluster singleShard;

  @BeforeAll
  static void startCluster() {
    singleShard = new TestCluster(1, 1, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    singleShard.close();
  }

  static Stream<Arguments> listRuns() {
    return Stream.of(new File("src/test/resources/sqllogic").list())
        .sorted()
        .map(fileName -> fileName.replace(".slt", ""))
        .filter(name -> name.matches(System.getProperty("sqllogic.files", ".*")))
        .flatMap(
            name ->
                Stream.concat(
                    PlanVariant.STRATEGIES.stream()
                        .map(
                            strategy ->
                                Arguments.of(
                                    name, true, new PlanVariant(strategy, false, false, false, 0))),
                    PlanVariant.listVariants().stream()
                        .map(variant -> Arguments.of(name, false, variant))));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void returnsRecordedResults(String name, boolean usesSingleShard, PlanVariant variant)
      throws SQLException {
    runRecords(
        name,
        usesSingleShard,
        variant,
        (connection, record) -> record.findFailure(connection).stream().toList());
  }

  /**
   * Runs each query under a random plan of each strategy, after indexing the tables that are new.
   */
  @ParameterizedTest
  @ValueSource(strings = {"subquery_traps", "range_correlation", "subquery_edge_cases"})
  void returnsRecordedResultsWithIndexes(String name) throws SQLException {
    Random random = new Random(1);
    List<String> newTables = new ArrayList<>();
    runRecords(
        name,
        false,
        PlanVariant.listVariants().getFirst(),
        (connection, record) -> {
          Matcher creation = CREATION.matcher(record.sql());
          if (creation.lookingAt()
              && creation.group(1).equalsIgnoreCase("table")
              && record.header().contains("ok")
              && !record.sql().contains("replicated")) {
            newTables.add(creation.group(2));
          }
          if (!record.sql().startsWith("SELECT")) {
            return record.findFailure(connection).stream().toList();
          }
          while (!newTables.isEmpty()) {
            RandomIndexes.addIndexes(connection, newTables.removeFirst(), random);
          }
          List<String> failures = new ArrayList<>();
          for (String strategy : PlanVariant.STRATEGIES) {
            PlanVariant variant =
                new PlanVariant(
                    strategy, false, false, false, random.nextInt(1, Integer.MAX_VALUE));
            new SqlClient(connection).execute(variant.toSql());
            record
                .findFailure(connection)
                .ifPresent(failure -> failures.add(variant + ": " + failure));
          }
          return failures;
        });
  }

  /** Runs a record and returns its failures. */
  private interface RecordRunner {
    List<String> runRecord(Connection connection, SqlLogicRecord record) throws SQLException;
  }

  private static void runRecords(
      String name, boolean usesSingleShard, PlanVariant variant, RecordRunner runner)
      throws SQLException {
    List<SqlLogicRecord> records =
        SqlLogicRecord.parseRecords(Resources.readText("/sqllogic/" + name + ".slt"));
    try (Connection connection =
        (usesSingleShard ? singleShard : TestCluster.getShared()).connect(1)) {
      SqlClient client = new SqlClient(connection);
      client.execute(variant.toSql() + "SET statement_timeout = '2min'");
      List<String> failures = new ArrayList<>();
      for (SqlLogicRecord record : records) {
        failures.addAll(runner.runRecord(connection, record));
      }
      for (SqlLogicRecord record : records.reversed()) {
        Matcher creation = CREATION.matcher(record.sql());
        if (creation.lookingAt()) {
          client.execute("DROP " + creation.group(1) + " IF EXISTS " + creation.group(2));
        }
      }
      assertThat(failures).as("%s with %s", name, variant).isEmpty();
    }
  }
}
