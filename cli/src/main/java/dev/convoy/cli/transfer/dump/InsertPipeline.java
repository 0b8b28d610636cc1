package dev.convoy.cli.transfer.dump;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.transfer.client.Client;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Merges INSERT statements, so that a shard's share of their rows is no small write, of which a
 * transaction can hold only 64 MB. The server combines large pipelined statements, except for those
 * with a conflict clause, which therefore must be longer.
 */
final class InsertPipeline implements AutoCloseable {
  private static final int STATEMENT_LENGTH = 1 << 20;
  private static final int CONFLICT_STATEMENT_LENGTH_PER_SHARD = 1 << 19;
  private static final int PIPELINE_LENGTH = 32 << 20;

  /** Keeps a statement below the server's limit of 32 MiB for a message. */
  static final int MAX_STATEMENT_LENGTH = 24 << 20;

  /** Keeps a statement below the server's limit of 2,000,000 tokens. */
  private static final int MAX_PUNCTUATION_COUNT = 500_000;

  private final Client client;
  private final long maxStatementLength;
  private final boolean commitsEachStatement;
  private final Statement pipeline;
  private final StringBuilder statement = new StringBuilder();
  private String prefix = "";
  private String conflictClause = "";
  private long statementByteCount;
  private long longestConflictStatementLength;
  private boolean hasRowWithoutConflictClause;
  private long punctuationCount;
  private long pipelinedLength;
  private long rowCount;
  private int shardCount;

  static InsertPipeline createInTransaction(Client client, long maxStatementLength)
      throws SQLException {
    return new InsertPipeline(client, maxStatementLength, /* commitsEachStatement= */ false);
  }

  /** Its statements stay short, and run one at a time. */
  static InsertPipeline createWithAutocommit(Client client) throws SQLException {
    return new InsertPipeline(client, STATEMENT_LENGTH, /* commitsEachStatement= */ true);
  }

  private InsertPipeline(Client client, long maxStatementLength, boolean commitsEachStatement)
      throws SQLException {
    this.client = client;
    this.maxStatementLength = maxStatementLength;
    this.commitsEachStatement = commitsEachStatement;
    pipeline = client.connection().createStatement();
    pipeline.setEscapeProcessing(false);
  }

  /** {@code newPrefix} ends with VALUES, and {@code newConflictClause} may be empty. */
  void addRows(String newPrefix, String rows, String newConflictClause) throws SQLException {
    int rowsByteCount = rows.getBytes(UTF_8).length;
    if (!statement.isEmpty()
        && (!prefix.equals(newPrefix)
            || !conflictClause.equals(newConflictClause)
            || isStatementFull(rowsByteCount))) {
      queueStatement();
    }
    prefix = newPrefix;
    conflictClause = newConflictClause;
    statement.append(statement.isEmpty() ? prefix : ",").append(rows);
    statementByteCount += rowsByteCount;
    hasRowWithoutConflictClause |= conflictClause.isEmpty();
    if (!conflictClause.isEmpty()) {
      punctuationCount +=
          1
              + DumpSyntax.maskQuotedText(rows)
                  .chars()
                  .filter(symbol -> "(),-".indexOf(symbol) >= 0)
                  .count();
    }
  }

  /** Runs the remaining statements, and returns the count of rows inserted since the last call. */
  long finishInserts() throws SQLException {
    queueStatement();
    runStatements();
    long insertedRowCount = rowCount;
    rowCount = 0;
    return insertedRowCount;
  }

  /**
   * Returns a {@code maxStatementLength} that halves the longest statement with a conflict clause,
   * or nothing if none was merged beyond {@link #STATEMENT_LENGTH}.
   */
  OptionalLong computeReducedStatementLength() {
    long length = Math.min(maxStatementLength, longestConflictStatementLength);
    return length > STATEMENT_LENGTH ? OptionalLong.of(length / 2) : OptionalLong.empty();
  }

  boolean hasRowWithoutConflictClause() {
    return hasRowWithoutConflictClause;
  }

  @Override
  public void close() throws SQLException {
    pipeline.close();
  }

  private boolean isStatementFull(int addedByteCount) throws SQLException {
    long byteCount = statementByteCount + addedByteCount;
    return byteCount > STATEMENT_LENGTH
        && (conflictClause.isEmpty()
            || punctuationCount > MAX_PUNCTUATION_COUNT
            || byteCount
                > Math.min(
                    maxStatementLength,
                    (long) CONFLICT_STATEMENT_LENGTH_PER_SHARD * getShardCount()));
  }

  private int getShardCount() throws SQLException {
    if (shardCount == 0) {
      shardCount = client.queryRows("SELECT shard_id FROM convoy.shards").size();
    }
    return shardCount;
  }

  private void queueStatement() throws SQLException {
    pipeline.addBatch(statement + conflictClause);
    pipelinedLength += statement.length();
    if (!conflictClause.isEmpty()) {
      longestConflictStatementLength = Math.max(longestConflictStatementLength, statementByteCount);
    }
    statement.setLength(0);
    statementByteCount = 0;
    punctuationCount = 0;
    if (commitsEachStatement || pipelinedLength >= PIPELINE_LENGTH) {
      runStatements();
    }
  }

  private void runStatements() throws SQLException {
    rowCount += LongStream.of(pipeline.executeLargeBatch()).sum();
    pipelinedLength = 0;
  }
}
