package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Random changes by primary key give PostgreSQL's results, and so do lookups and aggregates in the
 * writing transaction, at the latest snapshot and at a retained one, beside flushes and merges.
 */
@Timeout(600)
final class RandomKeyedChangeTest {
  private static final long SEED = Long.getLong("random.seed", 1);
  private static final int TRANSACTION_COUNT = Integer.getInteger("random.transactionCount", 12);
  private static final int LOAD_COUNT = 3;
  private static final int ROWS_PER_LOAD = 10_000;
  // A fifth of the key numbers have no row at first.
  private static final int NUMBER_COUNT = LOAD_COUNT * ROWS_PER_LOAD * 5 / 4;
  private static final int FREQUENT_NUMBER_COUNT = 40;
  // The largest gives each shard a segment, and the others recent rows.
  private static final int[] BATCH_SIZES = {1, 5, 100, 700, 900, 1500};

  /** A primary key, and the expressions that compute it from the bigint {@code n}. */
  enum KeyKind {
    ASCENDING("id bigint", "id", "n"),
    RANDOM_BIGINT("id bigint", "id", "(n * 2654435761 % 4294967311 - 2147483655) * 4294967231"),
    UUID("id uuid", "id", "md5(n::text)::uuid"),
    TEXT("id text", "id", "'shipment/' || left(md5(n::text), 14 + (n % 9)::integer)"),
    NUMBERED_TEXT("id text", "id", "'INV-' || lpad(n::text, 7, '0')"),
    COMPOSITE("part integer, id bigint", "part, id", "(n % 3)::integer, n / 3");

    final String definitions;
    final String columns;
    final String expressions;

    KeyKind(String definitions, String columns, String expressions) {
      this.definitions = definitions;
      this.columns = columns;
      this.expressions = expressions;
    }

    String qualifyColumns(String alias) {
      return "(" + columns.replaceAll("\\w+", alias + ".$0") + ")";
    }
  }

  /** One session on each server. */
  private record SessionPair(SqlClient convoy, SqlClient postgres) implements AutoCloseable {
    static SessionPair connect(TestCluster cluster, int nodeId) throws IOException, SQLException {
      return new SessionPair(
          new SqlClient(cluster.connect(nodeId)),
          new SqlClient(ReferenceServer.getShared().connect()));
    }

    /** Only a duplicate key may fail {@code sql}. */
    QueryOutcome compareOutcomes(String sql) {
      QueryOutcome expected = QueryOutcome.execute(postgres.connection(), sql).sortRows();
      QueryOutcome actual = QueryOutcome.execute(convoy.connection(), sql).sortRows();
      assertThat(actual.isEquivalent(expected) && expected.getSqlState().matches("00000|23505"))
          .withFailMessage(
              () -> "seed %d: %s\n%s".formatted(SEED, sql, actual.describeDifference(expected)))
          .isTrue();
      return expected;
    }

    @Override
    public void close() throws SQLException {
      convoy.close();
      postgres.close();
    }
  }

  @Test
  void matchesPostgres() throws InterruptedException, ExecutionException {
    try (TestCluster cluster = new TestCluster(3, 2);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> runs = new ArrayList<>();
      for (KeyKind key : KeyKind.values()) {
        runs.add(
            executor.submit(
                () -> {
                  runWorkload(cluster, key);
                  return null;
                }));
      }
      for (Future<?> run : runs) {
        run.get();
      }
    }
  }

  private static void runWorkload(TestCluster cluster, KeyKind key)
      throws IOException, SQLException {
    Workload workload = new Workload(key, "keyed_" + key, new Random(31 * SEED + key.ordinal()));
    try (SessionPair writer = SessionPair.connect(cluster, 1);
        SessionPair latest = SessionPair.connect(cluster, 2);
        SessionPair retained = SessionPair.connect(cluster, 3)) {
      workload.createTable(writer);
      for (int transaction = 0; transaction < TRANSACTION_COUNT; transaction++) {
        if (transaction % 6 == 0) {
          retained.compareOutcomes("BEGIN ISOLATION LEVEL REPEATABLE READ");
          workload.compareReads(retained);
        }
        workload.runTransaction(writer);
        workload.compareReads(latest);
        if (transaction % 6 == 3) {
          workload.compareReads(retained);
          retained.compareOutcomes("COMMIT");
        }
      }
      workload.compareAllRows(latest);
    }
  }

  private record Workload(KeyKind key, String table, Random random) {
    private static final String VALUE_COLUMNS = "number, customer, day, status, amount";

    void createTable(SessionPair sessions) throws SQLException {
      String definition =
          """
          CREATE TABLE %s (%s, number bigint NOT NULL, customer integer NOT NULL, day date NOT NULL,
            status text, amount numeric(12, 2), PRIMARY KEY (%s))"""
              .formatted(table, key.definitions, key.columns);
      sessions.postgres().execute(definition);
      sessions.convoy().execute(definition + " WITH (shard_key = 'id', sort_key = 'day')");
      sessions.compareOutcomes(
          "CREATE INDEX %1$s_customer ON %1$s (customer, day) INCLUDE (status, amount)"
              .formatted(table));
      sessions.compareOutcomes(
          "CREATE INDEX %1$s_open ON %1$s (number) INCLUDE (amount) WHERE status = 's1'"
              .formatted(table));
      for (int load = 0; load < LOAD_COUNT; load++) {
        String numbers =
            "generate_series(%d::bigint, %d)"
                .formatted(load * ROWS_PER_LOAD, (load + 1) * ROWS_PER_LOAD - 1);
        sessions.compareOutcomes("INSERT INTO " + table + " " + generateRows(numbers));
      }
      sessions.postgres().execute("ANALYZE " + table);
    }

    void runTransaction(SessionPair sessions) {
      sessions.compareOutcomes("BEGIN");
      for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
        sessions.compareOutcomes("SAVEPOINT change");
        if (sessions.compareOutcomes(generateChange()).error() != null || random.nextInt(8) == 0) {
          sessions.compareOutcomes("ROLLBACK TO change");
        }
      }
      compareReads(sessions);
      sessions.compareOutcomes(random.nextInt(6) == 0 ? "ROLLBACK" : "COMMIT");
    }

    private String generateChange() {
      String rows = generateRows(generateNumbers());
      String source = "(%s) AS s (%s, %s)".formatted(rows, key.columns, VALUE_COLUMNS);
      String match = key.qualifyColumns("t") + " = " + key.qualifyColumns("s");
      return switch (random.nextInt(10)) {
        case 0 -> "INSERT INTO %s %s".formatted(table, rows);
        case 1 -> "INSERT INTO %s %s ON CONFLICT DO NOTHING RETURNING *".formatted(table, rows);
        case 2 ->
            "DELETE FROM %s t USING %s WHERE %s RETURNING t.*".formatted(table, source, match);
        case 3 ->
            "UPDATE %s t SET status = s.status, customer = s.customer FROM %s WHERE %s RETURNING t.*"
                .formatted(table, source, match);
        case 4 -> generateKeyChange();
        case 5, 6 ->
            """
            MERGE INTO %s t USING %s ON %s
            WHEN MATCHED AND s.status IS NULL THEN DELETE
            WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount, status = s.status
            WHEN NOT MATCHED THEN INSERT VALUES (%s)"""
                .formatted(
                    table,
                    source,
                    match,
                    (key.columns + ", " + VALUE_COLUMNS).replaceAll("\\w+", "s.$0"));
        default ->
            """
            INSERT INTO %s AS t %s ON CONFLICT (%s)
            DO UPDATE SET status = excluded.status, amount = t.amount + 1 RETURNING *"""
                .formatted(table, rows, key.columns);
      };
    }

    /** No new key is also an old one, so that the order of the uniqueness checks is irrelevant. */
    private String generateKeyChange() {
      return """
          UPDATE %s t SET number = s.n, %s
          FROM (SELECT %s, n, old FROM (SELECT old + %d AS n, old FROM %s AS old WHERE old %% 2 = 0) AS numbers)
            AS s (%s, n, old)
          WHERE t.number = s.old RETURNING t.*"""
          .formatted(
              table,
              key.columns.replaceAll("\\w+", "$0 = s.$0"),
              key.expressions,
              random.nextInt(4) == 0 ? 1 : 2 * random.nextInt(NUMBER_COUNT, 9 * NUMBER_COUNT) + 1,
              generateNumbers(),
              key.columns);
    }

    /** Returns a table function of distinct key numbers. */
    private String generateNumbers() {
      return IntStream.generate(
              () -> random.nextInt(random.nextInt(4) == 0 ? FREQUENT_NUMBER_COUNT : NUMBER_COUNT))
          .distinct()
          .limit(BATCH_SIZES[random.nextInt(BATCH_SIZES.length)])
          .mapToObj(Integer::toString)
          .collect(Collectors.joining(",", "unnest('{", "}'::bigint[])"));
    }

    private String generateRows(String numbers) {
      return """
          SELECT %s, n, ((n * n + %2$d) %% 211)::integer, date '2026-01-01' + (n / 5000)::integer,
            's' || nullif((n + %2$d) %% 5, 0), nullif((n + %2$d) %% 1000, 7) * 0.25
          FROM %3$s AS n"""
          .formatted(key.expressions, random.nextInt(1000), numbers);
    }

    void compareReads(SessionPair sessions) {
      String keys = "SELECT %s FROM %s AS n".formatted(key.expressions, generateNumbers());
      String literals =
          QueryOutcome.execute(sessions.postgres().connection(), keys + " LIMIT 200")
              .rows()
              .stream()
              .map(row -> "('" + row.replace("\t", "', '") + "')")
              .collect(Collectors.joining(", "));
      String aggregates = "count(*), count(status), sum(amount), min(amount), max(amount)";
      for (String sql :
          List.of(
              "SELECT * FROM %s WHERE (%s) IN (%s)"
                  .formatted(table, key.columns, random.nextBoolean() ? keys : literals),
              "SELECT day, %s FROM %s WHERE customer = %d GROUP BY day"
                  .formatted(aggregates, table, random.nextInt(211)),
              "SELECT %s, %s FROM %s GROUP BY 1"
                  .formatted(
                      random.nextBoolean() ? "customer" : "number % 7", aggregates, table))) {
        sessions.compareOutcomes(sql);
      }
    }

    void compareAllRows(SessionPair sessions) throws SQLException {
      sessions.compareOutcomes("TABLE " + table);
      compareIndexRows(sessions, "customer", "customer, day, status, amount", "true");
      compareIndexRows(sessions, "open", "number, amount", "status = 's1'");
    }

    private void compareIndexRows(
        SessionPair sessions, String suffix, String columns, String predicate) throws SQLException {
      String query = "SELECT " + columns + " FROM %s ORDER BY " + columns;
      assertThat(
              sessions.convoy().queryRows(query.formatted("convoy_index." + table + "_" + suffix)))
          .isEqualTo(sessions.postgres().queryRows(query.formatted(table + " WHERE " + predicate)));
    }
  }
}
