package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Commits numbered transactions of random DDL and writes, and records the state after each. */
final class RandomMigrationSource {
  /** Starts with the number of the transaction. It has no row before the first copy. */
  static final String STATE_QUERY =
      """
      SELECT number, (SELECT string_agg(to_jsonb(a)::text, '' ORDER BY id) FROM a),
        (SELECT string_agg(to_jsonb(b)::text, '' ORDER BY id) FROM b),
        (SELECT string_agg(to_jsonb(keyless)::text, '' ORDER BY to_jsonb(keyless)::text) FROM keyless),
        (SELECT string_agg(to_jsonb(parts)::text, '' ORDER BY id) FROM parts),
        (SELECT string_agg(to_jsonb(filtered)::text, '' ORDER BY id) FROM filtered WHERE %s)
      FROM step
      """;

  private static final String ROW_FILTER = "n % 2 = 0";

  private static final String SETUP =
      """
      CREATE SCHEMA $name; CREATE SCHEMA $name_other; SET search_path = $name; CREATE TYPE e AS ENUM ('x', 'y');
      CREATE TABLE step (number int PRIMARY KEY); INSERT INTO step VALUES (0);
      CREATE TABLE a (id int PRIMARY KEY, n int, m int, note varchar(9000), v e); CREATE TABLE b (LIKE a INCLUDING ALL);
      CREATE TABLE keyless (LIKE a); CREATE TABLE filtered (LIKE a INCLUDING ALL);
      ALTER TABLE keyless REPLICA IDENTITY FULL; ALTER TABLE filtered REPLICA IDENTITY FULL;
      CREATE TABLE parts (LIKE a INCLUDING ALL) PARTITION BY RANGE (id);
      CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (20);
      CREATE TABLE high PARTITION OF parts FOR VALUES FROM (20) TO (40);
      CREATE PUBLICATION $name FOR TABLE step, a, b, keyless, parts, filtered WHERE ($filter)
        WITH (publish_via_partition_root = $viaRoot)
      """;

  private static final List<String> TABLES = List.of("a", "b", "keyless", "parts", "filtered");

  private static final List<String> WRITES =
      List.of(
          "INSERT INTO $table (id, n, m, v) VALUES ($id, $number, $id, enum_last(NULL::e)) ON CONFLICT DO NOTHING",
          "INSERT INTO $table (id, n, m) SELECT i, i, 0 FROM generate_series(0, 19, 1 + $id) i ON CONFLICT DO NOTHING",
          "UPDATE $table SET n = n + 1 WHERE id % 2 = $id % 2",
          "UPDATE $table SET m = $number, v = enum_first(v) WHERE id <= $id",
          "UPDATE $table SET id = $id WHERE id = (SELECT min(id) FROM $table)",
          "UPDATE $table SET note = (SELECT string_agg(md5(i || '$number'), '') FROM generate_series(1, 80) i) WHERE id = (SELECT max(id) FROM $table)",
          "DELETE FROM $table WHERE id % 5 = $id % 5",
          "SAVEPOINT s; DELETE FROM $table; ALTER TABLE $table ADD undone int; ROLLBACK TO s");

  /** Each group has changes that revert or hide each other. */
  private static final List<List<String>> CHANGE_GROUPS =
      List.of(
          List.of("TRUNCATE $table", "TRUNCATE low"),
          List.of(
              "ALTER TABLE $table ADD $column int DEFAULT $number",
              "ALTER TABLE $table ADD $column int; UPDATE $table SET $column = id",
              "ALTER TABLE $table DROP $column"),
          List.of(
              "ALTER TABLE $table ADD $column text DEFAULT 'v$number'",
              "ALTER TABLE $table ADD $column int DEFAULT (random() * 100)::int",
              "ALTER TABLE $table RENAME $column TO r$number"),
          List.of(
              "ALTER TABLE $table RENAME m TO x; ALTER TABLE $table RENAME n TO m; ALTER TABLE $table RENAME x TO n",
              "ALTER TABLE $table DROP m, ADD m int DEFAULT $number"),
          List.of(
              "ALTER TABLE $table ALTER m TYPE bigint",
              "ALTER TABLE $table ALTER m TYPE int USING m + 1",
              "ALTER TABLE $table ALTER note TYPE text",
              "ALTER TABLE $table ALTER note TYPE varchar(9000)"),
          List.of(
              "ALTER TABLE $table ALTER m SET DEFAULT $number",
              "ALTER TABLE $table ALTER m SET NOT NULL",
              "ALTER TABLE $table ALTER m DROP NOT NULL; UPDATE $table SET m = NULL WHERE id < $id"),
          List.of(
              "ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b"),
          List.of(
              "ALTER TABLE a SET SCHEMA $name_other; UPDATE $name_other.a SET n = 0; ALTER TABLE $name_other.a SET SCHEMA $name",
              "ALTER PUBLICATION $name DROP TABLE b; UPDATE b SET n = $number; ALTER PUBLICATION $name ADD TABLE b"),
          List.of(
              "ALTER TABLE parts DETACH PARTITION high; UPDATE high SET n = $number",
              "ALTER TABLE parts ATTACH PARTITION high FOR VALUES FROM (20) TO (40)",
              "DROP TABLE high",
              "CREATE TABLE high PARTITION OF parts FOR VALUES FROM (20) TO (40)"),
          List.of(
              "CREATE TABLE spare (LIKE parts); INSERT INTO spare (id, n, m) VALUES (50, 0, 0); ALTER TABLE parts ATTACH PARTITION spare FOR VALUES FROM (50) TO (51)",
              "DROP TABLE spare"),
          List.of(
              "ALTER TYPE e ADD VALUE 'l$number'",
              "ALTER TYPE e RENAME VALUE 'x' TO 'z'; ALTER TYPE e RENAME VALUE 'y' TO 'x'; ALTER TYPE e RENAME VALUE 'z' TO 'y'"),
          List.of(
              "ALTER TABLE a REPLICA IDENTITY FULL",
              "ALTER TABLE a REPLICA IDENTITY DEFAULT",
              "ALTER TABLE keyless ADD CONSTRAINT added_key PRIMARY KEY (id)",
              "ALTER TABLE keyless DROP CONSTRAINT added_key",
              "CLUSTER filtered USING filtered_pkey"));

  /** The commit record starts at or above {@code minLsn}, and below {@code maxLsn}. */
  record Step(String sql, String state, long minLsn, long maxLsn) {}

  private final SqlClient source;
  private final String name;
  private final Random random;
  private final List<Step> steps = new ArrayList<>();
  private final List<String> changes = new ArrayList<>();
  private String preferredTable = "a";

  RandomMigrationSource(SqlClient source, String name, Random random) throws SQLException {
    this.source = source;
    this.name = name;
    this.random = random;
    source.execute(
        SETUP
            .replace("$filter", ROW_FILTER)
            .replace("$viaRoot", "" + random.nextBoolean())
            .replace("$name", name));
    for (String table : TABLES) {
      source.execute(
          "INSERT INTO " + table + " SELECT i, i, 0, 'a', 'x' FROM generate_series(1, 39, 7) i");
    }
    steps.add(new Step("", source.queryValue(formatSourceQuery()), 0, 0));
  }

  List<Step> getSteps() {
    return steps;
  }

  /** Few kinds of DDL at a time, since most mixtures only cause a copy. */
  void selectChanges() {
    changes.clear();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      changes.addAll(selectElement(CHANGE_GROUPS));
    }
    preferredTable = selectElement(TABLES);
  }

  void commitStep() throws SQLException {
    while (!tryCommit(generateTransaction())) {
      source.execute("ROLLBACK");
    }
  }

  private String generateTransaction() {
    List<String> statements = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      String table = random.nextInt(3) > 0 ? preferredTable : selectElement(TABLES);
      String template = selectElement(random.nextInt(3) == 0 ? changes : WRITES);
      // The expected rows are selected by the name of the filter's column.
      if (table.equals("filtered") && template.contains("RENAME n")) {
        table = "a";
      }
      statements.add(
          template
              .replace("$name", name)
              .replace("$table", table)
              .replace("$column", "c" + random.nextInt(2))
              .replace("$id", "" + random.nextInt(40))
              .replace("$number", "" + random.nextInt(1_000_000)));
    }
    // A subscriber needs the local lock at once for TRUNCATE, and so can be delayed in a backlog.
    statements.add(
        (random.nextInt(4) == 0
                ? "TRUNCATE step; INSERT INTO step VALUES (%d)"
                : "UPDATE step SET number = %d")
            .formatted(steps.size()));
    return String.join("; ", statements);
  }

  /** Returns false if {@code sql} is invalid in the current state, or deadlocks with a copy. */
  private boolean tryCommit(String sql) throws SQLException {
    try {
      source.execute("BEGIN; " + sql);
    } catch (SQLException failure) {
      assertThat(failure.getSQLState())
          .as("%s: %s", sql, failure)
          .matches("23...|42(P01|P07|P16|P17|70[134]|804|809)|55P04|40P01");
      return false;
    }
    String state = source.queryValue(formatSourceQuery());
    long minLsn = readLsn();
    source.execute("COMMIT");
    steps.add(new Step(sql, state, minLsn, readLsn()));
    return true;
  }

  private static String formatSourceQuery() {
    return STATE_QUERY.formatted(ROW_FILTER);
  }

  private long readLsn() throws SQLException {
    return Long.parseLong(source.queryValue("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
