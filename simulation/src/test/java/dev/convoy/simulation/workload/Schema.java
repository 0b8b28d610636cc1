package dev.convoy.simulation.workload;

import static dev.convoy.simulation.workload.Draws.drawElement;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.simulation.history.Key;
import dev.convoy.simulation.history.Row;
import dev.convoy.simulation.history.SerialReplay.Snapshot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Creates the tables, changes their definitions during a round, and reads them after it. */
public final class Schema {
  private static final long MAX_CHANGE_DELAY_MILLIS = 400;
  private static final int MAX_SHARD_COUNT = 6;
  private static final Duration SESSION_POLL_INTERVAL = Duration.ofMillis(200);

  /** An object exists or is missing after an unknown outcome; a resharding is still running. */
  private static final Set<String> CHANGE_STATES =
      Set.of("42P07", "42701", "42703", "42704", "55000");

  private static final List<Index> INDEXES =
      List.of(
          new Index("by_category", "category", "id, amount, tag, code, padding", "true"),
          new Index("by_amount", "amount", "id, tag", "true"),
          new Index("by_even_amount", "category", "id, amount", "amount % 2 = 0"));

  private final Database database;
  private final SplittableRandom random;
  private final List<Table> tables = new ArrayList<>();

  private record Index(String suffix, String key, String includedColumns, String predicate) {
    String getName(Table table) {
      return table.name() + "_" + suffix;
    }

    String formatDefinition(Table table) {
      return "CREATE INDEX %s ON %s (%s) INCLUDE (%s)%s"
          .formatted(
              getName(table),
              table.name(),
              key,
              includedColumns,
              predicate.equals("true") ? "" : " WHERE " + predicate);
    }
  }

  public Schema(Database database, SplittableRandom random) {
    this.database = database;
    this.random = random;
    for (int number = random.nextInt(1, 3); number > 0; number--) {
      tables.add(Table.draw("table" + number, random));
    }
  }

  public List<Table> getTables() {
    return tables;
  }

  public void createTables(Session session) throws SQLException {
    awaitOtherSessions(session);
    session.execute("DROP TABLE IF EXISTS table1, table2");
    for (Table table : tables) {
      for (String definition : table.listDefinitions()) {
        session.execute(definition);
      }
      for (Index index : INDEXES) {
        if (random.nextBoolean()) {
          session.execute(index.formatDefinition(table));
        }
      }
    }
  }

  /** Runs changes that keep all rows, until {@code round} is over. */
  public void changeDefinitions(Round round) {
    try (Session session = new Session(database, random)) {
      while (!round.isOver()) {
        session.connect();
        String sql = drawChange();
        try {
          session.execute(sql);
          database.log("the schema change has ended");
        } catch (SQLException failure) {
          database.log(
              "the schema change got " + failure.getSQLState() + ": " + failure.getMessage());
          if (!SqlStates.isCausedByFault(failure)
              && !CHANGE_STATES.contains(failure.getSQLState())) {
            throw new AssertionError(sql + " got " + failure.getSQLState(), failure);
          }
          session.close();
        }
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(random.nextLong(MAX_CHANGE_DELAY_MILLIS)));
      }
    }
  }

  private String drawChange() {
    Table table = drawElement(random, tables);
    Index index = drawElement(random, INDEXES);
    String alter = "ALTER TABLE " + table.name();
    return drawElement(
        random,
        List.of(
            index.formatDefinition(table),
            index.formatDefinition(table),
            "DROP INDEX IF EXISTS " + index.getName(table),
            "DROP INDEX IF EXISTS %s; %s"
                .formatted(index.getName(table), index.formatDefinition(table)),
            alter + " ADD COLUMN extra int DEFAULT 1",
            // A volatile default rewrites the table.
            alter + " ADD COLUMN extra double precision DEFAULT random()",
            alter + " DROP COLUMN extra",
            alter + " RENAME TO renamed; ALTER TABLE renamed RENAME TO " + table.name(),
            "ANALYZE " + table.name(),
            "SELECT convoy_reshard(%d)".formatted(random.nextInt(1, MAX_SHARD_COUNT + 1))));
  }

  /**
   * Waits until no transaction can commit any more, checks that no row stays locked and that each
   * index equals its table, and returns all rows.
   */
  public Snapshot readSettledRows(Session session) throws SQLException {
    awaitOtherSessions(session);
    for (Table table : tables) {
      session.execute("BEGIN; LOCK TABLE " + table.name());
      session.execute("COMMIT");
      session.execute("BEGIN");
      session.execute(
          ("INSERT INTO %s (%s) SELECT i, 0, 0, 0, NULL, '' FROM generate_series(1, %d) i"
                  + " ON CONFLICT (id) DO UPDATE SET tag = -1 RETURNING amount")
              .formatted(table.name(), Table.COLUMNS, table.idCount()));
      session.execute("ROLLBACK");
    }
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    session.execute("SET LOCAL convoy.enable_indexes = off");
    List<String> readyNames = session.queryTexts("SELECT name FROM convoy.indexes WHERE is_ready");
    Map<Key, Row> rows = new HashMap<>();
    long version = 0;
    for (Table table : tables) {
      String sql = "SELECT %s FROM %s t".formatted(Table.RESULT_COLUMNS, table.name());
      rows.putAll(session.queryRows(table, sql, List.of()));
      version = session.readVersions().snapshotVersion();
      List<Index> indexes = new ArrayList<>(INDEXES);
      indexes.add(new Index("code_key", "code", "code", "code IS NOT NULL"));
      for (Index index : indexes) {
        if (readyNames.contains(index.getName(table))) {
          checkIndex(session, table, index);
        }
      }
    }
    session.execute("COMMIT");
    return new Snapshot(version, rows);
  }

  /** The statement of a lost client runs on, and holds no lock between two attempts. */
  private static void awaitOtherSessions(Session session) throws SQLException {
    while (!session
        .queryTexts("SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
        .isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(SESSION_POLL_INTERVAL);
    }
  }

  private static void checkIndex(Session session, Table table, Index index) throws SQLException {
    String columns =
        index.key() + ", " + index.includedColumns().replace("padding", "length(padding)");
    List<String> differences =
        session.queryTexts(
            ("SELECT sum(sign) || ' x ' || text FROM ("
                    + "SELECT concat_ws(', ', %1$s) AS text, 1 AS sign FROM %2$s WHERE %3$s UNION ALL"
                    + " SELECT concat_ws(', ', %1$s), -1 FROM convoy_index.%4$s) sides"
                    + " GROUP BY text HAVING sum(sign) <> 0 LIMIT 10")
                .formatted(columns, table.name(), index.predicate(), index.getName(table)));
    if (!differences.isEmpty()) {
      throw new AssertionError(
          "index %s lacks these rows of (%s), or has too many if negative: %s"
              .formatted(index.getName(table), columns, differences));
    }
  }

  /** Returns whether the repetition of a failed set-up or check can succeed. */
  public static boolean isTransient(SQLException failure) {
    return SqlStates.isCausedByFault(failure);
  }
}
