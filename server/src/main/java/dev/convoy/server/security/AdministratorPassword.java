package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.Role;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.NodeCalls;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each node's copy of the committed password that ALTER ROLE has given the administrator. It
 * authenticates the commands that recover a cluster whose roles cannot be read.
 */
public final class AdministratorPassword implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdministratorPassword.class);
  private static final long REFRESH_PERIOD_MILLIS = 1000;

  /**
   * @param version a commit version at which the role had this password
   * @param storedForm null if it had none, so that the one in the credentials directory applies
   */
  @Tag("SavedPassword")
  record SavedPassword(long version, @Nullable String storedForm) {}

  private static final SavedPassword UNKNOWN = new SavedPassword(-1, null);

  @Tag("Request")
  record Request() {}

  private static final Endpoint<Request, SavedPassword> READ =
      new Endpoint<>(
          "administrator.password", TrafficClass.INTERACTIVE, Request.class, SavedPassword.class);

  private static final Endpoint<SavedPassword, Request> SAVE =
      new Endpoint<>(
          "administrator.savePassword",
          TrafficClass.INTERACTIVE,
          SavedPassword.class,
          Request.class);

  private final Cluster cluster;
  private final Transport transport;
  private final Path file;
  private final boolean hasJoinedCluster;
  private final ScheduledExecutorService refresher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("administrator-password").factory());
  private volatile SavedPassword saved;

  /** The content of {@link #file}. */
  private SavedPassword stored;

  /** {@code hasJoinedCluster} is true if an earlier process of the node has reached a cluster. */
  public AdministratorPassword(
      Cluster cluster, Transport transport, Path dataDirectory, boolean hasJoinedCluster) {
    this.cluster = cluster;
    this.transport = transport;
    this.hasJoinedCluster = hasJoinedCluster;
    file = dataDirectory.resolve("administrator-password");
    stored = readCopy(file);
    saved = stored;
    transport.registerHandler(READ, (_, _) -> CompletableFuture.completedFuture(saved));
    transport.registerHandler(
        SAVE,
        (_, password) ->
            CompletableFuture.runAsync(() -> saveCopy(password), Thread::startVirtualThread)
                .thenApply(_ -> new Request()));
  }

  private static SavedPassword readCopy(Path file) {
    try {
      return DurableFiles.readFile(file)
          .map(bytes -> RecordCodec.decode(bytes, SavedPassword.class))
          .orElse(UNKNOWN);
    } catch (IOException failure) {
      LOGGER.warn("Cannot read {}: {}", file, failure.toString());
      return UNKNOWN;
    }
  }

  /** Reads the password periodically, because this node may miss a {@link #distributePassword}. */
  public void startRefreshing() {
    var _ =
        refresher.scheduleWithFixedDelay(
            () -> {
              if (cluster.getState() == NodeState.UP) {
                refreshCopy();
              }
            },
            0,
            REFRESH_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Saves the password on all reachable nodes. Call between a commit and its acknowledgement. */
  public void distributePassword() {
    refreshCopy();
    var _ =
        NodeCalls.callNodes(transport, cluster.getKnownMembers().listNodeIds(), SAVE, _ -> saved);
  }

  /**
   * Returns the newest password that a reachable node has saved, also if this one has missed it.
   * Throws 57P03 if no reachable node knows whether it was changed.
   */
  Optional<PasswordVerifier> findNewestPassword() {
    Map<Integer, SavedPassword> replies =
        NodeCalls.callNodes(
            transport, cluster.getKnownMembers().listNodeIds(), READ, _ -> new Request());
    SavedPassword newest = selectNewest(Stream.concat(Stream.of(saved), replies.values().stream()));
    if (newest.equals(UNKNOWN) && hasJoinedCluster) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node cannot check the password until it is up or reaches a node that has saved it; use the file recovery-password of 'convoy credentials'");
    }
    return Optional.ofNullable(newest.storedForm()).map(PasswordVerifier::parse);
  }

  private static SavedPassword selectNewest(Stream<SavedPassword> passwords) {
    return passwords.max(Comparator.comparingLong(SavedPassword::version)).orElse(UNKNOWN);
  }

  private static SavedPassword extractPassword(long version, AccessCatalog catalog) {
    return new SavedPassword(
        version,
        catalog.findRole(Role.ADMINISTRATOR.name()).map(Role::passwordVerifier).orElse(null));
  }

  @Override
  public void close() {
    refresher.shutdown();
  }

  private void refreshCopy() {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      saveCopy(extractPassword(snapshot.getVersion(), AccessCatalog.of(snapshot)));
    } catch (RuntimeException failure) {
      LOGGER.debug("Could not refresh {}", file, failure);
    }
  }

  private synchronized void saveCopy(SavedPassword password) {
    saved = selectNewest(Stream.of(saved, password));
    if (!saved.equals(stored)
        && (stored.equals(UNKNOWN) || !Objects.equals(saved.storedForm(), stored.storedForm()))) {
      try {
        DurableFiles.writeFile(file, RecordCodec.encode(saved));
        stored = saved;
      } catch (IOException failure) {
        LOGGER.debug("Could not write {}", file, failure);
      }
    }
  }
}
