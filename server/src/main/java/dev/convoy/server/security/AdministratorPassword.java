package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.raft.DurableFiles;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.NodeCalls;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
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

  record Request() {}

  private static final Endpoint<Request, SavedPassword> READ =
      new Endpoint<>(
          "administrator.password", TrafficClass.INTERACTIVE, Request.class, SavedPassword.class);

  private final Cluster cluster;
  private final Transport transport;
  private final Path file;
  private final ScheduledExecutorService refresher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("administrator-password").factory());
  private volatile SavedPassword saved;

  public AdministratorPassword(Cluster cluster, Transport transport, Path dataDirectory)
      throws IOException {
    this.cluster = cluster;
    this.transport = transport;
    file = dataDirectory.resolve("administrator-password");
    saved =
        DurableFiles.readFile(file)
            .map(bytes -> RecordCodec.decode(bytes, SavedPassword.class))
            .orElse(new SavedPassword(-1, null));
    transport.registerHandler(READ, (_, _) -> CompletableFuture.completedFuture(saved));
    var _ =
        refresher.scheduleWithFixedDelay(
            this::refreshCopy, 0, REFRESH_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the newest password that a reachable node has seen, also if this one has missed it. */
  Optional<PasswordVerifier> findNewestPassword() {
    return Stream.concat(
            Stream.of(saved),
            NodeCalls.callNodes(
                transport, cluster.getKnownMembers().listNodeIds(), READ, _ -> new Request())
                .values()
                .stream())
        .max(Comparator.comparingLong(SavedPassword::version))
        .map(SavedPassword::storedForm)
        .map(PasswordVerifier::parse);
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
      String storedForm =
          AccessCatalog.of(snapshot)
              .findRole(Role.ADMINISTRATOR.name())
              .map(Role::password)
              .map(PasswordVerifier::toStoredForm)
              .orElse(null);
      SavedPassword current = new SavedPassword(snapshot.getVersion(), storedForm);
      if (!Objects.equals(storedForm, saved.storedForm())) {
        DurableFiles.writeFile(file, RecordCodec.encode(current));
      }
      saved = current;
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("Could not refresh {}", file, failure);
    }
  }
}
