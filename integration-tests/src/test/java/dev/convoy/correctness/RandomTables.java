package dev.convoy.correctness;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tables of generated queries. All have the same columns, and differ in NULLs, skew and
 * distribution.
 */
final class RandomTables {
  private record Table(
      String name,
      int rowCount,
      double nullFraction,
      double hotKeyFraction,
      String constraint,
      String options) {}

  private static final List<Table> TABLES =
      List.of(
          new Table("mixed", 12, 0.2, 0, "", "shard_key = 'id'"),
          new Table("sparse", 9, 0.55, 0, "", "shard_key = 'k'"),
          new Table("skewed", 24, 0.08, 0.7, "", "shard_key = 'k', sort_key = 't'"),
          new Table("keyed", 7, 0, 0, " NOT NULL", "shard_key = 'id'"),
          new Table("copied", 5, 0.2, 0, "", "distribution = 'replicated'"),
          new Table("vacant", 0, 0, 0, "", "shard_key = 'x'"));

  /** Multiplies the row counts and widens the value ranges, so that inputs span several batches. */
  private static final int ROW_FACTOR = Integer.getInteger("random.rowFactor", 1);

  private RandomTables() {}

  /** The empty table is drawn rarely, because it empties most queries. */
  static String drawName(Random random) {
    return TABLES
        .get(random.nextInt(20) == 0 ? TABLES.size() - 1 : random.nextInt(TABLES.size() - 1))
        .name();
  }

  /** Returns the script that replaces the tables with the data of {@code seed}. */
  static String createScript(long seed, boolean hasTableOptions) {
    Random random = new Random(seed);
    StringBuilder script = new StringBuilder();
    for (Table table : TABLES) {
      String columns =
          Stream.of(
                  "k integer",
                  "x integer",
                  "y bigint",
                  "n numeric(9,2)",
                  "s text",
                  "d date",
                  "t timestamp")
              .map(column -> column + table.constraint())
              .collect(Collectors.joining(", "));
      script.append(
          "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (id integer%2$s, %3$s)%4$s;\n"
              .formatted(
                  table.name(),
                  table.options().contains("'id'") ? " PRIMARY KEY" : "",
                  columns,
                  hasTableOptions ? " WITH (" + table.options() + ")" : ""));
      if (table.rowCount() > 0) {
        script.append(
            IntStream.range(0, table.rowCount() * ROW_FACTOR)
                .mapToObj(id -> createRow(table, id, random))
                .collect(
                    Collectors.joining(", ", "INSERT INTO " + table.name() + " VALUES ", ";\n")));
      }
    }
    return script.toString();
  }

  /** Adds two random indexes to each table. */
  static void addIndexes(Connection connection, long seed) throws SQLException {
    Random random = new Random(seed);
    List<String> keys =
        List.of(
            "(x, d)",
            "(y, t)",
            "(s, t)",
            "(n)",
            "(d)",
            "(id)",
            "(k) WHERE x > 0",
            "(x, t) WHERE x IS NOT NULL");
    for (Table table : TABLES) {
      if (!table.options().contains("replicated")) {
        RandomIndexes.addIndexes(
            connection,
            table.name(),
            List.of("(k, t)", keys.get(random.nextInt(keys.size()))),
            random);
      }
    }
  }

  /** Small values, which the queries name, stay frequent at every size. */
  private static int drawInteger(Random random, int bound) {
    return random.nextInt(ROW_FACTOR > 1 && random.nextInt(3) > 0 ? bound * ROW_FACTOR : bound);
  }

  private static String createRow(Table table, int id, Random random) {
    return Stream.of(
            random.nextDouble() < table.hotKeyFraction() ? 1 : drawInteger(random, 5),
            drawInteger(random, 7) - 1,
            drawInteger(random, 9),
            BigDecimal.valueOf(drawInteger(random, 16) * 50L, 2),
            "'" + (char) ('a' + random.nextInt(4)) + "'",
            "'2026-01-0" + (1 + random.nextInt(8)) + "'",
            "'"
                + LocalDateTime.of(2026, 1, 1, 0, 0)
                    .plusMinutes(random.nextInt(32 * ROW_FACTOR) * 360L / ROW_FACTOR)
                + "'")
        .map(value -> random.nextDouble() < table.nullFraction() ? "NULL" : value.toString())
        .collect(Collectors.joining(", ", "(" + id + ", ", ")"));
  }
}
