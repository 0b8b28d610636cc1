package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index has exactly the rows of its table, whatever is written and when. */
class IndexMaintenanceTest extends IndexedEventsFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsEveryKindOfWrite(boolean isCreatedFirst) throws SQLException {
    List<String> statements =
        new ArrayList<>(List.of(createInsert(1, 200), createInsert(201, 90_000)));
    statements.add(isCreatedFirst ? 0 : 2, CREATE_INDEXES);
    for (String sql : statements) {
      client.execute(sql);
    }
    for (String sql :
        List.of(
            createInsert(-20, -1),
            "UPDATE indexed_events SET amount = amount + 1 WHERE id = 10",
            "DELETE FROM indexed_events WHERE id < 100",
            "UPDATE indexed_events SET kind = id % 7, at = at + interval '5 hours', label = NULL WHERE id % 4 = 1",
            "UPDATE indexed_events SET id = -id WHERE id % 11 = 0",
            "DELETE FROM indexed_events e USING generate_series(1, 900) g WHERE e.id = 2 * (g / 2)",
            createInsert(89_000, 92_000)
                + " ON CONFLICT (id) DO UPDATE SET amount = 3, kind = NULL",
            "BEGIN",
            createInsert(100_000, 103_000),
            "SAVEPOINT before_changes; UPDATE indexed_events SET amount = 6 WHERE id > 80000",
            "ROLLBACK TO before_changes",
            "DELETE FROM indexed_events WHERE id % 100 = 0",
            "COMMIT",
            "ALTER TABLE indexed_events ADD COLUMN note text",
            "ALTER TABLE indexed_events ALTER amount SET NOT NULL",
            "ALTER TABLE indexed_events DROP COLUMN note",
            "DELETE FROM indexed_events WHERE id % 2 = 0",
            "BEGIN; TRUNCATE indexed_events; " + createInsert(1, 5000),
            "DELETE FROM indexed_events WHERE id % 3 = 0; COMMIT",
            "DELETE FROM indexed_events")) {
      client.execute(sql);
      assertThat(client.queryValue(COUNT_DIFFERENCES)).as(sql).isEqualTo("0");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void commitsATransactionThatIsOlderThanTheIndex(String isolationLevel) throws SQLException {
    client.execute(createInsert(1, 20_000));
    other.execute("CREATE INDEX events_dropped ON indexed_events (amount)");
    client.execute("BEGIN ISOLATION LEVEL " + isolationLevel);
    client.execute(createInsert(30_000, 40_000));
    client.execute("UPDATE indexed_events SET amount = amount + 1 WHERE id % 50 = 0");
    executeSeparately(other, CREATE_INDEXES + "; DROP INDEX events_dropped");
    other.execute("DELETE FROM indexed_events WHERE id % 50 = 2");
    client.execute("DELETE FROM indexed_events WHERE id % 50 = 1");
    client.execute(
        "SAVEPOINT discarded; DELETE FROM indexed_events WHERE id % 50 = 3; ROLLBACK TO discarded");
    client.execute("COMMIT");
    assertThat(other.queryValue("SELECT count(*) FROM indexed_events")).isEqualTo("29001");
    assertThat(other.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void delaysATransactionOfIndexStatementsUntilAWriterCommits(String isolationLevel)
      throws SQLException {
    client.execute(createInsert(1, 20_000));
    other.execute("CREATE INDEX events_dropped ON indexed_events (amount)");
    client.execute("BEGIN ISOLATION LEVEL " + isolationLevel);
    client.execute(createInsert(30_000, 40_000));
    PendingStatement indexChanges =
        PendingStatement.assertWaits(other, CREATE_INDEXES + "; DROP INDEX events_dropped", client);
    client.execute("UPDATE indexed_events SET amount = amount + 1 WHERE id % 50 = 0");
    client.execute("DELETE FROM indexed_events WHERE id % 50 = 1; COMMIT");
    indexChanges.awaitSuccess();
    assertThat(other.queryValue("SELECT count(*) FROM indexed_events")).isEqualTo("29401");
    assertThat(other.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
  }

  @Test
  void losesNoUpdateOfConcurrentMerges() throws Exception {
    client.execute(CREATE_INDEXES);
    client.execute(
        "INSERT INTO indexed_events SELECT id, 0, '2026-01-01', 'a', 0 FROM generate_series(1, 2) id");
    // Rows 1 and 2 count the statements. Each writer inserts and deletes its own row in turn.
    String merge =
        """
        MERGE INTO indexed_events e USING (VALUES (1), (2), (%d)) s (id) ON e.id = s.id
        WHEN MATCHED AND e.id > 2 THEN DELETE
        WHEN MATCHED THEN UPDATE SET amount = amount + 1, kind = kind + 1
        WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (s.id, 0)""";
    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> otherWriter =
          writers.submit(
              () -> {
                for (int count = 0; count < 5; count++) {
                  other.execute(merge.formatted(3));
                }
                return null;
              });
      for (int count = 0; count < 10; count++) {
        client.execute(merge.formatted(4));
      }
      otherWriter.get();
    }
    assertThat(client.queryValue("SELECT array_agg(amount ORDER BY id)::text FROM indexed_events"))
        .isEqualTo("{15,15,0}");
    assertThat(client.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
  }

  @Test
  void fillsAnIndexThatFollowsRolledBackWritesToANewTable() throws SQLException {
    client.execute("BEGIN; TRUNCATE indexed_events; SAVEPOINT empty; " + createInsert(1, 10));
    client.execute("ROLLBACK TO empty; " + CREATE_INDEXES + "; " + createInsert(11, 20));
    assertThat(client.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
  }

  @Test
  void buildsAnIndexAfterTheTransactionThatCreatesIt() throws SQLException {
    client.execute(createInsert(1, 3000));
    client.execute("BEGIN; " + createInsert(4000, 5000) + "; " + CREATE_INDEXES);
    client.execute("DELETE FROM indexed_events WHERE id % 9 = 0; COMMIT");
    assertThat(other.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
  }

  @Test
  void refusesToListTheRowsOfAnUnfinishedIndex() throws SQLException {
    client.execute(createInsert(1, 100));
    client.execute("BEGIN; " + CREATE_INDEXES);
    client.assertFails("55000", "TABLE convoy_index.events_by_kind");
    client.execute("ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void buildsIndexesWithoutFailingConcurrentWrites(boolean isOneTransaction) throws Exception {
    client.execute(createInsert(1, 60_000));
    AtomicBoolean isDone = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> writers =
          IntStream.range(0, 3)
              .mapToObj(writerIndex -> executor.submit(() -> writeUntil(isDone, writerIndex)))
              .toList();
      try {
        for (int round = 0; round < 4; round++) {
          if (isOneTransaction) {
            client.execute(CREATE_INDEXES);
          } else {
            executeSeparately(client, CREATE_INDEXES);
          }
          assertThat(client.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
          assertThat(other.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
          client.execute("DROP INDEX events_by_kind, events_by_label");
        }
      } finally {
        isDone.set(true);
      }
      for (Future<Integer> writer : writers) {
        assertThat(writer.get()).isPositive();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void spreadsFrequentKeysOverTheShards(boolean isCreatedFirst) throws SQLException {
    client.execute(isCreatedFirst ? CREATE_INDEXES : createInsert(1, 100_000));
    client.execute(isCreatedFirst ? createInsert(1, 100_000) : CREATE_INDEXES);
    assertThat(
            Double.parseDouble(
                client.queryValue(
                    "SELECT max(stored_bytes) / avg(stored_bytes) FROM convoy.relation_sizes WHERE name = 'events_by_kind'")))
        .isLessThan(1.3);
    assertThat(
            client.queryRows(
                "SELECT name, spread_key_count FROM convoy.indexes WHERE table_name = 'indexed_events' AND is_ready ORDER BY 1"))
        .containsExactly("events_by_kind|2", "events_by_label|1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void spreadsKeysThatAreFrequentOnlyInAPartialIndex(boolean isCreatedFirst) throws SQLException {
    String createSql = "CREATE INDEX events_recent ON indexed_events (kind) WHERE id < 0";
    client.execute("INSERT INTO indexed_events (id) SELECT generate_series(1, 500000)");
    String insertSql =
        "INSERT INTO indexed_events (id, kind) SELECT -id, CASE WHEN id % 5 = 0 THEN 0 ELSE id END FROM generate_series(1, 2000) id";
    client.execute(isCreatedFirst ? createSql : insertSql);
    client.execute(isCreatedFirst ? insertSql : createSql);
    assertThat(
            client.queryValue(
                "SELECT spread_key_count FROM convoy.indexes WHERE name = 'events_recent'"))
        .isEqualTo("1");
  }

  @Test
  void keepsPredicateOnItsRenamedColumn() throws SQLException {
    client.execute(createInsert(1, 2000) + "; " + CREATE_INDEXES);
    String swapSql =
        "ALTER TABLE indexed_events RENAME amount TO x; ALTER TABLE indexed_events RENAME kind TO amount; ALTER TABLE indexed_events RENAME x TO kind";
    String updateSql =
        "UPDATE indexed_events SET amount = amount + 1, kind = kind + 2 WHERE id < 900";
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    other.execute(
        String.join(
            "; ",
            "BEGIN",
            createInsert(-9, -1),
            swapSql,
            "DELETE FROM indexed_events WHERE id % 7 = 0; COMMIT"));
    String insertSql =
        "INSERT INTO indexed_events (id, kind, amount) VALUES (-10, 3, 4), (-11, 4, 3)";
    client.assertFails("40001", insertSql);
    client.execute("ROLLBACK");
    client.execute(insertSql);
    client.execute(updateSql);
    client.execute("BEGIN; " + swapSql + "; " + updateSql + "; ROLLBACK");
    String definitionSql = "SELECT indexdef FROM pg_indexes WHERE indexname = 'events_by_label'";
    assertThat(client.queryValue(definitionSql)).endsWith("WHERE kind % 3 = 0");
    client.execute(swapSql);
    assertThat(client.queryValue(COUNT_DIFFERENCES)).isEqualTo("0");
    assertThat(client.queryValue(definitionSql)).endsWith("WHERE amount % 3 = 0");
  }

  @Test
  void renamesTableThatAPredicateNames() throws SQLException {
    client.execute(
        "CREATE INDEX events_by_name ON indexed_events (id) WHERE indexed_events.kind = 1");
    client.execute(
        "BEGIN; INSERT INTO indexed_events (id, kind) VALUES (1, 1), (2, 2); ALTER TABLE indexed_events RENAME TO kind");
    client.execute(
        "INSERT INTO kind (id, kind) VALUES (3, 1), (4, 2); ALTER TABLE kind RENAME TO indexed_events; COMMIT");
    client.execute("INSERT INTO indexed_events (id, kind) VALUES (5, 1), (6, 2)");
    assertThat(client.queryRows("SELECT id FROM convoy_index.events_by_name ORDER BY id"))
        .containsExactly("1", "3", "5");
    client.execute("CREATE INDEX ON indexed_events (kind) WHERE (indexed_events).amount > 0");
    client.assertFails("42P17", "ALTER TABLE indexed_events RENAME TO other_events");
  }

  @Test
  void renamesColumnWhoseNameIsALiteralOfAPredicate() throws SQLException {
    client.execute(
        "CREATE INDEX events_by_literal ON indexed_events (kind) WHERE label = 'Amount'");
    client.execute("ALTER TABLE indexed_events RENAME amount TO total");
    assertThat(
            client.queryValue(
                "SELECT indexdef FROM pg_indexes WHERE indexname = 'events_by_literal'"))
        .endsWith("WHERE label = 'Amount'");
    client.execute("CREATE INDEX ON indexed_events (kind) WHERE (indexed_events).total > 0");
    client.assertFails("42P17", "ALTER TABLE indexed_events RENAME total TO amount");
  }

  @Test
  void describesIndexesInThePostgresCatalog() throws SQLException {
    client.execute(createInsert(1, 30_000) + "; " + CREATE_INDEXES);
    client.execute("ALTER TABLE indexed_events RENAME label TO title");
    assertThat(
            client.queryValue(
                "SELECT indexdef FROM pg_indexes WHERE indexname = 'events_by_label'"))
        .isEqualTo(
            "CREATE INDEX events_by_label ON public.indexed_events USING btree (title) INCLUDE (amount) WHERE amount % 3 = 0");
    assertThat(
            client.queryRows(
                "SELECT conname FROM pg_constraint WHERE conrelid = 'indexed_events'::regclass"))
        .containsExactly("indexed_events_pkey");
    assertThat(
            client.queryValue(
                "SELECT pg_total_relation_size('indexed_events') - pg_table_size(oid) FROM pg_class WHERE relname = 'indexed_events'"))
        .isNotEqualTo("0")
        .isEqualTo(
            client.queryValue(
                "SELECT sum(stored_bytes) FROM convoy.indexes WHERE table_name = 'indexed_events'"));
  }

  @Test
  void buildsRangesOfDaysThatCoverNullAndInfiniteTimes() throws SQLException {
    int rowCount =
        220_000 * Integer.parseInt(client.queryValue("SELECT count(*) FROM convoy.shards"));
    client.execute(
        "INSERT INTO indexed_events (id, kind, at) SELECT id, id % 1000, timestamp '2026-01-01' + id * interval '1 s' FROM generate_series(1, "
            + rowCount
            + ") id");
    client.execute(
        "INSERT INTO indexed_events (id, at) VALUES (0, NULL), (-1, 'infinity'), (-2, '-infinity')");
    client.execute("CREATE INDEX events_by_kind ON indexed_events (kind, at) INCLUDE (id)");
    assertThat(client.queryValue("SELECT count(*), sum(id) FROM convoy_index.events_by_kind"))
        .isEqualTo(client.queryValue("SELECT count(*), sum(id) FROM indexed_events"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n > 0",
        "n::numeric(9, 2)",
        "round(n::numeric, id % 3)",
        "CASE n WHEN 0 THEN 'NaN' ELSE n::float8 END",
        "n::char(9)",
        "md5(n::text)::uuid",
        "n * interval '1 day'",
        "ARRAY[n]",
        "timestamp '2026-01-01 10:00' + n * interval '1 hour'"
      })
  void spreadsAndDeletesKeysOfEveryType(String keySql) throws SQLException {
    client.execute(
        "CREATE TABLE typed_keys AS SELECT id, "
            + keySql
            + " AS key FROM (SELECT id, id * (id % 2) AS n FROM generate_series(1, 3000) id) t");
    try {
      client.execute("CREATE INDEX by_typed_key ON typed_keys (key) INCLUDE (id)");
      assertThat(
              client.queryValue(
                  "SELECT spread_key_count > 0 FROM convoy.indexes WHERE name = 'by_typed_key'"))
          .isEqualTo("t");
      client.execute("DELETE FROM typed_keys WHERE id <= 4; DELETE FROM typed_keys WHERE id > 6");
      assertThat(client.queryRows("SELECT id FROM convoy_index.by_typed_key ORDER BY id"))
          .containsExactly("5", "6");
    } finally {
      client.execute("DROP TABLE typed_keys");
    }
  }

  @Test
  void acceptsTheStatementsOfDumpsAndObjectMappers() throws SQLException {
    client.execute(
        """
        CREATE INDEX ON indexed_events (kind); CREATE INDEX ON public.indexed_events USING btree (kind DESC NULLS LAST) WITH (fillfactor = '70');
        CREATE INDEX events_like ON indexed_events (label varchar_pattern_ops); CREATE INDEX IF NOT EXISTS events_like ON indexed_events (id);
        CREATE INDEX ON indexed_events (lower(label)); CREATE INDEX ON indexed_events USING gin (label)""");
    client.execute(
        "DROP INDEX indexed_events_kind_idx, public.indexed_events_kind_idx1; DROP INDEX IF EXISTS events_missing");
    client.assertFails("42P07", "CREATE TABLE events_like (id integer)");
    client.execute("ALTER TABLE indexed_events DROP COLUMN label");
    client.assertFails("42704", "DROP INDEX events_like");
  }

  @Test
  void rejectsInvalidDefinitions() throws SQLException {
    client.execute(CREATE_INDEXES);
    client.assertFails("42P07", "CREATE INDEX events_by_kind ON indexed_events (id)");
    client.assertFails("42703", "CREATE INDEX ON indexed_events (kind) INCLUDE (missing)");
    for (String predicate :
        List.of(
            "at > now()",
            "at > current_date",
            "at > 'today'",
            "random() < 0.5",
            "label::date > '2026-01-01'",
            "(label::date[])[1] > '2026-01-01'",
            "ARRAY[at]::timestamptz[]::text LIKE '%+00%'",
            "at::timestamptz > '2026-01-01 00:00Z'")) {
      client.assertFails("42P17", "CREATE INDEX ON indexed_events (kind) WHERE " + predicate);
    }
    client.assertFails(
        "0A000",
        "CREATE INDEX ON indexed_events (kind) WHERE id IN (SELECT id FROM indexed_events)");
    client.assertFails(
        "0A000", "CREATE INDEX ON indexed_events (kind) WHERE indexed_events IS NOT NULL");
    client.execute("CREATE INDEX ON indexed_events (kind) WHERE kind::text::integer > 0");
    client.assertFails("42809", "DROP INDEX indexed_events");
    client.assertFails("42501", "DELETE FROM convoy_index.events_by_kind");
  }

  /** Runs each statement of {@code sql} as a transaction, so that none locks out a writer. */
  private static void executeSeparately(SqlClient session, String sql) throws SQLException {
    for (String statement : sql.split(";", -1)) {
      session.execute(statement);
    }
  }

  /** Returns the number of transactions. Each writer has rows of its own. */
  private int writeUntil(AtomicBoolean isDone, int writerIndex) throws SQLException {
    int count = 0;
    try (SqlClient writer = connect(1 + writerIndex)) {
      for (; !isDone.get(); count++) {
        int id = 20_000 * writerIndex + 20 * (count % 1000);
        int newId = 1_000_000 * (writerIndex + 1) + 10 * count;
        writer.execute("BEGIN; " + createInsert(newId, newId + 9));
        writer.execute(
            "UPDATE indexed_events SET amount = amount + 1, kind = kind + 1 WHERE id BETWEEN %d AND %d"
                .formatted(id, id + 9));
        writer.execute(
            "DELETE FROM indexed_events WHERE id BETWEEN %d AND %d OR id = %d; COMMIT"
                .formatted(id + 8, id + 15, newId - 5));
      }
    }
    return count;
  }
}
