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
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;

/** Lists and runs the files in {@code sqllogic/}. */
final class SqlLogicFiles {
  static final Pattern CREATION = Pattern.compile("(?i)create\\s+(table|view)\\s+(\\w+)");

  private SqlLogicFiles() {}

  static Stream<String> listFileNames() {
    return Stream.of(new File("src/test/resources/sqllogic").list())
        .sorted()
        .map(fileName -> fileName.replace(".slt", ""))
        .filter(name -> name.matches(System.getProperty("sqllogic.files", ".*")));
  }

  /** Pairs each file name with each plan variant that {@code filter} accepts. */
  static Stream<Arguments> listFileRuns(Predicate<PlanVariant> filter) {
    return listFileNames()
        .flatMap(
            name ->
                PlanVariant.listVariants().stream()
                    .filter(filter)
                    .map(variant -> Arguments.of(name, variant)));
  }

  static void runFile(String name, TestCluster cluster, PlanVariant variant) throws SQLException {
    runRecords(
        name,
        cluster,
        variant,
        (connection, record) -> record.findFailure(connection).stream().toList());
  }

  /** Runs a record and returns its failures. */
  interface RecordRunner {
    List<String> runRecord(Connection connection, SqlLogicRecord record) throws SQLException;
  }

  static void runRecords(String name, TestCluster cluster, PlanVariant variant, RecordRunner runner)
      throws SQLException {
    List<SqlLogicRecord> records =
        SqlLogicRecord.parseRecords(Resources.readText("/sqllogic/" + name + ".slt"));
    try (Connection connection = cluster.connect(1)) {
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
