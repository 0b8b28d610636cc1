package dev.convoy.cluster.node;

import dev.convoy.cluster.membership.Witness;
import dev.convoy.cluster.metadata.StoredMetadata;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.DurableFiles;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.transport.ProcessTable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** A node's data directory. It belongs to one node id and to one process at a time. */
public final class NodeDirectory implements AutoCloseable {
  private static final int FORMAT_VERSION = ClusterVersion.MIN_SUPPORTED.number();
  private static final int FIRST_FORMAT_WITH_NONCES = 3;
  private static final String REPLICA_DIRECTORY = "replicas";

  private final Path directory;
  private final FileChannel lockChannel;
  private final Supplier<ProcessTable> admittedProcesses;
  private volatile ProcessTable savedProcesses = ProcessTable.EMPTY;
  private volatile long savedTopologyVersion;
  private volatile Witness.Evidence savedEvidence = Witness.Evidence.NONE;

  private record Identity(int formatVersion, int nodeId) {}

  NodeDirectory(Path directory, int nodeId, Supplier<ProcessTable> admittedProcesses)
      throws IOException {
    this.directory = directory;
    this.admittedProcesses = admittedProcesses;
    lockChannel = openLockFile(directory);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("another process is using it");
      }
      checkIdentity(new Identity(FORMAT_VERSION, nodeId));
    } catch (IOException | OverlappingFileLockException e) {
      lockChannel.close();
      throw new IOException(Objects.requireNonNullElse(e.getMessage(), "it is already open"), e);
    }
  }

  private void checkIdentity(Identity expected) throws IOException {
    Path file = directory.resolve("identity");
    Optional<Identity> found =
        DurableFiles.readFile(file).map(bytes -> RecordCodec.decode(bytes, Identity.class));
    if (found.isPresent() && found.get().formatVersion() > expected.formatVersion()) {
      throw new IOException(
          "it has format version "
              + found.get().formatVersion()
              + ", and this release reads versions up to "
              + expected.formatVersion());
    }
    if (found.isPresent() && found.get().nodeId() != expected.nodeId()) {
      throw new IOException(
          "it belongs to node " + found.get().nodeId() + ", not to node " + expected.nodeId());
    }
    if (found.isPresent() && found.get().formatVersion() < FIRST_FORMAT_WITH_NONCES) {
      saveRegistrationNonces();
    }
    // An earlier release then refuses the directory, whose new records it could not read.
    if (!found.equals(Optional.of(expected))) {
      DurableFiles.writeFile(file, RecordCodec.encode(expected));
    }
  }

  Path getReplicaDirectory() {
    return directory.resolve(REPLICA_DIRECTORY);
  }

  /** Returns the last topology seen, which names nodes that the initial peer list does not. */
  Optional<Topology> readTopology() throws IOException {
    return DurableFiles.readFile(directory.resolve("topology"))
        .map(bytes -> RecordCodec.decode(bytes, Topology.class));
  }

  /**
   * Returns the removed and abandoned ids that {@code directory} records. Its node may be running.
   */
  public static Set<Integer> readRetiredIds(Path directory) throws IOException {
    return readEvidence(directory).knowledge().retiredIds();
  }

  /** Returns whether the node of {@code directory} has ever reached a cluster. */
  public static boolean hasTopology(Path directory) {
    return Files.exists(directory.resolve("topology"));
  }

  /** Replays the metadata replica in {@code directory}, unless another process has locked it. */
  public static Optional<StoredMetadata> readMetadata(Path directory) throws IOException {
    try (FileChannel channel = openLockFile(directory)) {
      return channel.tryLock() == null ? Optional.empty() : readLockedMetadata(directory);
    }
  }

  private static FileChannel openLockFile(Path directory) throws IOException {
    DurableFiles.createDirectory(directory);
    return FileChannel.open(
        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static Optional<StoredMetadata> readLockedMetadata(Path directory) {
    return StoredMetadata.readFrom(
        directory
            .resolve(REPLICA_DIRECTORY)
            .resolve(RaftHost.getGroupName(Topology.METADATA_GROUP_ID)));
  }

  /** Completes the evidence of an earlier release, before any peer's entries reach the replica. */
  private void saveRegistrationNonces() throws IOException {
    Witness.Evidence evidence = readEvidence();
    // If only the replica has a cluster id, the evidence was lost, and the addresses must suffice.
    Set<Long> nonces =
        readLockedMetadata(directory)
            .filter(metadata -> metadata.clusterId() == 0 || evidence.knowledge().clusterId() != 0)
            .map(StoredMetadata::registrationNonces)
            .orElse(Set.of());
    DurableFiles.writeFile(
        directory.resolve("evidence"), RecordCodec.encode(evidence.withRegistrationNonces(nonces)));
  }

  Witness.Evidence readEvidence() throws IOException {
    return readEvidence(directory);
  }

  private static Witness.Evidence readEvidence(Path directory) throws IOException {
    return DurableFiles.readFile(directory.resolve("evidence"))
        .map(bytes -> RecordCodec.decode(bytes, Witness.Evidence.class))
        .orElse(Witness.Evidence.NONE);
  }

  /** Returns the processes that this node has admitted, in the cluster {@code clusterId}. */
  ProcessTable readProcesses(long clusterId) throws IOException {
    return new ProcessTable(
        clusterId,
        DurableFiles.readFile(directory.resolve("processes"))
            .map(bytes -> RecordCodec.decode(bytes, ProcessTable.class).processes())
            .orElse(Map.of()));
  }

  boolean hasSavedIncarnation(int peerId, long incarnation) {
    return savedEvidence.incarnations().getOrDefault(peerId, List.of()).contains(incarnation);
  }

  boolean hasSavedEvidence(Witness witness) {
    return savedEvidence.equals(witness.captureEvidence())
        && savedProcesses.equals(admittedProcesses.get());
  }

  long getSavedTopologyVersion() {
    return savedTopologyVersion;
  }

  /** Saves the admitted processes, and the evidence and topology of {@code witness}, if changed. */
  synchronized void saveEvidence(Witness witness) {
    Topology topology = witness.getTopology();
    Witness.Evidence evidence = witness.captureEvidence();
    try {
      if (!lockChannel.isOpen()) {
        throw new IOException("the node has stopped");
      }
      // First, so that a saved incarnation implies that its predecessor stays refused.
      ProcessTable processes = admittedProcesses.get();
      if (!processes.equals(savedProcesses)) {
        DurableFiles.writeFile(directory.resolve("processes"), RecordCodec.encode(processes));
        savedProcesses = processes;
      }
      if (!evidence.equals(savedEvidence)) {
        DurableFiles.writeFile(directory.resolve("evidence"), RecordCodec.encode(evidence));
        savedEvidence = evidence;
      }
      if (topology.version() > savedTopologyVersion) {
        DurableFiles.writeFile(directory.resolve("topology"), RecordCodec.encode(topology));
        savedTopologyVersion = topology.version();
      }
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot save the evidence in " + directory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    lockChannel.close();
  }
}
