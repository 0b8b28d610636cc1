package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.bench.client.ParallelTasks;
import dev.convoy.bench.client.Sql;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/**
 * Times TPC-H alternately on a running cluster and on the DuckDB in the class path, and compares
 * the answers. The arguments are the cluster's JDBC URL, DuckDB's file, the scale factor, DuckDB's
 * thread count, the run count and optionally query numbers. Both are loaded unless the file exists.
 */
final class TpchBenchmark {
  private static final Set<Integer> SUBQUERY_NUMBERS = Set.of(2, 4, 17, 20, 21, 22);
  private static final int PARTS_PER_SCALE_FACTOR = 4;
  // DuckDB computes averages and quotients in floating point.
  private static final MathContext COMPARED_DIGITS = new MathContext(9);

  private record Run(List<String> rows, double milliseconds) {}

  private TpchBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    String convoyUrl = arguments[0];
    Path duckDbFile = Path.of(arguments[1]).toAbsolutePath();
    double scaleFactor = Double.parseDouble(arguments[2]);
    int threadCount = Integer.parseInt(arguments[3]);
    boolean isLoaded = Files.exists(duckDbFile);
    try (Connection convoy = DriverManager.getConnection(convoyUrl);
        Connection duckDb = DriverManager.getConnection("jdbc:duckdb:" + duckDbFile)) {
      Sql.executeStatement(duckDb, "SET threads = " + threadCount);
      Sql.executeStatement(convoy, "SET convoy.enable_cache = off");
      if (!isLoaded) {
        for (TpchTable<?> table : TpchTable.getTables()) {
          Sql.executeStatement(convoy, Tpch.createDefinition(table));
          Sql.executeStatement(duckDb, Tpch.createDefinition(table));
          int partCount = (int) Math.ceil(scaleFactor * PARTS_PER_SCALE_FACTOR);
          ParallelTasks.runAll(
              threadCount,
              IntStream.rangeClosed(1, partCount)
                  .<Callable<?>>mapToObj(
                      part ->
                          () ->
                              loadPart(convoyUrl, duckDbFile, table, scaleFactor, part, partCount))
                  .toList());
        }
        Sql.executeStatement(convoy, "ANALYZE");
        Sql.executeStatement(duckDb, "CHECKPOINT");
      }
      System.out.println(
          "query: Convoy ms, DuckDB "
              + duckDb.getMetaData().getDatabaseProductVersion()
              + " ms, speedup");
      Map<Integer, Double> speedups = new TreeMap<>();
      for (int number = 1; number <= Tpch.QUERY_COUNT; number++) {
        if (arguments.length == 5
            || List.of(arguments).subList(5, arguments.length).contains(Integer.toString(number))) {
          speedups.put(
              number,
              compareQuery(convoy, duckDb, number, scaleFactor, Integer.parseInt(arguments[4])));
        }
      }
      System.out.printf("geometric mean %.2f", getGeometricMean(speedups.values()));
      speedups.keySet().retainAll(SUBQUERY_NUMBERS);
      System.out.printf(", of the subquery queries %.2f%n", getGeometricMean(speedups.values()));
    }
  }

  private static long loadPart(
      String convoyUrl,
      Path duckDbFile,
      TpchTable<?> table,
      double scaleFactor,
      int part,
      int partCount)
      throws IOException, SQLException {
    Path file = Path.of(duckDbFile + "." + part + ".tbl");
    try (Connection convoy = DriverManager.getConnection(convoyUrl);
        Connection duckDb = DriverManager.getConnection("jdbc:duckdb:" + duckDbFile)) {
      try (Writer output = Files.newBufferedWriter(file)) {
        Tpch.writeRows(table, scaleFactor, part, partCount, output);
      }
      try (Reader rows = Files.newBufferedReader(file)) {
        Tpch.copyRows(convoy, table, rows);
      }
      return Sql.executeStatement(
          duckDb,
          "COPY "
              + table.getTableName()
              + " FROM '"
              + file
              + "' (DELIMITER '|', HEADER false, AUTO_DETECT false)");
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Prints the median times after one untimed run, and returns Convoy's speedup. */
  private static double compareQuery(
      Connection convoy, Connection duckDb, int number, double scaleFactor, int runCount)
      throws SQLException {
    List<String> statements = Tpch.readStatements(number);
    for (String definition : statements.subList(0, statements.size() - 1)) {
      Sql.executeStatement(convoy, definition);
      Sql.executeStatement(duckDb, definition);
    }
    // The specification divides the fraction of query 11 by the scale factor.
    String sql =
        statements
            .getLast()
            .replace("* 0.0001", "* " + BigDecimal.valueOf(0.0001 / scaleFactor).toPlainString());
    double[] times = new double[runCount + 1];
    double[] referenceTimes = new double[runCount + 1];
    for (int index = 0; index <= runCount; index++) {
      Run expected = runQuery(duckDb, sql);
      Run actual = runQuery(convoy, sql);
      assertThat(actual.rows()).as("query " + number).isEqualTo(expected.rows());
      times[index] = actual.milliseconds();
      referenceTimes[index] = expected.milliseconds();
    }
    double time = getMedianAfterFirst(times);
    double referenceTime = getMedianAfterFirst(referenceTimes);
    System.out.printf("q%d: %.0f %.0f %.2f%n", number, time, referenceTime, referenceTime / time);
    return referenceTime / time;
  }

  /** Sorts the rows, because the order of ties is undefined. */
  private static Run runQuery(Connection connection, String sql) throws SQLException {
    long startTime = System.nanoTime();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      double milliseconds = (System.nanoTime() - startTime) / 1e6;
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringBuilder row = new StringBuilder();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          Object value = result.getObject(column);
          row.append(
                  value instanceof Number
                      ? new BigDecimal(value.toString()).round(COMPARED_DIGITS).stripTrailingZeros()
                      : value)
              .append('|');
        }
        rows.add(row.toString());
      }
      return new Run(rows.stream().sorted().toList(), milliseconds);
    }
  }

  private static double getMedianAfterFirst(double[] times) {
    return Arrays.stream(times).skip(1).sorted().toArray()[(times.length - 1) / 2];
  }

  private static double getGeometricMean(Collection<Double> values) {
    return Math.exp(values.stream().mapToDouble(Math::log).average().orElse(Double.NaN));
  }
}
