package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares generated queries with PostgreSQL, each under a plan variant drawn from its seed. The
 * system properties {@code random.firstSeed}, {@code random.queryCount} , {@code random.rowFactor},
 * {@code random.timeoutSeconds} and {@code random.threadCount} set the size of the run.
 */
final class RandomQueryTest {
  private static final int QUERIES_PER_DATA_SET = 500;
  private static final int MAX_MISMATCH_COUNT = 12;

  /**
   * The errors that the generator intends. With any other, PostgreSQL rejected the query or timed
   * out.
   */
  private static final Set<String> COMPARED_STATES = Set.of("00000", "21000", "22012");

  private static final String TIMEOUT_STATE = "57014";

  /** Their count is coprime to the periods by which a seed selects its plan variant. */
  private static final List<String> TIME_ZONES =
      List.of("UTC", "Europe/Berlin", "America/New_York", "Asia/Tokyo", "Australia/Lord_Howe");

  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final List<String> mismatches = new CopyOnWriteArrayList<>();
  private LongFunction<Fragment> generator =
      seed -> new QueryGenerator(seed, false).createStatement();

  @Test
  void matchesReference() throws Exception {
    compareQueries(2000);
  }

  @Test
  void matchesReferenceWithRecursion() throws Exception {
    generator = seed -> new QueryGenerator(seed, true).createStatement();
    compareQueries(300);
  }

  @Test
  void matchesReferenceWhereRewritesCanDiffer() throws Exception {
    generator = seed -> new RewriteGenerator(seed).createStatement();
    compareQueries(600);
  }

  private void compareQueries(long defaultQueryCount) throws Exception {
    long firstSeed = Long.getLong("random.firstSeed", 0);
    long queryCount = Long.getLong("random.queryCount", defaultQueryCount);
    for (long start = firstSeed;
        start < firstSeed + queryCount && mismatches.size() < MAX_MISMATCH_COUNT;
        start += QUERIES_PER_DATA_SET) {
      runDataSet(start, Math.min(start + QUERIES_PER_DATA_SET, firstSeed + queryCount));
    }
    System.out.println("Random queries by PostgreSQL's outcome: " + new TreeMap<>(counts));
    assertThat(String.join("\n", mismatches)).isEmpty();
    assertThat(counts.getOrDefault("rows", 0L))
        .as("queries that return rows")
        .isGreaterThan((queryCount - counts.getOrDefault(TIMEOUT_STATE, 0L)) / 3);
  }

  private void runDataSet(long start, long end) throws Exception {
    long dataSeed = start / QUERIES_PER_DATA_SET;
    try (SqlClient reference = new SqlClient(ReferenceServer.getShared().connect());
        SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1))) {
      reference.execute(
          RandomTables.createScript(dataSeed, false)
              + RewriteGenerator.createScript(dataSeed)
              + "CREATE INDEX ON skewed (k); CREATE INDEX ON mixed (k); CREATE INDEX ON sparse (k); ANALYZE");
      convoy.execute(
          RandomTables.createScript(dataSeed, true) + RewriteGenerator.createScript(dataSeed));
      convoy.execute("ANALYZE zoned");
    }
    if (dataSeed % 2 == 1) {
      try (Connection convoy = TestCluster.getShared().connect(1)) {
        RandomTables.addIndexes(convoy, dataSeed);
      }
    }
    AtomicLong nextSeed = new AtomicLong(start);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Boolean>> clients =
          IntStream.range(0, Integer.getInteger("random.threadCount", 3))
              .<Callable<Boolean>>mapToObj(index -> () -> runClient(1 + index % 3, nextSeed, end))
              .toList();
      for (Future<Boolean> client : executor.invokeAll(clients)) {
        client.get();
      }
    }
  }

  private boolean runClient(int nodeId, AtomicLong nextSeed, long end)
      throws IOException, SQLException {
    try (Connection reference = ReferenceServer.getShared().connect();
        Connection convoy = TestCluster.getShared().connect(nodeId)) {
      new SqlClient(reference).execute("SET statement_timeout = '1s'");
      new SqlClient(convoy)
          .execute(
              "SET statement_timeout = '" + Integer.getInteger("random.timeoutSeconds", 60) + "s'");
      for (long seed = nextSeed.getAndIncrement();
          seed < end && mismatches.size() < MAX_MISMATCH_COUNT;
          seed = nextSeed.getAndIncrement()) {
        checkQuery(seed, reference, convoy);
      }
    }
    return true;
  }

  private void checkQuery(long seed, Connection reference, Connection convoy) throws SQLException {
    Fragment query = generator.apply(seed);
    String setTimeZone =
        "SET TIME ZONE '" + TIME_ZONES.get(Math.floorMod(seed, TIME_ZONES.size())) + "';";
    new SqlClient(reference).execute(setTimeZone);
    new SqlClient(convoy).execute(setTimeZone);
    QueryOutcome expected = execute(reference, query);
    counts.merge(
        expected.error() != null
            ? expected.getSqlState()
            : expected.rows().isEmpty() ? "empty" : "rows",
        1L,
        Long::sum);
    if (!COMPARED_STATES.contains(expected.getSqlState())) {
      return;
    }
    SplittableRandom random = new SplittableRandom(~seed);
    PlanVariant variant =
        new PlanVariant(
            PlanVariant.STRATEGIES.get((int) (seed % 4)),
            random.nextInt(8) == 0,
            random.nextInt(8) == 0,
            seed / 4 % 4 == 0,
            random.nextInt(3) == 0 ? 0 : seed + 1);
    // With verified plans, the optimizer sees parameters in place of most constants.
    boolean isVerified =
        random.nextInt(Integer.getInteger("random.queriesPerVerifiedPlan", 8)) == 0;
    String setVariant = variant.toSql() + "SET convoy.verify_plans = " + isVerified + ";";
    new SqlClient(convoy).execute(setVariant);
    QueryOutcome actual = execute(convoy, query);
    if (actual.isEquivalent(expected)) {
      return;
    }
    if (actual.getSqlState().equals(TIMEOUT_STATE) || actual.getSqlState().startsWith("08")) {
      mismatches.add(
          "seed "
              + seed
              + ": "
              + setTimeZone
              + setVariant
              + "\n"
              + query.toSql()
              + ";\n"
              + actual.describeDifference(expected));
      System.out.println(mismatches.getLast());
      return;
    }
    Fragment minimal =
        shrinkQuery(
            query,
            candidate -> {
              QueryOutcome candidateExpected = execute(reference, candidate);
              if (!candidateExpected.getSqlState().equals(expected.getSqlState())) {
                return false;
              }
              QueryOutcome candidateActual = execute(convoy, candidate);
              return candidateActual.getSqlState().equals(actual.getSqlState())
                  && !candidateActual.isEquivalent(candidateExpected);
            });
    mismatches.add(
        "seed "
            + seed
            + ": "
            + setTimeZone
            + setVariant
            + "\n"
            + minimal.toSql()
            + ";\n"
            + execute(convoy, minimal).describeDifference(execute(reference, minimal)));
  }

  private static Fragment shrinkQuery(Fragment query, Predicate<Fragment> isMismatch) {
    Fragment smallest = query;
    while (true) {
      int length = smallest.toSql().length();
      Optional<Fragment> smaller =
          smallest
              .listSimplifications()
              .filter(candidate -> candidate.toSql().length() < length)
              .filter(isMismatch)
              .findFirst();
      if (smaller.isEmpty()) {
        return smallest;
      }
      smallest = smaller.get();
    }
  }

  private static QueryOutcome execute(Connection connection, Fragment query) {
    String sql = query.toSql();
    List<String> statements = sql.lines().toList();
    if (statements.size() == 1 && !sql.contains(" RETURNING ")) {
      return QueryOutcome.execute(connection, sql).sortRows();
    }
    QueryOutcome.execute(connection, "BEGIN");
    QueryOutcome outcome =
        statements.stream()
            .map(statement -> QueryOutcome.execute(connection, statement))
            .toList()
            .getLast()
            .sortRows();
    QueryOutcome.execute(connection, "ROLLBACK");
    return outcome;
  }
}
