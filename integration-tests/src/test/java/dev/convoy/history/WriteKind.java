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
  ROLLED_BACK_TRANSFER(2);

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

  /** Once in this many writes, a COPY and a CREATE TABLE take the place of an insert. */
  private static final int RARE_PERIOD = 200;

  private final int traceCount;

  WriteKind(int traceCount) {
    this.traceCount = traceCount;
  }

  int getTraceCount() {
    return traceCount;
  }

  static WriteKind fromWriteId(int writeId) {
    if (writeId % RARE_PERIOD == CYCLE.indexOf(INSERT)) {
      return COPY;
    }
    return writeId % RARE_PERIOD == CYCLE.lastIndexOf(INSERT)
        ? CREATE_TABLE
        : CYCLE.get(writeId % CYCLE.size());
  }
}
