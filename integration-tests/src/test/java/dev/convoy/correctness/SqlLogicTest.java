package dev.convoy.correctness;

import static dev.convoy.correctness.SqlLogicFiles.CREATION;
import static dev.convoy.correctness.SqlLogicFiles.listFileNames;
import static dev.convoy.correctness.SqlLogicFiles.listFileRuns;
import static dev.convoy.correctness.SqlLogicFiles.runFile;
import static dev.convoy.correctness.SqlLogicFiles.runRecords;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * Runs the recorded cases under every strategy, on several nodes and on one shard. The other plan
 * variants have their own classes, so that they run in parallel.
 */
final class SqlLogicTest {
  private static final Pattern SIDE_EFFECT =
      Pattern.compile("(?i)nextval|setval|set_config|\\binto\\b|last_query");

  private static TestCluster singleShard;
  private static TestCluster withGateway;

  @BeforeAll
  static void startCluster() {
    singleShard = new TestCluster(1, 1, "--replicas", "1");
    withGateway = TestCluster.startWithGateway();
  }

  @AfterAll
  static void stopCluster() {
    singleShard.close();
    withGateway.close();
  }

  /** By default, the files in which definitions, roles and settings change between queries. */
  static Stream<String> listVerifiedFileNames() {
    String pattern =
        System.getProperty(
            "random.verifiedFiles", ".*(polic|function_|sql_f|search_path|settings|enums).*");
    return listFileNames().filter(name -> name.matches(pattern));
  }

  static Stream<Arguments> listRuns() {
    return listFileRuns(
        variant ->
            !variant.hasMinimalBudget()
                && !variant.forcesSpilling()
                && !variant.forcesReplanning());
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void returnsRecordedResults(String name, PlanVariant variant) throws SQLException {
    runFile(name, TestCluster.getShared(), variant);
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void returnsRecordedResultsOnOneShard(String name, PlanVariant variant) throws SQLException {
    runFile(name, singleShard, variant);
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
        TestCluster.getShared(),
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

  /**
   * The first execution of a query gets a remote plan, and the next ones a reused plan. The last
   * query also runs after each later statement, which may have outdated its plan.
   */
  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listVerifiedFileNames")
  void returnsRecordedResultsWithVerifiedPlans(String name) throws SQLException {
    AtomicBoolean isFirstRecord = new AtomicBoolean(true);
    AtomicReference<String> lastQuery = new AtomicReference<>();
    runRecords(
        name,
        withGateway,
        PlanVariant.listVariants().getFirst(),
        (connection, record) -> {
          if (isFirstRecord.getAndSet(false)) {
            // With a custom setting, the plan of a query without parameters is reused too.
            new SqlClient(connection)
                .execute(
                    "SET convoy.verify_plans = on; SET convoy.false_node_count = 32; SET test.reuses_plans = on");
          }
          // The views and functions of these files can call nextval.
          if (name.contains("sequence") || !isIdle(connection)) {
            return record.findFailure(connection).stream().toList();
          }
          List<String> failures = new ArrayList<>(record.findFailure(connection).stream().toList());
          if (record.sql().matches("(?s)(SELECT|TABLE) [^;]*")
              && !SIDE_EFFECT.matcher(record.sql()).find()) {
            lastQuery.set(record.sql());
            record.findFailure(connection).ifPresent(failures::add);
          } else if (lastQuery.get() != null && isIdle(connection)) {
            SQLException error = QueryOutcome.execute(connection, lastQuery.get()).error();
            if (error != null && "XX000".equals(error.getSQLState())) {
              failures.add("after line " + record.lineNumber() + ": " + error.getMessage());
            }
          }
          return failures;
        });
  }

  private static boolean isIdle(Connection connection) throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE;
  }
}
