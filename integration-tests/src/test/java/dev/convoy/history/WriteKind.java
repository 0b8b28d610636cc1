package dev.convoy.history;

import java.util.List;

/**
 * The kinds of write. A write's id decides its kind, so that the rows which it changes can be
 * loaded in advance.
 */
enum WriteKind {
  INSERT(8),
  /** Large enough to be replicated as encoded segments. */
  COPY(3000),
  REPLICATED_INSERT(1),
  /** Its trace is a row of pg_tables, so schema changes are checked as part of the snapshot. */
  CREATE_TABLE(1),
  UPDATE(4),
  DELETE(4),
  /** Appends its id to two of three rows that concurrent writes update too. */
  APPEND(2),
  /** A transaction that moves an amount between two accounts and records two entries. */
  TRANSFER(2),
  /** A transfer that first makes a wrong one and rolls back to a savepoint. */
  SAVEPOINT_TRANSFER(2),
  ROLLED_BACK_TRANSFER(2),
  /** A prepared insert with {@code RETURNING *}, while columns are added and dropped. */
  PREPARED_RETURNING(4),
  BATCH(8),
  PIPELINE(2),
  /** Like {@link #APPEND}, but the first write of each row inserts it. */
  UPSERT(2),
  /** A transaction of two COPY statements, with a rolled-back DELETE and COPY between them. */
  SAVEPOINT_COPY(16),
  /** A transaction of two inserts into a table that another client keeps rewriting. */
  INSERT_BESIDE_REWRITE(8),
  /** This and the next nine kinds are a {@link KeyedWrite}. */
  UPSERT_BATCH(1),
  UPSERT_VALUES(128),
  UPDATE_BATCH(1),
  UPDATE_FROM(128),
  /** Negates primary keys, which moves rows to other shards. */
  KEY_CHANGE_BATCH(1),
  MERGE(128),
  /** COPY into a temporary table, and MERGE. */
  STAGED_MERGE(128),
  /** A batch that upserts each row twice, with parameters in its ON CONFLICT clause. */
  REPEATED_KEY_BATCH(1),
  REINSERT_BATCH(1),
  /** Single-row statements and a savepoint, whose writes are pipelined and deferred. */
  UPDATE_STATEMENTS(1),
  /** Like {@link #UPSERT}, by a unique key that is not the shard key. */
  UNIQUE_UPSERT(2),
  /** Takes, moves or frees a contended unique key, and inserts rows with sequence values. */
  UNIQUE_CLAIM(20),
  /** This and all later kinds are a {@link LockedWrite}. */
  INSERT_BESIDE_MIGRATION(2),
  TABLE_MIGRATION(2),
  COLUMN_MIGRATION(2),
  CLIENT_MIGRATION(2);

  static final List<WriteKind> CYCLE =
      List.of(
          UPDATE,
          DELETE,
          INSERT,
          TRANSFER,
          APPEND,
          INSERT,
          REPLICATED_INSERT,
          SAVEPOINT_TRANSFER,
          APPEND,
          ROLLED_BACK_TRANSFER);

  private static final List<WriteKind> EXTENDED_CYCLE =
      List.of(
          UPSERT,
          UPSERT,
          PREPARED_RETURNING,
          BATCH,
          PIPELINE,
          PREPARED_RETURNING,
          SAVEPOINT_COPY,
          INSERT_BESIDE_REWRITE);

  private static final List<WriteKind> KEYED_CYCLE =
      List.of(
          UPSERT_BATCH,
          UPSERT_VALUES,
          TABLE_MIGRATION,
          INSERT_BESIDE_MIGRATION,
          UPDATE_BATCH,
          UPDATE_FROM,
          COLUMN_MIGRATION,
          INSERT_BESIDE_MIGRATION,
          KEY_CHANGE_BATCH,
          MERGE,
          CLIENT_MIGRATION,
          INSERT_BESIDE_MIGRATION,
          REINSERT_BATCH,
          UPDATE_STATEMENTS,
          STAGED_MERGE,
          REPEATED_KEY_BATCH);

  /** Once in this many writes, a COPY and a CREATE TABLE take the place of an insert. */
  private static final int RARE_PERIOD = 200;

  private final int traceCount;

  WriteKind(int traceCount) {
    this.traceCount = traceCount;
  }

  int getTraceCount() {
    return traceCount;
  }

  Suite getSuite() {
    if (this == UNIQUE_UPSERT || this == UNIQUE_CLAIM) {
      return Suite.CONSTRAINED;
    }
    if (KEYED_CYCLE.contains(this)) {
      return Suite.KEYED;
    }
    return EXTENDED_CYCLE.contains(this) ? Suite.EXTENDED : Suite.BASIC;
  }

  static WriteKind fromWriteId(int writeId) {
    if (writeId >= Suite.CONSTRAINED.getFirstWriteId()) {
      return writeId % 2 == 0 ? UNIQUE_UPSERT : UNIQUE_CLAIM;
    }
    if (writeId >= Suite.KEYED.getFirstWriteId()) {
      return KEYED_CYCLE.get(writeId % KEYED_CYCLE.size());
    }
    if (writeId >= Suite.EXTENDED.getFirstWriteId()) {
      return EXTENDED_CYCLE.get(writeId % EXTENDED_CYCLE.size());
    }
    if (writeId % RARE_PERIOD == CYCLE.indexOf(INSERT)) {
      return COPY;
    }
    return writeId % RARE_PERIOD == CYCLE.lastIndexOf(INSERT)
        ? CREATE_TABLE
        : CYCLE.get(writeId % CYCLE.size());
  }
}
