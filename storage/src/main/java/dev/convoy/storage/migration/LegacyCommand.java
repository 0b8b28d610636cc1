package dev.convoy.storage.migration;

import static java.util.Objects.requireNonNullElse;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link ShardCommand} of data formats 1 to 3. Formats 1 and 2 lack the appended components. */
@Tag("ShardCommand")
public sealed interface LegacyCommand {
  @Tag("Prepare")
  record Prepare(
      TransactionId transaction,
      int statementNumber,
      int writeNumber,
      TableDescriptor table,
      long[] deletedRowIds,
      int chunkCount,
      byte[] payload,
      @Appended long @Nullable [] checkedRowIds)
      implements LegacyCommand {
    /** Returns whether its leader may have blocked a delete that a replay accepts. */
    public boolean isUnverified() {
      return checkedRowIds == null;
    }

    ShardCommand.Prepare toCurrent() {
      return new ShardCommand.Prepare(
          transaction,
          statementNumber,
          writeNumber,
          table,
          deletedRowIds,
          chunkCount,
          payload,
          requireNonNullElse(checkedRowIds, new long[0]),
          false);
    }
  }

  @Tag("PayloadChunk")
  record PayloadChunk(
      TransactionId transaction,
      int writeNumber,
      int chunkIndex,
      byte[] bytes,
      @Appended @Nullable Integer statementNumber)
      implements LegacyCommand {
    /** No rollback includes this number. */
    private static final int NO_STATEMENT_NUMBER = -1;

    ShardCommand.PayloadChunk toCurrent() {
      return new ShardCommand.PayloadChunk(
          transaction,
          writeNumber,
          chunkIndex,
          bytes,
          requireNonNullElse(statementNumber, NO_STATEMENT_NUMBER));
    }
  }

  /** Without {@code releasesHeapBytes}, the discarded rows still count toward the heap limit. */
  @Tag("Rollback")
  record Rollback(
      TransactionId transaction,
      int firstStatementNumber,
      int lastStatementNumber,
      @Appended @Nullable Boolean releasesHeapBytes)
      implements LegacyCommand {
    ShardCommand.Rollback toCurrent() {
      return new ShardCommand.Rollback(transaction, firstStatementNumber, lastStatementNumber);
    }
  }

  @Tag("Resolve")
  record Resolve(List<Outcome> outcomes, long resolvedVersion, long horizon)
      implements LegacyCommand {}

  @Tag("DropTable")
  record DropTable(long tableId, long version) implements LegacyCommand {}

  /**
   * Cancels the drops of {@code tableIds} through {@code lossVersion}, and drops the other tables
   * that have commits before that loss. A shard applies it before and after the loss's outcomes.
   */
  @Tag("ReconcileTables")
  record ReconcileTables(Set<Long> tableIds, long lossVersion) implements LegacyCommand {}

  /** A {@link DropTable} that takes effect only if one of {@code successorIds} has a commit. */
  @Tag("DropRewrittenTable")
  record DropRewrittenTable(long tableId, long version, List<Long> successorIds)
      implements LegacyCommand {}

  @Tag("RemoveEmptyTable")
  record RemoveEmptyTable(long tableId, long resolvedVersion) implements LegacyCommand {}

  @Tag("Compact")
  record Compact(
      long compactionNumber,
      long tableId,
      long[] segmentIds,
      long recentRowsVersion,
      int clusteringOrdinal)
      implements LegacyCommand {
    ShardCommand.Compact toCurrent() {
      return new ShardCommand.Compact(
          compactionNumber, tableId, segmentIds, recentRowsVersion, clusteringOrdinal);
    }
  }
}
