package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.node.NodeDirectory;
import dev.convoy.cluster.raft.DurableFiles;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.NodeCalls;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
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
 * Each node's copy of the password that ALTER ROLE has given the administrator. It authenticates
 * the commands that recover a cluster whose roles cannot be read.
 */
public final class AdministratorPassword implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdministratorPassword.class);
  private static final long REFRESH_PERIOD_MILLIS = 1000;

  /**
   * @param version a commit version at which the role had this password
   * @param storedForm null if it had none, so that the one in the credentials directory applies
   */
  record SavedPassword(long version, @Nullable String storedForm) {}

  private static final SavedPassword UNKNOWN = new SavedPassword(-1, null);

  /** What a data directory says about the password before its node starts. */
  public static final class InitialState {
    private final Path file;
    private final boolean isFileCurrent;
    private final boolean hasJoinedCluster;
    private final SavedPassword password;

    /**
     * The metadata replica is ahead of the copy after an upgrade, or a stop just after a change.
     */
    public InitialState(Path dataDirectory) throws IOException {
      file = dataDirectory.resolve("administrator-password");
      Optional<SavedPassword> copy =
          DurableFiles.readFile(file).map(bytes -> RecordCodec.decode(bytes, SavedPassword.class));
      hasJoinedCluster = NodeDirectory.hasTopology(dataDirectory);
      password =
          selectNewest(Stream.concat(copy.stream(), readFromReplica(dataDirectory).stream()));
      isFileCurrent = copy.equals(Optional.of(password));
    }

    private static Optional<SavedPassword> readFromReplica(Path dataDirectory) throws IOException {
      return NodeDirectory.readMetadata(dataDirectory)
          .map(stored -> extractPassword(stored.version(), new AccessCatalog(stored.properties())));
    }
  }

  record Request() {}

  private static final Endpoint<Request, SavedPassword> READ =
      new Endpoint<>(
          "administrator.password", TrafficClass.INTERACTIVE, Request.class, SavedPassword.class);

  private final Cluster cluster;
  private final Transport transport;
  private final Path file;
  private final boolean hasJoinedCluster;
  private final ScheduledExecutorService refresher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("administrator-password").factory());
  private volatile SavedPassword saved;
  private boolean isFileCurrent;

  public AdministratorPassword(Cluster cluster, Transport transport, InitialState initial) {
    this.cluster = cluster;
    this.transport = transport;
    file = initial.file;
    isFileCurrent = initial.isFileCurrent;
    hasJoinedCluster = initial.hasJoinedCluster;
    saved = initial.password;
    transport.registerHandler(READ, (_, _) -> CompletableFuture.completedFuture(saved));
    var _ =
        refresher.scheduleWithFixedDelay(
            this::refreshCopy, 0, REFRESH_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the newest password that a reachable node has seen, also if this one has missed it.
   * Throws 57P03 if only unreachable nodes can know whether it was changed.
   */
  Optional<PasswordVerifier> findNewestPassword() {
    ClusterStatus members = cluster.getKnownMembers();
    Map<Integer, SavedPassword> replies =
        NodeCalls.callNodes(transport, members.listNodeIds(), READ, _ -> new Request());
    SavedPassword newest = selectNewest(Stream.concat(Stream.of(saved), replies.values().stream()));
    if (newest.equals(UNKNOWN)
        && hasJoinedCluster
        && Collections.disjoint(replies.keySet(), members.metadataNodeIds())) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "this node cannot check the password until it reaches a member of the metadata group");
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
    if (cluster.getState() != NodeState.UP) {
      return;
    }
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      SavedPassword current = extractPassword(snapshot.getVersion(), AccessCatalog.of(snapshot));
      if (!isFileCurrent || !Objects.equals(current.storedForm(), saved.storedForm())) {
        DurableFiles.writeFile(file, RecordCodec.encode(current));
        isFileCurrent = true;
      }
      saved = current;
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("Could not refresh {}", file, failure);
    }
  }
}
