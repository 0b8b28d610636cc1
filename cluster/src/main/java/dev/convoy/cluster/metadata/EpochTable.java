package dev.convoy.cluster.metadata;

import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The epochs of all gateways, each with the results of its last commit batch. */
final class EpochTable {
  /**
   * A node's ended epoch is kept until it ends another, so that a retried batch gets its results.
   */
  private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();

  private long lastRegistrationNumber;

  @Tag("Epoch")
  record Epoch(
      long epoch, long nonce, boolean isLive, long batchNumber, List<MetadataReply> results) {}

  @Tag("Image")
  record Image(long lastRegistrationNumber, List<Epoch> epochs) {}

  Image capture() {
    return new Image(lastRegistrationNumber, List.copyOf(epochs.values()));
  }

  void restore(Image image) {
    lastRegistrationNumber = image.lastRegistrationNumber();
    epochs.clear();
    image.epochs().forEach(epoch -> epochs.put(epoch.epoch(), epoch));
  }

  long register(int nodeId, long nonce) {
    List<Epoch> previous = listEpochsOf(nodeId);
    if (!previous.isEmpty()) {
      Epoch last = previous.getLast();
      if (last.nonce() == nonce && last.isLive()) {
        return last.epoch();
      }
      previous.subList(0, previous.size() - 1).forEach(old -> epochs.remove(old.epoch()));
      expire(last.epoch());
    }
    long epoch = Epochs.createEpoch(++lastRegistrationNumber, nodeId);
    epochs.put(epoch, new Epoch(epoch, nonce, true, 0, List.of()));
    return epoch;
  }

  boolean hasRegisteredOnce(int nodeId) {
    return listEpochsOf(nodeId).size() == 1;
  }

  void skipRegistrations(long count) {
    lastRegistrationNumber += count;
  }

  void skipRegistrationsThrough(long number) {
    lastRegistrationNumber = Math.max(lastRegistrationNumber, number);
  }

  /** See {@link MetadataCommand.SkipNumbers}. Returns whether an epoch has ended. */
  boolean retireRegistrations(long maxNumber, boolean isForeign) {
    if (!isForeign && maxNumber <= lastRegistrationNumber) {
      return false;
    }
    skipRegistrationsThrough(maxNumber);
    List<Long> ended =
        listLiveEpochs().stream()
            .filter(epoch -> Epochs.getRegistrationNumber(epoch) <= maxNumber)
            .toList();
    ended.forEach(this::expire);
    return !ended.isEmpty();
  }

  long getLastRegistrationNumber() {
    return lastRegistrationNumber;
  }

  void expire(long epoch) {
    epochs.computeIfPresent(
        epoch, (_, old) -> new Epoch(epoch, old.nonce(), false, old.batchNumber(), old.results()));
  }

  void expireNode(int nodeId) {
    listEpochsOf(nodeId).forEach(epoch -> expire(epoch.epoch()));
  }

  /**
   * Returns whether {@code epoch} can never commit again. It stays true once any replica says so.
   */
  boolean hasEnded(long epoch) {
    Epoch state = epochs.get(epoch);
    return state == null
        ? Epochs.getRegistrationNumber(epoch) <= lastRegistrationNumber
        : !state.isLive();
  }

  List<Long> listLiveEpochs() {
    return epochs.values().stream().filter(Epoch::isLive).map(Epoch::epoch).toList();
  }

  /**
   * Passes each transaction of a new batch to {@code committer}; repeats the results for a retry.
   */
  <R> MetadataReply commitOnce(
      long epoch,
      long batchNumber,
      List<R> requests,
      Function<R, TransactionId> transactionAccessor,
      Function<R, MetadataReply> committer) {
    Epoch state = epochs.get(epoch);
    if (state == null || batchNumber < state.batchNumber()) {
      return new MetadataReply.Rejected(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "the outcome of the commit is no longer known");
    }
    if (batchNumber == state.batchNumber()) {
      return new MetadataReply.BatchResults(state.results());
    }
    List<MetadataReply> results = new ArrayList<>(requests.size());
    for (R request : requests) {
      boolean isLive = state.isLive() && transactionAccessor.apply(request).epoch() == epoch;
      results.add(isLive ? committer.apply(request) : new MetadataReply.EpochEnded());
    }
    epochs.put(epoch, new Epoch(epoch, state.nonce(), state.isLive(), batchNumber, results));
    return new MetadataReply.BatchResults(results);
  }

  private List<Epoch> listEpochsOf(int nodeId) {
    return epochs.values().stream()
        .filter(epoch -> Epochs.getNodeId(epoch.epoch()) == nodeId)
        .toList();
  }
}
