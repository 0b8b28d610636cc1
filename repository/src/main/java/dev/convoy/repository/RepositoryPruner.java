package dev.convoy.repository;

import dev.convoy.repository.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Deletes the oldest backups, and the objects that no other backup needs. It may run beside backups
 * and other pruners.
 */
public final class RepositoryPruner {
  /** Above this count, a run that can delete only a few backups reads only their descriptors. */
  private static final int MAX_FULLY_READ_COUNT = 100;

  private static final int OLDEST_COUNT = 3;

  private final Repository repository;
  private final ObjectStore store;

  /**
   * What was deleted.
   *
   * @param deferredCount the backups that have expired only by the clock; see {@link BackupAges}
   */
  public record Result(long backupCount, long byteCount, long deferredCount) {
    public String formatText() {
      return "Pruning has deleted %d backups and %d bytes.".formatted(backupCount, byteCount)
          + (deferredCount <= 0
              ? ""
              : " It keeps %d older backups, because an unusually long pause after them may be an error of a clock; a shorter --keep deletes them."
                  .formatted(deferredCount));
    }
  }

  /** An intact backup, and its index in the listing. */
  private record ListedBackup(int index, long timeMillis) {}

  public RepositoryPruner(Repository repository) {
    this.repository = repository;
    store = repository.getStore();
  }

  /**
   * Deletes the backups that are older than {@code retention}, but never the latest.
   *
   * @param isExhaustive whether to read the manifests of all kept backups. Otherwise, what a failed
   *     attempt has left may stay as long as the backup with its number.
   */
  public Result pruneBackups(Instant now, Duration retention, boolean isExhaustive) {
    BackupListing listing = repository.listBackups();
    List<Long> numbers = listing.numbers();
    if (numbers.isEmpty()) {
      return new Result(0, 0, 0);
    }
    long nowMillis = now.toEpochMilli();
    List<ListedBackup> backups =
        readIntactBackups(
            numbers.subList(0, numbers.size() > MAX_FULLY_READ_COUNT ? OLDEST_COUNT : 0));
    long[] ages = measureClockAges(backups, nowMillis);
    if (backups.size() < OLDEST_COUNT
        || isExpired(ages[OLDEST_COUNT - 1], retention)
        || Arrays.stream(ages).anyMatch(age -> age < 0)) {
      backups = readIntactBackups(numbers);
      ages =
          BackupAges.measureAges(
              backups.stream().mapToLong(ListedBackup::timeMillis).toArray(), nowMillis);
    }
    int expiredCount = countExpiredBackups(backups, ages, retention);
    int deferredCount =
        countExpiredBackups(backups, measureClockAges(backups, nowMillis), retention)
            - expiredCount;
    long firstNumber = numbers.get(expiredCount);
    // A backup without a descriptor stays until a later one expires, since it may still be
    // recovered.
    if (expiredCount == 0 && firstNumber > listing.firstNumber()) {
      return new Result(0, 0, deferredCount);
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
                : List.of(firstNumber, numbers.getLast())),
        deferredCount);
  }

  private List<ListedBackup> readIntactBackups(List<Long> numbers) {
    return IntStream.range(0, numbers.size())
        .boxed()
        .flatMap(
            index ->
                Repository.readIfIntact(() -> repository.readBackup(numbers.get(index)))
                    .map(backup -> new ListedBackup(index, backup.timeMillis()))
                    .stream())
        .toList();
  }

  private static long[] measureClockAges(List<ListedBackup> backups, long nowMillis) {
    return backups.stream().mapToLong(backup -> nowMillis - backup.timeMillis()).toArray();
  }

  /**
   * Returns the index of the first backup to keep. A corrupt one expires with the previous intact
   * one.
   */
  private static int countExpiredBackups(
      List<ListedBackup> backups, long[] ages, Duration retention) {
    int position = 0;
    while (position < backups.size() && isExpired(ages[position], retention)) {
      position++;
    }
    return position == 0 ? 0 : backups.get(Math.min(position, backups.size() - 1)).index();
  }

  private static boolean isExpired(long ageMillis, Duration retention) {
    return Duration.ofMillis(ageMillis).compareTo(retention) > 0;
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
