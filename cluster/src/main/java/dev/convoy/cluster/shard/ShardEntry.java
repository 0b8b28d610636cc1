package dev.convoy.cluster.shard;

import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import java.util.List;

/**
 * An entry of a shard's log. Its parts are applied in the order of the components.
 *
 * @param isLossAccepted whether to apply {@code resolution} although the shard has lost writes;
 *     only after an operator has abandoned a node
 * @param horizon the oldest version that any snapshot may still read, or 0
 * @param finishedTransactions transactions that had finished before {@code resolution} was read, so
 *     that those still pending after it have aborted
 */
public record ShardEntry(
    Resolution resolution,
    boolean isLossAccepted,
    long horizon,
    List<TransactionId> finishedTransactions,
    List<ShardCommand> commands) {
  public ShardEntry(
      Resolution resolution,
      List<TransactionId> finishedTransactions,
      List<ShardCommand> commands) {
    this(resolution, false, 0, finishedTransactions, commands);
  }
}
