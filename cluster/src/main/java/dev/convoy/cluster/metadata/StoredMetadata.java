package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.StoredReplica;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node's own metadata replica contains, before the group has a leader. That includes the end
 * of its log, which may be uncommitted, but no role change that this node has proposed as the last
 * leader and not acknowledged.
 *
 * @param clusterId 0 if only release 0.1.0 has written to the replica
 * @param registrationNonces the random values of the gateways' registrations
 * @param version the commit version of the last role change, or of the snapshot. A later commit may
 *     be discarded, and its version reused.
 */
public record StoredMetadata(
    long clusterId, Set<Long> registrationNonces, long version, Map<String, String> properties) {
  private static final Logger LOG = LoggerFactory.getLogger(StoredMetadata.class);

  /**
   * Replays the closed replica in {@code directory}. The result is empty if the replica is absent,
   * has no registration, or is unreadable; the recovery gate then fetches it from a peer.
   */
  public static Optional<StoredMetadata> readFrom(Path directory) {
    try (MetadataState state = new MetadataState()) {
      StoredReplica replica = new StoredReplica(directory);
      Optional<Path> snapshot = replica.findSnapshot();
      if (snapshot.isPresent()) {
        state.restore(snapshot.get());
      }
      Set<Long> nonces = new HashSet<>(state.listRegistrationNonces());
      long maxIndex = computeMaxReplayIndex(replica);
      AtomicLong roleVersion = new AtomicLong(state.getVersion());
      replica.readCommands(
          (bytes, position) -> {
            MetadataCommand command = RecordCodec.decode(bytes, MetadataCommand.class);
            if (position.index() <= maxIndex) {
              var _ = state.apply(command, position);
              if (hasRoleChange(command)) {
                roleVersion.set(state.getVersion());
              }
            }
            if (command instanceof MetadataCommand.RegisterGateway registration) {
              nonces.add(registration.nonce());
            }
          });
      return nonces.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new StoredMetadata(
                  state.getMark().clusterId(),
                  Set.copyOf(nonces),
                  roleVersion.get(),
                  state.getProperties()));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot read the metadata replica in {}: {}", directory, e.toString());
      return Optional.empty();
    }
  }

  private static boolean hasRoleChange(MetadataCommand command) {
    return switch (command) {
      case MetadataCommand.CommitBatch batch ->
          batch.requests().stream().anyMatch(CommitRequest::hasRoleChange);
      case MetadataCommand.CommitGroup group ->
          group.batches().stream().anyMatch(StoredMetadata::hasRoleChange);
      default -> false;
    };
  }

  /** A command of a later term shows that the next leader has kept the entries before it. */
  private static long computeMaxReplayIndex(StoredReplica replica) throws IOException {
    Optional<LogPosition> committed = replica.findCommittedPosition();
    if (committed.isEmpty()) {
      return Long.MAX_VALUE;
    }
    AtomicLong lastTerm = new AtomicLong();
    replica.readCommands((_, position) -> lastTerm.set(position.term()));
    return lastTerm.get() == committed.get().term() ? committed.get().index() : Long.MAX_VALUE;
  }
}
