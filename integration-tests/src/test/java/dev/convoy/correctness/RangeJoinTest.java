package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares generated subqueries over a range of their own table with PostgreSQL, under random
 * costs.
 */
class RangeJoinTest {
  private static final int QUERY_COUNT = 120;
  private static final int PLAN_COUNT = 4;

  /**
   * Half of the keys are 1. Keys, positions and amounts include NULL, and the latter two include
   * negative values.
   */
  private static final String SCHEMA =
      """
      DROP TABLE IF EXISTS range_events;
      CREATE TABLE range_events (id integer PRIMARY KEY, k integer, kind text, position integer, stamp timestamp, day date, amount numeric(8, 2));
      INSERT INTO range_events
      SELECT n, CASE WHEN n % 10 < 5 THEN 1 WHEN n % 10 > 5 THEN n % 13 END, nullif(chr(97 + n * 7 % 4), 'd'),
             nullif(n * 7919 % 211 - 100, 7), TIMESTAMP '2026-01-01' + nullif(n * 131 % 240, 100) * INTERVAL '1 hour',
             DATE '2026-01-01' + n * 131 % 240 / 24, nullif(n * 31 % 97 - 30, 5) * 0.25
      FROM generate_series(1, 600) n;
      ANALYZE range_events
      """;

  @BeforeAll
  static void createTable() throws IOException, SQLException {
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      for (String statement : SCHEMA.split(";", -1)) {
        convoy.execute(statement);
        reference.execute(statement);
      }
    }
    try (Connection convoy = TestCluster.getShared().connect(1)) {
      RandomIndexes.addIndexes(convoy, "range_events", List.of("(k, stamp)"), new Random(1));
      // Spreads 1 and NULL in any case, and moves two thirds of their rows to their slices.
      new SqlClient(convoy)
          .execute(
              "BEGIN; INSERT INTO range_events (id, k) SELECT -n, nullif(n % 2, 0) FROM generate_series(1, 20000) n; ROLLBACK; UPDATE range_events SET k = k WHERE id % 3 > 0");
    }
  }

  @Test
  void joinsSpreadKeysByTimeSlices() throws IOException, SQLException {
    String plans =
        compareQueries(
            "unnest",
            true,
            random -> {
              String correlation =
                  pick(random, "p.k = s.k AND ", "p.k IS NOT DISTINCT FROM s.k AND ")
                      + createCorrelation(random, "stamp")
                          .replace("5 hours", "16 hours")
                          .replace(" + 1", "");
              String subquery =
                  pick(
                      random,
                      "avg(p.amount) @",
                      "count(*) @",
                      "min(p.kind) @",
                      "sum(p.id) FILTER (WHERE p.amount > 2) @",
                      "max(p.stamp) @",
                      "p.id @ ORDER BY p.stamp DESC, p.kind, p.id LIMIT 1",
                      "p.kind @ ORDER BY p.stamp, p.id DESC LIMIT 1");
              return "SELECT s.id, s.kind, (SELECT %s) FROM range_events s WHERE %s"
                  .formatted(
                      subquery.replace("@", "FROM range_events p WHERE " + correlation),
                      createOuterFilter(random)
                          + pick(
                              random,
                              "",
                              " AND s.k IN (SELECT id FROM range_events WHERE id < 9)"));
            });
    assertThat(plans.split("RangeSlices DISTRIBUTE", -1)).hasSizeGreaterThan(QUERY_COUNT / 4);
  }

  @Test
  void aggregatesRangeOfSameTable() throws IOException, SQLException {
    String plans =
        compareQueries(
            "unnest",
            random ->
                "SELECT s.id, s.kind, (SELECT %s FROM range_events p WHERE %s) FROM range_events s WHERE %s"
                    .formatted(
                        pick(
                            random,
                            "avg(p.amount)",
                            "count(*)",
                            "sum(p.id)",
                            "min(p.kind)",
                            "max(p.amount)",
                            "count(p.amount) FILTER (WHERE p.id > 200)",
                            "sum(p.amount * 2)",
                            "bool_or(p.amount > 16)"),
                        createCorrelation(random, pick(random, "position", "stamp")),
                        createOuterFilter(random)));
    assertThat(plans)
        .contains("RangeSelfJoin", "RangeGroupJoin", "position_bucket", "RangeCollapse");
  }

  @Test
  void aggregatesTwoRanges() throws IOException, SQLException {
    String plans =
        compareQueries(
            "unnest",
            random ->
                "SELECT s.id, (SELECT %s FROM range_events p WHERE %s AND %s) FROM range_events s WHERE %s"
                    .formatted(
                        pick(
                            random,
                            "count(*)",
                            "avg(p.amount)",
                            "sum(p.position)",
                            "max(p.stamp)",
                            "min(p.kind)",
                            "count(p.day) FILTER (WHERE p.id > 200)"),
                        createCorrelation(random, pick(random, "position", "stamp")),
                        pick(
                            random,
                            "p.amount > s.amount",
                            "p.amount <= s.amount",
                            "p.day BETWEEN s.day - 2 AND s.day",
                            "p.id < s.id",
                            "p.k >= s.position"),
                        createOuterFilter(random)));
    assertThat(plans).containsPattern("RangeCollapse \\[[^]]*] [^\\[]* amount <");
  }

  @Test
  void comparesWithAverageByItsLimits() throws IOException, SQLException {
    String plans =
        compareQueries(
            "batched_apply",
            random -> {
              String position = pick(random, "position", "stamp");
              String value =
                  pick(random, "amount", "id", "k", "position", "amount * 1000000 + 0.01");
              String average =
                  "(SELECT avg(p.%s) FROM range_events p WHERE %s)"
                      .formatted(value, createCorrelation(random, position));
              String condition =
                  pick(
                      random,
                      "s.# > @",
                      "s.# >= @",
                      "s.# * 2 < @",
                      "@ * -1.5 >= s.#",
                      "s.# - @ > 3",
                      "@ * s.position <= 40",
                      "@ > 4.5");
              String outerFilter =
                  position.equals("stamp")
                      ? "s.stamp BETWEEN TIMESTAMP '2026-01-07' AND TIMESTAMP '2026-01-07 20:00'"
                      : "s.position BETWEEN -10 AND 25";
              return "SELECT s.id, s.kind FROM range_events s WHERE %s AND %s"
                  .formatted(outerFilter, condition.replace("#", value).replace("@", average));
            });
    assertThat(plans).contains("RangeDeviations", "RangeCollapse");
  }

  @Test
  void findsNearestRowOfSameTable() throws IOException, SQLException {
    String plans =
        compareQueries(
            "unnest",
            random -> {
              String position = pick(random, "position", "stamp");
              return "SELECT s.id, n.* FROM range_events s %s JOIN LATERAL (SELECT p.id, p.kind, p.amount FROM range_events p WHERE %s ORDER BY p.%s %s, p.id %s LIMIT %s) n ON true WHERE %s"
                  .formatted(
                      pick(random, "LEFT", "INNER"),
                      createCorrelation(random, position),
                      position,
                      pick(random, "ASC", "DESC"),
                      pick(random, "ASC", "DESC"),
                      pick(random, "1", "1", "2"),
                      createOuterFilter(random));
            });
    assertThat(plans).contains("RangeSelfJoin", "AsOfJoin");
  }

  private static String createCorrelation(Random random, String position) {
    String distance =
        position.equals("stamp")
            ? pick(random, "INTERVAL '4 days'", "INTERVAL '5 hours'")
            : pick(random, "60", "3");
    String range =
        pick(
            random,
            "p.# >= s.# - @ AND p.# < s.#",
            "p.# > s.# - @ AND p.# <= s.#",
            "p.# < s.#",
            "p.# >= s.#",
            "p.# > s.# AND p.# <= s.# + @",
            "p.# BETWEEN s.# - @ AND s.# + @",
            "p.# > s.# AND p.# < s.# - @");
    return pick(
            random,
            "p.k = s.k",
            "p.k = s.k",
            "p.k = s.k AND p.kind = s.kind",
            "p.k IS NOT DISTINCT FROM s.k",
            "p.k = s.k + 1",
            "true")
        + " AND "
        + range.replace("#", position).replace("@", distance)
        + pick(
            random,
            "",
            "",
            " AND p.amount > 0",
            " AND p.day <= DATE '2026-01-07'",
            " AND p.kind <> 'a'");
  }

  private static String createOuterFilter(Random random) {
    return pick(
            random,
            "true",
            "s.day = DATE '2026-01-07'",
            "s.stamp >= TIMESTAMP '2026-01-07' AND s.stamp < TIMESTAMP '2026-01-08'",
            "s.position BETWEEN 10 AND 30")
        + pick(random, "", "", " AND s.amount < 9", " AND s.kind IN ('a', 'b')");
  }

  private static String pick(Random random, String... options) {
    return options[random.nextInt(options.length)];
  }

  private static String compareQueries(String strategy, Function<Random, String> generator)
      throws IOException, SQLException {
    return compareQueries(strategy, false, generator);
  }

  /** Asserts that each plan of each query gives PostgreSQL's rows, and returns the plans. */
  private static String compareQueries(
      String strategy, boolean alwaysUsesIndexes, Function<Random, String> generator)
      throws IOException, SQLException {
    StringBuilder plans = new StringBuilder();
    Random random = new Random(1);
    try (SqlClient convoy = new SqlClient(TestCluster.getShared().connect(1));
        SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        String sql = generator.apply(random);
        List<String> expected = reference.queryRows(sql).stream().sorted().toList();
        for (int planIndex = 0; planIndex < PLAN_COUNT; planIndex++) {
          PlanVariant variant =
              new PlanVariant(
                  strategy,
                  false,
                  planIndex == 1,
                  false,
                  planIndex == 0 ? 0 : random.nextInt(1, Integer.MAX_VALUE));
          convoy.execute(
              variant.toSql()
                  + "SET convoy.enable_indexes = "
                  + (alwaysUsesIndexes || planIndex % 2 == index % 2));
          plans.append(convoy.queryRows("EXPLAIN " + sql));
          assertThat(convoy.queryRows(sql).stream().sorted().toList())
              .as("%s; %s", variant.toSql(), sql)
              .isEqualTo(expected);
        }
      }
    }
    return plans.toString();
  }
}
