package dev.convoy.history;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables and statements of {@link Suite#BASIC}. */
final class WorkloadSql {
  static final int MAX_WRITE_COUNT = 60_000;

  /**
   * The write id of a result row that counts what must be zero, and of one that carries an append
   * order.
   */
  static final int INVARIANT_ROW = -1;

  static final int APPEND_ROW = -2;

  private static final int ACCOUNT_COUNT = 32;
  private static final int WRITES_PER_REGISTER_GROUP = 200;
  private static final int REGISTER_GROUP_SIZE = 3;

  /** Gives indexes a time column, by which they place the rows of frequent keys. */
  static final String TIME_COLUMN =
      ", event_time timestamp DEFAULT timestamp '2026-01-01' + random() * interval '3 days'";

  private WorkloadSql() {}

  static List<String> createSetup() {
    return List.of(
        "CREATE TABLE history_accounts (account_id integer PRIMARY KEY, balance bigint NOT NULL"
            + TIME_COLUMN
            + ")",
        // No primary key, which would hide a write that is applied twice.
        "CREATE TABLE history_entries (row_key bigint, write_id integer, account_id integer, amount integer"
            + TIME_COLUMN
            + ") WITH (shard_key = 'row_key', sort_key = 'write_id')",
        "CREATE TABLE history_markers (write_id integer PRIMARY KEY) WITH (distribution = 'replicated')",
        "CREATE TABLE history_counters (row_key bigint PRIMARY KEY, write_id integer, update_count integer"
            + TIME_COLUMN
            + ") WITH (sort_key = 'write_id')",
        "CREATE TABLE history_tokens (row_key bigint PRIMARY KEY, write_id integer"
            + TIME_COLUMN
            + ") WITH (sort_key = 'write_id')",
        "CREATE TABLE history_registers (register_id integer PRIMARY KEY, write_ids text"
            + TIME_COLUMN
            + ")",
        "INSERT INTO history_accounts SELECT id, 0 FROM generate_series(0, "
            + (ACCOUNT_COUNT - 1)
            + ") id",
        "INSERT INTO history_counters SELECT id * 10 + part, id, 0 FROM "
            + createTraceRows(WriteKind.UPDATE),
        "INSERT INTO history_tokens SELECT id * 10 + part, id FROM "
            + createTraceRows(WriteKind.DELETE),
        "INSERT INTO history_registers SELECT id, '' FROM generate_series(0, "
            + getFirstRegister(MAX_WRITE_COUNT + WRITES_PER_REGISTER_GROUP)
            + ") id",
        "ANALYZE");
  }

  private static String createTraceRows(WriteKind kind) {
    return createWriteIds(kind, 0, MAX_WRITE_COUNT - 1)
        + " id, generate_series(1, "
        + kind.getTraceCount()
        + ") part";
  }

  /**
   * Returns the ids of {@code kind} in an inclusive range that starts at a multiple of the cycle
   * length.
   */
  private static String createWriteIds(WriteKind kind, int firstId, int lastId) {
    return "generate_series("
        + (firstId + WriteKind.CYCLE.indexOf(kind))
        + ", "
        + lastId
        + ", "
        + WriteKind.CYCLE.size()
        + ")";
  }

  private static int getFirstRegister(int writeId) {
    return writeId / WRITES_PER_REGISTER_GROUP * REGISTER_GROUP_SIZE;
  }

  static long createRowKey(int writeId, int part) {
    return writeId * 10_000L + part;
  }

  static String createInsert(int writeId) {
    return IntStream.range(0, WriteKind.INSERT.getTraceCount())
        .mapToObj(part -> "(" + createRowKey(writeId, part) + ", " + writeId + ")")
        .collect(Collectors.joining(", ", "INSERT INTO history_entries VALUES ", ""));
  }

  static String createCopyData(int writeId) {
    return IntStream.range(0, WriteKind.COPY.getTraceCount())
        .mapToObj(part -> createRowKey(writeId, part) + "\t" + writeId + "\t\\N\t\\N\n")
        .collect(Collectors.joining());
  }

  static String createAppend(int writeId, RandomGenerator random) {
    int skipped = random.nextInt(REGISTER_GROUP_SIZE);
    return IntStream.range(0, REGISTER_GROUP_SIZE)
        .filter(index -> index != skipped)
        .mapToObj(index -> Integer.toString(getFirstRegister(writeId) + index))
        .collect(
            Collectors.joining(
                ", ",
                "UPDATE history_registers SET write_ids = write_ids || ' "
                    + writeId
                    + "' WHERE register_id IN (",
                ")"));
  }

  /**
   * Returns the statements of a transfer. Low account ids are frequent, so that transfers conflict.
   */
  static List<String> createTransfer(int writeId, RandomGenerator random) {
    int source = random.nextInt(random.nextInt(ACCOUNT_COUNT) + 1);
    int target = (source + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
    int amount = random.nextInt(1, 1000);
    return List.of(
        "UPDATE history_accounts SET balance = balance - %d WHERE account_id = %d"
            .formatted(amount, source),
        "INSERT INTO history_entries VALUES (%s, %d, %d, -%d), (%s, %d, %d, %d)"
            .formatted(
                createRowKey(writeId, 0),
                writeId,
                source,
                amount,
                createRowKey(writeId, 1),
                writeId,
                target,
                amount),
        "UPDATE history_accounts SET balance = balance + %d WHERE account_id = %d"
            .formatted(amount, target));
  }

  /** Returns statements that update every contended row, and so fail if one is still locked. */
  static List<String> createLockProbes() {
    return List.of(
        "UPDATE history_accounts SET balance = balance",
        "UPDATE history_registers SET write_ids = write_ids",
        "UPDATE history_counters SET update_count = update_count",
        "UPDATE history_tokens SET write_id = write_id");
  }

  /**
   * Returns a query for rows of a write id, a trace count and a text. With {@code streamsRows},
   * entries come to the client one by one instead of aggregated.
   */
  static String createRead(int firstId, int lastId, boolean streamsRows) {
    String inRange = "write_id BETWEEN " + firstId + " AND " + lastId;
    return String.join(
        " UNION ALL ",
        streamsRows
            ? "SELECT write_id, 1, NULL FROM history_entries WHERE " + inRange
            : "SELECT write_id, count(*), NULL FROM history_entries WHERE "
                + inRange
                + " GROUP BY write_id",
        "SELECT write_id, 1, NULL FROM history_markers WHERE " + inRange,
        "SELECT write_id, 1, NULL FROM (SELECT substring(tablename FROM '^history_created_(\\d+)$')::integer AS write_id FROM pg_tables) created WHERE "
            + inRange,
        "SELECT write_id, sum(update_count), NULL FROM history_counters WHERE "
            + inRange
            + " GROUP BY write_id",
        "SELECT id, "
            + WriteKind.DELETE.getTraceCount()
            + " - (SELECT count(*) FROM history_tokens t WHERE t.write_id = id), NULL FROM "
            + createWriteIds(WriteKind.DELETE, firstId, lastId)
            + " id",
        "SELECT "
            + APPEND_ROW
            + ", 0, write_ids FROM history_registers WHERE register_id BETWEEN "
            + getFirstRegister(firstId)
            + " AND "
            + (getFirstRegister(lastId) + REGISTER_GROUP_SIZE - 1),
        "SELECT "
            + INVARIANT_ROW
            + ", count(*), 'the number of balances that differ from their entries' FROM history_accounts a"
            + " WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM history_entries e WHERE e.account_id = a.account_id)",
        "SELECT "
            + INVARIANT_ROW
            + ", sum(balance)::bigint, 'the sum of all balances' FROM history_accounts",
        "SELECT "
            + INVARIANT_ROW
            + ", count(*) - "
            + ACCOUNT_COUNT
            + ", 'the change in the number of accounts' FROM history_accounts");
  }
}
