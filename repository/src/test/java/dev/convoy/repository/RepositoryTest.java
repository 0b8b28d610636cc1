package dev.convoy.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.convoy.repository.ShardWriter.FileIdentity;
import dev.convoy.repository.store.ObjectStore;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepositoryTest {
  private static final int SEGMENT_BYTES = 1000;
  private static final int PACK_BYTES = 3 * SEGMENT_BYTES;

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Repository repository = new Repository("memory", new MemoryStore(() -> {}));
  private long timeMillis;

  /** Runs {@code hook} before each request. */
  private class MemoryStore implements ObjectStore {
    private final Runnable hook;

    MemoryStore(Runnable hook) {
      this.hook = hook;
    }

    @Override
    public void writeObject(String key, byte[] bytes) {
      hook.run();
      objects.put(key, bytes);
    }

    @Override
    public boolean tryCreateObject(String key, byte[] bytes) {
      hook.run();
      return objects.putIfAbsent(key, bytes) == null;
    }

    @Override
    public Optional<byte[]> readObject(String key) {
      hook.run();
      return Optional.ofNullable(objects.get(key));
    }

    @Override
    public Optional<byte[]> readRange(String key, int offset, int length) {
      return readObject(key)
          .map(bytes -> Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + length)));
    }

    @Override
    public Map<String, Long> listObjects(String prefix) {
      hook.run();
      return new TreeMap<>(
          Maps.transformValues(objects.subMap(prefix, prefix + '~'), bytes -> (long) bytes.length));
    }

    @Override
    public void deleteObject(String key) {
      hook.run();
      objects.remove(key);
    }

    @Override
    public void close() {}
  }

  private static byte[] createSegment(int segmentId) {
    byte[] bytes = new byte[SEGMENT_BYTES];
    new Random(segmentId).nextBytes(bytes);
    return bytes;
  }

  /** Returns the number of segment files that it has read. */
  private int takeBackup(Repository target, IntStream segmentIds) {
    long number = target.listBackups().lastNumber() + 1;
    Optional<BackupDescriptor> previous =
        Repository.readIfIntact(() -> target.readBackup(number - 1));
    long snapshotMillis = ++timeMillis;
    ShardWriter writer =
        new ShardWriter(
            target,
            number,
            0,
            previous.map(backup -> backup.shards().getFirst().manifest()).orElse(null),
            PACK_BYTES);
    AtomicInteger readCount = new AtomicInteger();
    segmentIds.forEach(
        id ->
            writer.addSegment(
                new FileIdentity(id, "checksum", SEGMENT_BYTES),
                () -> {
                  readCount.incrementAndGet();
                  return createSegment(id);
                },
                1,
                new byte[0]));
    ObjectKey catalog =
        new AreaWriter(target, ObjectKey.CATALOG_AREA, number)
            .writeManifest(
                new BackupCatalog(List.of(), List.of()),
                previous.map(BackupDescriptor::catalog).orElse(null));
    var _ =
        target.tryPublishBackup(
            new BackupDescriptor(
                number,
                snapshotMillis,
                1,
                snapshotMillis,
                0,
                0,
                catalog,
                List.of(writer.finishShard()),
                0));
    return readCount.get();
  }

  private List<String> listProblems() {
    RepositoryVerifier verifier = new RepositoryVerifier(repository, Runnable::run, _ -> {});
    return repository.listBackups().listExpectedNumbers().stream()
        .flatMap(number -> verifier.verifyBackup(number).stream())
        .toList();
  }

  private void assertLatestIsRestorable() {
    BackupDescriptor backup = repository.findBackup(Instant.MAX);
    assertThat(repository.readCatalog(backup).tables()).isEmpty();
    for (ShardManifest.Entry entry :
        repository.readManifest(backup.shards().getFirst().manifest()).entries()) {
      assertThat(repository.readSegment(entry.segment()))
          .isEqualTo(createSegment((int) entry.tableId()));
    }
  }

  @Test
  void refusesAStoreThatOverwritesOnCreation() {
    repository.checkExclusiveCreation();
    repository.checkExclusiveCreation();
    ObjectStore overwriting =
        new MemoryStore(() -> {}) {
          @Override
          public boolean tryCreateObject(String key, byte[] bytes) {
            writeObject(key, bytes);
            return true;
          }
        };
    assertThatThrownBy(new Repository("memory", overwriting)::checkExclusiveCreation)
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("If-None-Match");
  }

  @Test
  void keepsEveryListedBackupIntactThroughCrashesAndOverlappingOperations() {
    for (int seed = 0; seed < 100; seed++) {
      objects.clear();
      Random random = new Random(seed);
      for (int step = 0; step < 12; step++) {
        runRandomOperation(random, 2);
      }
      var _ = takeBackup(repository, IntStream.range(0, 8));
      assertLatestIsRestorable();
    }
  }

  /** Before any request, the operation may crash, or pause while several others run. */
  private void runRandomOperation(Random random, int remainingDepth) {
    Repository unreliable =
        new Repository(
            "memory",
            new MemoryStore(
                () -> {
                  if (random.nextInt(50) == 0) {
                    throw new CancellationException();
                  }
                  for (int count = remainingDepth > 0 && random.nextInt(12) == 0 ? 5 : 0;
                      count > 0;
                      count--) {
                    runRandomOperation(random, remainingDepth - 1);
                  }
                }));
    try {
      if (random.nextInt(3) == 0) {
        var _ =
            new RepositoryPruner(unreliable)
                .pruneBackups(
                    Instant.ofEpochMilli(timeMillis + 1 - random.nextInt(4)),
                    Duration.ZERO,
                    random.nextBoolean());
      } else {
        var _ = takeBackup(unreliable, random.ints(6, 0, 10).distinct());
      }
    } catch (CancellationException _) {
      // The operation has crashed.
    }
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void reportsEachObjectThatIsMissingTruncatedOrChanged() {
    var _ = takeBackup(repository, IntStream.range(0, 7));
    Map<String, byte[]> intactObjects =
        Map.copyOf(Maps.filterValues(objects, bytes -> bytes.length > 0));
    assertThat(intactObjects).hasSize(6);
    intactObjects.forEach(
        (key, bytes) -> {
          byte[] flipped = bytes.clone();
          flipped[bytes.length / 2] ^= 1;
          for (byte[] damaged :
              Arrays.asList(flipped, Arrays.copyOf(bytes, bytes.length - 1), null)) {
            objects.compute(key, (_, _) -> damaged);
            assertThat(listProblems()).singleElement().asString().contains(key);
            assertThatThrownBy(this::assertLatestIsRestorable)
                .isInstanceOf(SqlException.class)
                .hasMessageContaining(key);
          }
          objects.put(key, bytes);
        });
  }

  @Test
  void readsOnlyTheSegmentsThatTheRepositoryLacks() {
    assertThat(takeBackup(repository, IntStream.range(0, 6))).isEqualTo(6);
    assertThat(takeBackup(repository, IntStream.range(0, 7))).isEqualTo(1);
    assertThatThrownBy(
            () ->
                takeBackup(
                    repository, IntStream.range(0, 20).map(id -> Objects.checkIndex(id, 14))))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(takeBackup(repository, IntStream.range(0, 20)))
        .as("after two packs of an interrupted backup")
        .isEqualTo(7);
    objects.remove(
        objects.keySet().stream().filter(key -> key.endsWith(".pack")).findFirst().orElseThrow());
    assertThat(takeBackup(repository, IntStream.range(0, 20)))
        .as("after the loss of a pack")
        .isEqualTo(3);
    assertLatestIsRestorable();
  }

  @Test
  void prunesByTimeAndFreesSparsePacks() {
    var _ = takeBackup(repository, IntStream.range(0, 9));
    IntStream.range(0, 3).forEach(_ -> takeBackup(repository, IntStream.of(0, 3, 6)));
    assertThat(repository.findBackup(Instant.ofEpochMilli(2)).number()).isEqualTo(2);
    assertThat(
            new RepositoryPruner(repository)
                .pruneBackups(Instant.ofEpochMilli(5), Duration.ofMillis(2), false)
                .backupCount())
        .isEqualTo(2);
    assertThat(objects.keySet()).filteredOn(key -> key.endsWith(".pack")).hasSize(1);
    assertThatThrownBy(() -> repository.findBackup(Instant.ofEpochMilli(2)))
        .hasMessageContaining("no backup at or before");
    var _ =
        new RepositoryPruner(repository)
            .pruneBackups(Instant.ofEpochMilli(5), Duration.ZERO, false);
    assertThat(repository.listBackups().numbers()).containsExactly(4L);
    assertLatestIsRestorable();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 365})
  void prunesNothingEarlyOnAClockThatIsAhead(int leadDays) {
    takeHourlyBackups(120);
    long correctMillis = timeMillis;
    timeMillis += Duration.ofDays(leadDays).toMillis();
    assertThat(pruneAfterAWeek()).isZero();
    takeHourlyBackups(3);
    assertThat(pruneAfterAWeek()).isZero();
    // After the correction, the false times do not delay the expiry of later backups.
    timeMillis = correctMillis + Duration.ofHours(3).toMillis();
    takeHourlyBackups(400);
    var _ = pruneAfterAWeek();
    assertThat(repository.listBackups().numbers()).hasSize(7 * 24);
    assertLatestIsRestorable();
  }

  @Test
  void prunesTheBackupsBeforeAJumpOfTheClockOnceTheyExpire() {
    takeHourlyBackups(24);
    timeMillis += Duration.ofDays(365).toMillis();
    takeHourlyBackups(6 * 24 + 12);
    assertThat(pruneAfterAWeek()).isEqualTo(12);
  }

  private void takeHourlyBackups(int count) {
    for (int index = 0; index < count; index++) {
      timeMillis += Duration.ofHours(1).toMillis() - 1;
      var _ = takeBackup(repository, IntStream.of(0));
    }
  }

  private long pruneAfterAWeek() {
    return new RepositoryPruner(repository)
        .pruneBackups(Instant.ofEpochMilli(timeMillis + 1), Duration.ofDays(7), false)
        .backupCount();
  }

  @Test
  void failsABackupThatTheStoreDoesNotList() {
    ObjectStore store =
        new MemoryStore(() -> {}) {
          @Override
          public Map<String, Long> listObjects(String prefix) {
            return Map.of();
          }
        };
    assertThatThrownBy(() -> takeBackup(new Repository("memory", store), IntStream.of(1)))
        .hasMessageContaining("does not list backup 1");
  }

  @Test
  void refusesAnotherFormat(@TempDir Path directory) throws IOException {
    StoreLocation location = new StoreLocation(directory.toString(), null, "", null);
    assertThatThrownBy(() -> Repository.open(location))
        .hasMessageContaining("is not a backup repository");
    Files.writeString(directory.resolve("format"), "Convoy backup repository, format 2\n");
    assertThatThrownBy(() -> Repository.initialize(location))
        .hasMessageContaining("of a later release");
  }
}
