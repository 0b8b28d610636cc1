package dev.convoy.cluster.raft;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.convoy.cluster.metadata.MetadataState;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The replica of node 2 in a new group of three. No peer answers it. */
final class IsolatedFollower implements AutoCloseable {
  private final RaftHost host;
  private final Replica<MetadataState> replica;

  /** No timer fires. */
  IsolatedFollower(Path directory) throws IOException {
    this(directory, Duration.ofHours(1));
  }

  IsolatedFollower(Path directory, Duration electionTimeout) throws IOException {
    host =
        new RaftHost(
            createSilentTransport(),
            createMembership(),
            directory,
            new SyncRecordFile(null, 1, directory, 1),
            electionTimeout,
            Thread::startVirtualThread);
    replica = host.openReplica(0, MetadataState.FACTORY);
    Futures.pollWhile(
            () -> replica.findRunning().isEmpty(), Duration.ofMillis(10), Duration.ofMinutes(1))
        .join();
  }

  JRaftReplica<MetadataState> getRunning() {
    return replica.getJRaftReplica();
  }

  @Override
  public void close() {
    host.close();
  }

  private static Transport createSilentTransport() {
    return Reflection.newProxy(
        Transport.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "getLocalNodeId" -> 2;
              case "isReachable" -> true;
              case "call" -> new CompletableFuture<>();
              case "registerHandler", "addDisconnectListener" -> null;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  /** Describes a new group of the nodes 1 to 3. */
  private static Membership createMembership() {
    return Reflection.newProxy(
        Membership.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "getLocalNodeId" -> 2;
              case "getIncarnation" -> 1L;
              case "isFirstProcess" -> true;
              case "getOpenedFormatVersion" -> ClusterVersion.LATEST;
              case "listMemberIds", "listTargetIds" -> List.of(1, 2, 3);
              case "getRetiredIds" -> Set.of();
              case "getStoredPositions" -> Map.of();
              case "readFloor" -> new CommitFloor(LogPosition.START, 0, 0);
              case "pollReplicas" ->
                  Maps.toMap(List.of(1, 3), _ -> ReplicaStatus.createAbsent(null));
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
