package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Commits random DDL and writes on a source, and records its state after each commit. */
final class RandomSourceHistory {
  static final String STATE_QUERY =
      """
      SELECT number, (SELECT string_agg(to_jsonb(a)::text, '' ORDER BY id) FROM a),
        (SELECT string_agg(to_jsonb(b)::text, '' ORDER BY id) FROM b),
        (SELECT string_agg(to_jsonb(parts)::text, '' ORDER BY id) FROM parts)
      FROM step
      """;

  private static final String SWAP_TABLES =
      "ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b";

  /** Its TRUNCATE needs the local lock at once. */
  private static final String FILLER =
      "TRUNCATE filler; INSERT INTO filler SELECT generate_series(1, 60000)";

  private final SqlClient source;
  private final Random random;
  private final String spareName;
  private final Set<String> states = ConcurrentHashMap.newKeySet();
  private int stepNumber;
  private int backlogCount;
  private boolean isAttached;
  private volatile boolean isStopped;

  RandomSourceHistory(SqlClient source, long seed) throws SQLException {
    this.source = source;
    random = new Random(seed);
    spareName = "public.spare" + seed;
    source.execute(
        """
        CREATE TABLE step (number int PRIMARY KEY); INSERT INTO step VALUES (0); CREATE TABLE filler (n text);
        CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (-1, 1);
        CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b VALUES (-2, 2);
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (MAXVALUE);
        CREATE TABLE %s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (-3)
        """
            .formatted(spareName));
    states.add(source.queryValue(STATE_QUERY));
  }

  /** Reverts a change after several commits, so that the last catalog does not show it. */
  void commitBacklog() throws SQLException {
    boolean swapsTables = backlogCount++ / 2 % 2 == 0;
    commitStep(swapsTables ? SWAP_TABLES : togglePartition());
    for (int index = 0; index < 4; index++) {
      commitStep(FILLER);
    }
    commitStep(swapsTables ? SWAP_TABLES : togglePartition());
  }

  void commitChanges() throws SQLException {
    for (int index = 0; index < 12; index++) {
      commitStep(generateChange() + "; " + generateChange());
    }
  }

  private String generateChange() {
    String table = random.nextBoolean() ? "a" : "b";
    int number = random.nextInt(1_000_000);
    String column = "c" + random.nextInt(3);
    List<String> changes =
        List.of(
            "INSERT INTO %1$s VALUES (%2$s, 0) ON CONFLICT DO NOTHING",
            "INSERT INTO parts VALUES (%2$s) ON CONFLICT DO NOTHING",
            "UPDATE %1$s SET n = n + 1",
            "DELETE FROM %1$s WHERE id %% 3 = 0",
            "TRUNCATE %1$s; INSERT INTO %1$s VALUES (%2$s, 0)",
            "ALTER TABLE %1$s ADD IF NOT EXISTS %3$s int DEFAULT %2$s",
            "ALTER TABLE %1$s ADD IF NOT EXISTS %3$s int; UPDATE %1$s SET %3$s = id",
            "ALTER TABLE %1$s DROP IF EXISTS %3$s",
            "ALTER TABLE %1$s ADD IF NOT EXISTS %3$s int; ALTER TABLE %1$s RENAME %3$s TO r%2$s",
            "ALTER TABLE %1$s ALTER n TYPE int USING n + 1",
            SWAP_TABLES);
    int index = random.nextInt(changes.size() + 1);
    return index == changes.size()
        ? togglePartition()
        : changes.get(index).formatted(table, number, column);
  }

  private String togglePartition() {
    isAttached = !isAttached;
    return (isAttached
            ? "ALTER TABLE parts ATTACH PARTITION %s DEFAULT"
            : "ALTER TABLE parts DETACH PARTITION %s")
        .formatted(spareName);
  }

  private void commitStep(String sql) throws SQLException {
    source.execute("BEGIN; " + sql + "; UPDATE step SET number = " + ++stepNumber);
    states.add(source.queryValue(STATE_QUERY));
    source.execute("COMMIT");
  }

  /** Reads until {@link #stopChecks}, and returns the number of reads. */
  int checkSnapshots(SqlClient convoy) throws SQLException, InterruptedException {
    int readCount = 0;
    for (; !isStopped; readCount++) {
      assertThat(convoy.queryRows(STATE_QUERY)).allMatch(states::contains, "a state of the source");
      Thread.sleep(10);
    }
    return readCount;
  }

  void stopChecks() {
    isStopped = true;
  }
}
