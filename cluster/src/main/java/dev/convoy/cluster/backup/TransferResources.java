package dev.convoy.cluster.backup;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.runtime.QueryResources;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Limits the concurrent transfers of a node, and gives them memory and temporary files. */
final class TransferResources {
  static final int PACK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, 32 << 20);

  private final NodeResources resources;
  private final Path directory;
  private final Semaphore permits;

  /** Uses a directory that is deleted afterwards. */
  interface DirectoryAction<T> {
    T callIn(Path directory) throws IOException;
  }

  /** Deletes {@code directory}, which must be on the file system of the replicas. */
  TransferResources(NodeResources resources, Path directory) throws IOException {
    this.resources = resources;
    this.directory = directory;
    permits = new Semaphore(Math.clamp(resources.getCoreCount() / 2, 2, 4), true);
    DurableFiles.deleteDirectory(directory);
  }

  <T> T callWithPermit(Supplier<T> transfer) {
    try {
      permits.acquire();
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the transfer was cancelled", failure);
    }
    try (QueryResources job = resources.openQuery(0, QueryPriority.createBackground());
        MemoryReservation memory = job.createReservation()) {
      memory.resize(2L * PACK_BYTES);
      return transfer.get();
    } finally {
      permits.release();
    }
  }

  <T> T callInTemporaryDirectory(DirectoryAction<T> action) {
    try {
      Path created = Files.createTempDirectory(Files.createDirectories(directory), "");
      try {
        return action.callIn(created);
      } finally {
        DurableFiles.deleteDirectory(created);
      }
    } catch (IOException failure) {
      throw Futures.createUnavailable("cannot use " + directory + ": " + failure);
    }
  }

  static void checkCancellation() {
    if (Thread.currentThread().isInterrupted()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the transfer was cancelled");
    }
  }
}
