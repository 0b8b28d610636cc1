package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the queries outside the mix that return many rows or read the whole history. */
@Command(
    name = "questions",
    description =
        "Times queries that return millions of rows or read the whole history. May run beside"
            + " 'run'. Exits with 1 if an answer is wrong.")
public final class QuestionsCommand implements Callable<Integer> {
  static final List<String> NAMES =
      List.of(
          "all_above_average",
          "never_late_last_week",
          "never_late_ever",
          "first_time_customers",
          "first_shipments");
  // The newest day that no driver writes to, so that the answers do not depend on the run logs.
  static final int DAY = DataSet.LAST_DAY - WriteGenerator.RECENT_DAY_COUNT;
  private static final int WINDOW_DAY_COUNT = 30;
  private static final int FETCH_ROW_COUNT = 100_000;
  private static final int WARM_UP_QUERY_COUNT = 20;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  @Mixin private ConnectionOptions cluster = new ConnectionOptions();
  @Mixin private DataOptions dataOptions = new DataOptions();

  @Option(names = "--questions", split = ",", description = "The questions to ask.")
  private List<String> names = NAMES;

  @Option(
      names = "--runs",
      description = "Runs of each question and cache setting, each on the next host.")
  private int runCount = 3;

  @Option(
      names = "--cache",
      split = ",",
      description = "The values of convoy.enable_cache: off, on or both.")
  private List<RunCommand.CacheSetting> cacheSettings = List.of(RunCommand.CacheSetting.OFF);

  @Option(names = "--timeout", description = "Seconds after which a statement fails.")
  private int timeoutSeconds = 120;

  @Option(names = "--verify", description = "Afterwards compares the answers with DuckDB's.")
  private boolean verifies;

  @Option(names = "--scratch", description = "The directory for the reference's temporary files.")
  private Path scratchDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    if (!NAMES.containsAll(names)) {
      throw new IllegalArgumentException("--questions " + names + " must be among " + NAMES);
    }
    System.out.printf(
        "%-22s %5s %9s %12s %11s %8s %13s  %s%n",
        "", "cache", "rows", "first row ms", "last row ms", "core-s", "client CPU ms", "SHA-256");
    warmUpClient();
    Map<String, Set<String>> digests = new LinkedHashMap<>();
    for (String name : names) {
      for (RunCommand.CacheSetting cache : cacheSettings) {
        for (int run = 0; run < runCount; run++) {
          digests.computeIfAbsent(name, _ -> new HashSet<>()).add(runQuestion(name, cache, run));
        }
      }
    }
    return verifies && !verifyAnswers(digests) ? 1 : 0;
  }

  static String readSql(String name) {
    return QueryTemplate.readResource("questions/" + name + ".sql")
        .orElseThrow()
        .replace("{day}", LocalDate.ofEpochDay(DAY).toString());
  }

  /**
   * Reads generated rows from the last host. Uncompiled, the JDBC driver and the JDK's TLS would be
   * slower than the server (journal/decisions/execution/large_results.md).
   */
  private void warmUpClient() throws SQLException {
    try (Connection connection = cluster.openStreamingConnection(cluster.getHostCount() - 1)) {
      for (int index = 0; index < WARM_UP_QUERY_COUNT; index++) {
        Sql.queryText(
            connection,
            "SELECT n, repeat('x', 40) FROM generate_series(1, " + FETCH_ROW_COUNT + ") n");
      }
    }
  }

  /** Prints the times of one run, and returns the digest of its answer. */
  private String runQuestion(String name, RunCommand.CacheSetting cache, int hostIndex)
      throws SQLException {
    try (Connection connection = cluster.openStreamingConnection(hostIndex);
        Statement statement = connection.createStatement()) {
      statement.execute("SET convoy.enable_cache = " + cache);
      statement.execute("SET statement_timeout = " + timeoutSeconds * 1000L);
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROW_COUNT);
      StringBuilder text = new StringBuilder();
      long rowCount = 0;
      long startTime = System.nanoTime();
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      long firstRowTime;
      try (ResultSet rows = statement.executeQuery(readSql(name))) {
        firstRowTime = System.nanoTime();
        for (int columnCount = rows.getMetaData().getColumnCount(); rows.next(); rowCount++) {
          Sql.appendRow(rows, columnCount, text);
        }
      }
      long lastRowTime = System.nanoTime();
      long clientCpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
      String digest = computeDigest(text.toString());
      System.out.printf(
          Locale.ROOT,
          "%-22s %5s %9d %12.0f %11.0f %8.2f %13.0f  %s%n",
          name,
          cache.name().toLowerCase(Locale.ROOT),
          rowCount,
          (firstRowTime - startTime) / 1e6,
          (lastRowTime - startTime) / 1e6,
          StatementCounters.read(connection).cpuMilliseconds() / 1e3,
          clientCpuNanos / 1e6,
          digest);
      return digest;
    }
  }

  private boolean verifyAnswers(Map<String, Set<String>> digests)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    DataSet data = dataOptions.getDataSet();

    boolean areAllRight = true;
    try (Reference reference = new Reference(scratchDirectory)) {
      loadReference(reference, data);
      for (Map.Entry<String, Set<String>> entry : digests.entrySet()) {
        String expected = computeDigest(reference.queryRows(readSql(entry.getKey())));
        boolean isRight = entry.getValue().equals(Set.of(expected));
        System.out.println(
            entry.getKey()
                + (isRight ? ": every answer is right" : ": WRONG, expected " + expected));
        areAllRight &= isRight;
      }
    }
    return areAllRight;
  }

  static void loadReference(Reference reference, DataSet data)
      throws IOException, SQLException, ExecutionException, InterruptedException {
    int firstDay = Math.max(data.getFirstDay(), DAY - WINDOW_DAY_COUNT);
    reference.loadDays(data, firstDay, DAY + 1, DAY);
    reference.loadShipments(data, DecisiveShipments.findIds(data, firstDay, DAY));
  }

  private static String computeDigest(String rows) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(rows.getBytes(UTF_8)), 0, 8);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
