package dev.convoy.cluster.gateway;

import dev.convoy.cluster.shard.LockSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The table writes of one transaction on one shard, from the first statement on that has one
 * without its final reply. A later lookup or write of other keys need not wait for them. Keys are
 * the ascending hashes of shard keys, and null stands for all. Not thread-safe.
 */
final class PipelinedWrites {
  /** Bounds the cost of each check. */
  private static final int MAX_WRITE_COUNT = 32;

  private record Write(int statementNumber, LockSet keys, CompletableFuture<?> completion) {}

  private final List<Write> writes = new ArrayList<>();

  void addWrite(int statementNumber, LockSet keys, CompletableFuture<?> completion) {
    int firstStatement = Math.min(statementNumber, getFirstPendingStatement());
    writes.removeIf(write -> write.statementNumber() < firstStatement);
    // A bulk load has many equal ones.
    if (!completion.isDone()
        || writes.stream()
            .noneMatch(
                write -> write.statementNumber() == statementNumber && write.keys().equals(keys))) {
      writes.add(new Write(statementNumber, keys, completion));
    }
  }

  /**
   * Returns the first statement with a write that lacks its final reply, or the greatest integer.
   */
  int getFirstPendingStatement() {
    for (Write write : writes) {
      if (!write.completion().isDone()) {
        return write.statementNumber();
      }
    }
    return Integer.MAX_VALUE;
  }

  /**
   * Returns whether the statements from {@code firstStatement} until before {@code endStatement}
   * may have written one of {@code keys}.
   */
  boolean mayIntersect(LockSet keys, int firstStatement, int endStatement) {
    for (Write write : writes) {
      if (write.statementNumber() >= firstStatement
          && write.statementNumber() < endStatement
          && (writes.size() > MAX_WRITE_COUNT || keys.intersects(write.keys()))) {
        return true;
      }
    }
    return false;
  }
}
