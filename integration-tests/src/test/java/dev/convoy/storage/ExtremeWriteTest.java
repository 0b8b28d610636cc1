package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Runs random writes and schema changes with extreme values on a small heap. A statement may be
 * refused, but every logged entry must be applied, also in a replay. {@code -Dextreme.seed} and
 * {@code -Dextreme.tableCount} choose another run.
 */
class ExtremeWriteTest {
  private static final long SEED = Long.getLong("extreme.seed", 3);
  private static final int TABLE_COUNT = Integer.getInteger("extreme.tableCount", 8);
  private static final int STATEMENT_COUNT = 14;

  /** Bad data, a violated constraint, insufficient memory and an exceeded limit. */
  private static final Set<String> REFUSAL_CLASSES = Set.of("22", "23", "53", "54");

  /** The expressions in {@code values} may use the integer {@code i}; the default does not. */
  private record ColumnKind(String type, String defaultValue, List<String> values) {}

  private static final List<ColumnKind> KINDS =
      List.of(
          new ColumnKind(
              "text",
              "'" + "x".repeat(3900) + "'",
              List.of(
                  "md5(i::text)",
                  "repeat(md5(i::text), 60)",
                  "''",
                  "repeat(chr(128512), i % 300)")),
          new ColumnKind(
              "numeric", "7".repeat(9000), List.of("i * 7e-200", "i * 1e1000 + 1", "i / 3.0", "i")),
          new ColumnKind(
              "date",
              "'5874897-12-31'",
              List.of(
                  "DATE '5874897-12-31' + i", "DATE '4713-01-01 BC' + i - 5", "DATE 'infinity'")),
          new ColumnKind(
              "timestamptz",
              "'-infinity'",
              List.of(
                  "TIMESTAMPTZ '294000-12-31 00:00+00' - i * INTERVAL '1 day'",
                  "TIMESTAMPTZ '4713-01-02 00:00+00 BC' + i * INTERVAL '1 second'")),
          new ColumnKind(
              "bigint",
              "-9223372036854775808",
              List.of("9223372036854775807 - i", "(9223372036854775807 - i) * (1 - i % 2 * 2)")),
          new ColumnKind(
              "float8", "'NaN'", List.of("i * 1e300", "'-0'::float8", "'-Infinity'::float8")),
          new ColumnKind(
              "interval", "'178000000 years'", List.of("i * INTERVAL '1000 years -5 days'")),
          new ColumnKind("char(10000)", "'x'", List.of("i::text")),
          new ColumnKind(
              "numeric[]",
              "'{" + "7".repeat(2000) + ",NULL}'",
              List.of("ARRAY[i * 7e-200, NULL, 1e1000 + 1]", "'{}'::numeric[]")));

  private final Random random = new Random(SEED);

  @Test
  void appliesEveryLoggedEntry() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 2, "--memory", "320m")) {
      List<Long> rowCounts = new ArrayList<>();
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        for (int index = 0; index < TABLE_COUNT; index++) {
          rowCounts.add(new RandomTable(client, "extreme_" + index).runStatements());
        }
      }
      ProcessHandle node = cluster.getProcess(1);
      node.destroyForcibly();
      node.onExit().join();
      cluster.startNodes();
      try (SqlClient client = new SqlClient(cluster.connect(1))) {
        for (int index = 0; index < TABLE_COUNT; index++) {
          assertThat(client.queryValue("SELECT count(*) FROM extreme_" + index))
              .isEqualTo(rowCounts.get(index).toString());
        }
      }
      assertThat(Files.readString(cluster.getDirectory().resolve("node-1.log")))
          .doesNotContain(
              "out of memory",
              "Cannot apply entry",
              "OutOfMemoryError",
              "Restarting the replica",
              " ERROR ");
    }
  }

  private <T> T chooseFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** A table with a key column of a random kind, and the row count that its commits give. */
  private final class RandomTable {
    private final SqlClient client;
    private final String name;
    private final List<ColumnKind> columns = new ArrayList<>(List.of(chooseFrom(KINDS)));
    private long rowCount;
    private long nextId;

    RandomTable(SqlClient client, String name) {
      this.client = client;
      this.name = name;
    }

    long runStatements() throws SQLException {
      client.execute(
          "CREATE TABLE %s (id bigint, c0 %s%s)"
              .formatted(
                  name, columns.getFirst().type(), random.nextBoolean() ? " PRIMARY KEY" : ""));
      for (int statement = 0; statement < STATEMENT_COUNT; statement++) {
        switch (random.nextInt(8)) {
          case 0, 1 -> insertRows(chooseFrom(List.of(1, 700, 20_000)), 1);
          case 2 -> insertRows(800, chooseFrom(List.of(5, 60)));
          case 3, 4 -> addColumn();
          case 5 ->
              rowCount -=
                  tryExecute(
                      "DELETE FROM %s WHERE id %% 7 = %d".formatted(name, random.nextInt(7)));
          case 6 -> tryExecute("UPDATE %s SET id = id + 1 WHERE id %% 500 = 3".formatted(name));
          default -> tryExecute("ANALYZE " + name);
        }
      }
      return rowCount;
    }

    private void addColumn() throws SQLException {
      ColumnKind kind = chooseFrom(KINDS);
      String sql =
          "ALTER TABLE %s ADD COLUMN c%d %s DEFAULT %s"
              .formatted(name, columns.size(), kind.type(), kind.defaultValue());
      if (tryExecuteAll(List.of(sql)) >= 0) {
        columns.add(kind);
        insertRows(20, 1);
      }
    }

    /** Some inserts repeat the first values, and so their keys. */
    private void insertRows(int batchRowCount, int batchCount) throws SQLException {
      String values =
          columns.stream().map(kind -> chooseFrom(kind.values())).collect(Collectors.joining(", "));
      List<String> inserts = new ArrayList<>();
      for (int batch = 0; batch < batchCount; batch++) {
        long firstId = batchCount == 1 && random.nextInt(4) == 0 ? 0 : nextId;
        inserts.add(
            "INSERT INTO %s SELECT i, %s FROM generate_series(%d, %d) i"
                .formatted(name, values, firstId, firstId + batchRowCount - 1));
        nextId += batchRowCount;
      }
      rowCount += Math.max(0, tryExecuteAll(inserts));
    }

    /** Returns the number of changed rows, which is 0 after a refusal. */
    private long tryExecute(String sql) throws SQLException {
      return Math.max(0, tryExecuteAll(List.of(sql)));
    }

    /** Runs one transaction. Returns the number of changed rows, or -1 after a refusal. */
    private long tryExecuteAll(List<String> statements) throws SQLException {
      long changedCount = 0;
      client.execute("BEGIN");
      try {
        for (String sql : statements) {
          changedCount += client.execute(sql);
        }
        client.execute("COMMIT");
        return changedCount;
      } catch (SQLException e) {
        if (!REFUSAL_CLASSES.contains(e.getSQLState().substring(0, 2))) {
          throw new SQLException(
              "seed %d: %.200s".formatted(SEED, statements.getFirst()), e.getSQLState(), e);
        }
        client.execute("ROLLBACK");
        return -1;
      }
    }
  }
}
