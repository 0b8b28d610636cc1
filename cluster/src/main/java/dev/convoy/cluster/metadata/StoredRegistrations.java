package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.StoredReplica;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The random values in a closed metadata replica, which only replicas of its cluster share.
 *
 * @param clusterId 0 if no leader has logged one
 * @param nonces those of the nodes' registrations. The first is the oldest that the state retains.
 *     The state retains the last registration of every node, so a lagging replica has it too.
 */
public record StoredRegistrations(long clusterId, List<Long> nonces) {
  private static final Logger LOG = LoggerFactory.getLogger(StoredRegistrations.class);

  /** Replays the replica in {@code directory}. An absent or unreadable one has no nonces. */
  public static StoredRegistrations readFrom(Path directory) {
    try (MetadataState state = new MetadataState()) {
      StoredReplica replica = new StoredReplica(directory);
      Optional<Path> snapshot = replica.findSnapshot();
      if (snapshot.isPresent()) {
        state.restore(snapshot.get());
      }
      List<Long> nonces = new ArrayList<>(state.listRegistrationNonces());
      replica.readCommands(
          (bytes, position) -> {
            MetadataCommand command = RecordCodec.decode(bytes, MetadataCommand.class);
            var _ = state.apply(command, position);
            if (command instanceof MetadataCommand.RegisterGateway registration) {
              nonces.add(registration.nonce());
            }
          });
      nonces.addAll(0, state.listRegistrationNonces());
      return new StoredRegistrations(
          state.getMark().clusterId(), nonces.stream().distinct().toList());
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot read the metadata replica in {}: {}", directory, e.toString());
      return new StoredRegistrations(0, List.of());
    }
  }
}
