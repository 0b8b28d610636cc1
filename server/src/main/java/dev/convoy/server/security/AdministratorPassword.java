package dev.convoy.server.security;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterStatus;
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
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each node's copy of the committed password that ALTER ROLE has given the administrator. It
 * authenticates the commands that recover a cluster whose roles cannot be read. A majority of the
 * metadata members saves each change, and a reader must hear from a member of every majority.
 */
public final class AdministratorPassword implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdministratorPassword.class);
  private static final long REFRESH_PERIOD_MILLIS = 1000;
  private static final Duration DISTRIBUTION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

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
  private final ScheduledExecutorService refresher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("administrator-password").factory());
  private volatile SavedPassword saved;

  /** The content of {@link #file}. */
  private SavedPassword stored;

  public AdministratorPassword(Cluster cluster, Transport transport, Path dataDirectory) {
    this.cluster = cluster;
    this.transport = transport;
    file = dataDirectory.resolve("administrator-password");
    stored = readCopy(file);
    saved = stored;
    transport.registerHandler(READ, (_, _) -> CompletableFuture.completedFuture(saved));
    transport.registerHandler(
        SAVE,
        (_, password) ->
            CompletableFuture.runAsync(() -> saveCopy(password, true), Thread::startVirtualThread)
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
                var _ = tryRefreshCopy();
              }
            },
            0,
            REFRESH_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Saves the password on all reachable nodes. Call between a commit and its acknowledgement.
   * Throws 08007 unless a majority of the metadata members has saved it.
   */
  public void distributePassword() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!tryDistributePassword()) {
      if (stopwatch.elapsed().compareTo(DISTRIBUTION_TIMEOUT) > 0) {
        throw new SqlException(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
            "the transaction has committed, but no majority of the metadata members has saved the password of role %s for outages; repeat ALTER ROLE"
                .formatted(Role.ADMINISTRATOR.name()));
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  private boolean tryDistributePassword() {
    if (!tryRefreshCopy()) {
      return false;
    }
    ClusterStatus members = cluster.getKnownMembers();
    Set<Integer> savingIds =
        NodeCalls.callNodes(transport, members.listNodeIds(), SAVE, _ -> saved).keySet();
    return isMetadataMajority(members, savingIds::contains);
  }

  private static boolean isMetadataMajority(ClusterStatus members, Predicate<Integer> filter) {
    List<Integer> nodeIds = members.metadataNodeIds();
    return nodeIds.stream().filter(filter).count() > nodeIds.size() / 2;
  }

  /**
   * Returns the newest password that a reachable node has saved, also if this one has missed it.
   * Throws 57P03 if the other metadata members may have changed it.
   */
  Optional<PasswordVerifier> findNewestPassword() {
    ClusterStatus members = cluster.getKnownMembers();
    Map<Integer, SavedPassword> replies =
        NodeCalls.callNodes(transport, members.listNodeIds(), READ, _ -> new Request());
    SavedPassword newest = selectNewest(Stream.concat(Stream.of(saved), replies.values().stream()));
    if (newest.equals(UNKNOWN)
        || isMetadataMajority(members, id -> replies.getOrDefault(id, UNKNOWN).equals(UNKNOWN))) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node cannot check the password until it is up or reaches half of the metadata members that have saved it; use the file recovery-password of 'convoy credentials'");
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

  private boolean tryRefreshCopy() {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      saveCopy(extractPassword(snapshot.getVersion(), AccessCatalog.of(snapshot)), false);
      return true;
    } catch (RuntimeException failure) {
      LOGGER.debug("Could not refresh {}", file, failure);
      return false;
    }
  }

  /** With {@code isRequired}, it also writes a newer version of the same password, or throws. */
  private synchronized void saveCopy(SavedPassword password, boolean isRequired) {
    saved = selectNewest(Stream.of(saved, password));
    if (!saved.equals(stored)
        && (isRequired
            || stored.equals(UNKNOWN)
            || !Objects.equals(saved.storedForm(), stored.storedForm()))) {
      try {
        DurableFiles.writeFile(file, RecordCodec.encode(saved));
        stored = saved;
      } catch (IOException failure) {
        if (isRequired) {
          throw new SqlException(
              SqlState.IO_ERROR, "cannot write " + file + ": " + failure, failure);
        }
        LOGGER.debug("Could not write {}", file, failure);
      }
    }
  }
}
