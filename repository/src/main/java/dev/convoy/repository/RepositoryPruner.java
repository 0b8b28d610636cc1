package dev.convoy.repository;

import dev.convoy.repository.store.ObjectStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Deletes the oldest backups, and the objects that no other backup needs. It may run beside backups
 * and other pruners.
 */
public final class RepositoryPruner {
  private final Repository repository;
  private final ObjectStore store;

  /** What was deleted. */
  public record Result(long backupCount, long byteCount) {
    public String formatText() {
      return "Pruning has deleted %d backups and %d bytes.".formatted(backupCount, byteCount);
    }
  }

  public RepositoryPruner(Repository repository) {
    this.repository = repository;
    store = repository.getStore();
  }

  /**
   * Deletes the backups before {@code minTime}, but never the latest.
   *
   * @param isExhaustive whether to read the manifests of all kept backups. Otherwise, what a failed
   *     attempt has left may stay as long as the backup with its number.
   */
  public Result pruneBackups(Instant minTime, boolean isExhaustive) {
    BackupListing listing = repository.listBackups();
    List<Long> numbers = listing.numbers();
    if (numbers.isEmpty()) {
      return new Result(0, 0);
    }
    int expiredCount = countExpiredBackups(numbers, minTime);
    long firstNumber = numbers.get(expiredCount);
    // A backup without a descriptor stays until a later one expires, since it may still be
    // recovered.
    if (expiredCount == 0 && firstNumber > listing.firstNumber()) {
      return new Result(0, 0);
    }
    if (expiredCount > 0) {
      var _ = repository.raiseMarker(BackupListing.KeyKind.FIRST, firstNumber);
    }
    BackupListing.KeyKind.BACKUP
        .parseNumbers(store.listObjects(BackupListing.PREFIX).keySet())
        .filter(number -> number < firstNumber)
        .forEach(number -> store.deleteObject(BackupListing.KeyKind.BACKUP.formatKey(number)));
    return new Result(
        expiredCount,
        deleteUnusedObjects(
            isExhaustive
                ? numbers.subList(expiredCount, numbers.size())
                : List.of(firstNumber, numbers.getLast())));
  }

  /** A corrupt descriptor expires with the next intact one. */
  private int countExpiredBackups(List<Long> numbers, Instant minTime) {
    int expiredCount = 0;
    boolean isPreviousExpired = false;
    for (int index = 0; index < numbers.size(); index++) {
      long number = numbers.get(index);
      Optional<BackupDescriptor> backup =
          Repository.readIfIntact(() -> repository.readBackup(number));
      boolean isExpired = backup.filter(intact -> intact.getTime().isBefore(minTime)).isPresent();
      if (isExpired || (isPreviousExpired && backup.isPresent())) {
        expiredCount = index;
      }
      if (backup.isPresent() && !isExpired) {
        break;
      }
      isPreviousExpired = isExpired;
    }
    return expiredCount;
  }

  /**
   * An object is in use only if the oldest kept backup from its number on names it. {@code
   * keptNumbers} starts with the oldest of all.
   */
  private long deleteUnusedObjects(List<Long> keptNumbers) {
    Map<Long, Map<String, Long>> candidatesByNumber = new HashMap<>();
    keptNumbers.forEach(number -> candidatesByNumber.put(number, new HashMap<>()));
    store
        .listObjects(ObjectKey.DATA_PREFIX)
        .forEach(
            (key, size) ->
                ObjectKey.parsePrefix(key)
                    .map(
                        parsed ->
                            candidatesByNumber.get(
                                Math.max(parsed.backupNumber(), keptNumbers.getFirst())))
                    .ifPresent(candidates -> candidates.put(key, size)));
    long byteCount = 0;
    for (Map.Entry<Long, Map<String, Long>> entry : candidatesByNumber.entrySet()) {
      // Empty if the backup is damaged, or another pruner has deleted it.
      Optional<Set<String>> usedKeys = Repository.readIfIntact(() -> listUsedKeys(entry.getKey()));
      for (Map.Entry<String, Long> candidate : entry.getValue().entrySet()) {
        if (usedKeys.isPresent() && !usedKeys.get().contains(candidate.getKey())) {
          store.deleteObject(candidate.getKey());
          byteCount += candidate.getValue();
        }
      }
    }
    return byteCount;
  }

  private Set<String> listUsedKeys(long number) {
    BackupDescriptor backup = repository.readBackup(number);
    Set<String> keys = new HashSet<>(Set.of(backup.catalog().toString()));
    for (BackupDescriptor.Shard shard : backup.shards()) {
      keys.add(shard.manifest().toString());
      repository
          .readManifest(shard.manifest())
          .measurePackUsage()
          .keySet()
          .forEach(pack -> keys.add(pack.toString()));
    }
    return keys;
  }
}
