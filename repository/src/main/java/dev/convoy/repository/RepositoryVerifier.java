package dev.convoy.repository;

import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Reads each object that backups name, once, and compares it with its hash. */
public final class RepositoryVerifier {
  private final Repository repository;
  private final Executor executor;
  private final LongConsumer byteListener;
  private final Map<ObjectKey, CompletableFuture<List<String>>> problemsByPack =
      new ConcurrentHashMap<>();

  /** {@code byteListener} gets the size of each pack that is read. */
  public RepositoryVerifier(Repository repository, Executor executor, LongConsumer byteListener) {
    this.repository = repository;
    this.executor = executor;
    this.byteListener = byteListener;
  }

  /** Returns a message for each object of the backup that is missing, corrupt or unreadable. */
  public List<String> verifyBackup(long number) {
    return collectProblems(
        () -> {
          BackupDescriptor backup = repository.readBackup(number);
          var _ = repository.readCatalog(backup);
          return concatenateProblems(
                  backup.shards().stream()
                      .map(
                          shard ->
                              CompletableFuture.supplyAsync(
                                      () -> repository.readManifest(shard.manifest()), executor)
                                  .thenCompose(this::verifyPacks)
                                  .exceptionally(RepositoryVerifier::describeFailure))
                      .toList())
              .join();
        });
  }

  private CompletableFuture<List<String>> verifyPacks(ShardManifest manifest) {
    return concatenateProblems(
        manifest.measurePackUsage().keySet().stream()
            .map(
                pack ->
                    problemsByPack.computeIfAbsent(
                        pack, _ -> CompletableFuture.supplyAsync(() -> verifyPack(pack), executor)))
            .toList());
  }

  private List<String> verifyPack(ObjectKey pack) {
    return collectProblems(
        () -> {
          byteListener.accept(repository.readObject(pack).length);
          return List.of();
        });
  }

  private static CompletableFuture<List<String>> concatenateProblems(
      List<CompletableFuture<List<String>>> checks) {
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> checks.stream().flatMap(check -> check.join().stream()).toList());
  }

  private static List<String> collectProblems(Supplier<List<String>> check) {
    try {
      return check.get();
    } catch (SqlException failure) {
      return describeFailure(failure);
    }
  }

  private static List<String> describeFailure(Throwable failure) {
    return List.of(SqlException.from(failure).getMessage());
  }
}
