package dev.convoy.storage.migration;

import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.ReplicaState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Applies each {@link LegacyCommand} to {@code state} by the rules of the build that logged it. */
public record CommandReplay(ReplicaState state) {
  public CommandResult applyCommand(LegacyCommand command) {
    return switch (command) {
      case LegacyCommand.Prepare prepare ->
          prepare.isUnverified()
              ? state.applyUnverifiedPrepare(prepare.toCurrent())
              : state.apply(prepare.toCurrent());
      case LegacyCommand.PayloadChunk chunk -> state.apply(chunk.toCurrent());
      case LegacyCommand.Rollback rollback -> applyRollback(rollback);
      case LegacyCommand.Resolve(var outcomes, long resolvedVersion, long horizon) ->
          state.apply(new ShardCommand.Resolve(outcomes, resolvedVersion, horizon));
      case LegacyCommand.DropTable(long tableId, long version) -> dropTable(tableId, version);
      case LegacyCommand.ReconcileTables(var tableIds, long lossVersion) ->
          reconcileTables(tableIds, lossVersion);
      case LegacyCommand.DropRewrittenTable(long tableId, long version, var successorIds) ->
          successorIds.stream()
                  .map(state.tables::get)
                  .filter(Objects::nonNull)
                  .anyMatch(StoredTable::hasCommit)
              ? dropTable(tableId, version)
              : CommandResult.ACCEPTED;
      case LegacyCommand.RemoveEmptyTable(long tableId, long resolvedVersion) ->
          state.apply(new ShardCommand.RemoveEmptyTable(tableId, resolvedVersion));
      case LegacyCommand.Compact compact -> state.apply(compact.toCurrent());
    };
  }

  /**
   * Replicas can disagree about the locks of these transactions, which must decide no later
   * prepare. Call only once every commit of formats 1 and 2 is resolved.
   */
  public void abortUnverifiedTransactions() {
    List<Outcome> aborts =
        state.unverifiedTransactions.stream().map(id -> new Outcome(id, Outcome.ABORTED)).toList();
    var _ = state.apply(new ShardCommand.Resolve(aborts, 0, 0));
  }

  private CommandResult applyRollback(LegacyCommand.Rollback rollback) {
    if (rollback.releasesHeapBytes() != null) {
      return state.apply(rollback.toCurrent());
    }
    Map<Integer, Long> rowBytes =
        state
            .getOrCreateTransaction(rollback.transaction())
            .rowBytesByStatement
            .subMap(rollback.firstStatementNumber(), true, rollback.lastStatementNumber(), true);
    // The rollback releases only the bytes that it finds here.
    Map<Integer, Long> retainedBytes = Map.copyOf(rowBytes);
    rowBytes.clear();
    CommandResult result = state.apply(rollback.toCurrent());
    rowBytes.putAll(retainedBytes);
    return result;
  }

  private CommandResult reconcileTables(Set<Long> tableIds, long lossVersion) {
    state
        .dropVersions
        .entrySet()
        .removeIf(drop -> tableIds.contains(drop.getKey()) && drop.getValue() <= lossVersion);
    state.tables.forEach(
        (tableId, table) -> {
          if (!tableIds.contains(tableId)
              && table.hasCommit()
              && table.getLastCommitVersion() <= lossVersion) {
            var _ = dropTable(tableId, lossVersion);
          }
        });
    return CommandResult.ACCEPTED;
  }

  private CommandResult dropTable(long tableId, long version) {
    return state.apply(new ShardCommand.DropTable(tableId, version));
  }
}
