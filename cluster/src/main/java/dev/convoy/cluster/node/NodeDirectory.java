package dev.convoy.cluster.node;

import com.google.common.primitives.Longs;
import dev.convoy.cluster.ClusterIdAssignment;
import dev.convoy.cluster.membership.Evidence;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.metadata.StoredRegistrations;
import dev.convoy.cluster.migration.DirectoryFingerprint;
import dev.convoy.cluster.migration.ShardLogVerifier;
import dev.convoy.cluster.migration.SuccessorFiles;
import dev.convoy.cluster.migration.UnsendableEntries;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.ProcessTable;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory. It belongs to one node id and to one process at a time. */
public final class NodeDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);
  private static final String IDENTITY_FILE = "identity";

  /** The identity from before an upgrade, until the node has read the files of that format. */
  private static final String PREVIOUS_IDENTITY_FILE = "previous-identity";

  private static final String CLUSTER_ID_FILE = "cluster-id";
  private static final String REPLICA_DIRECTORY = "replicas";

  private final Path directory;
  private final FileChannel lockChannel;
  private final Supplier<ProcessTable> admittedProcesses;
  private volatile ProcessTable savedProcesses = ProcessTable.EMPTY;
  private volatile long savedTopologyVersion;
  private long savedClusterId;
  private Identity identity;
  private final ClusterVersion openedFormatVersion;
  private final long openedClusterId;

  /** Null unless the directory has data and no cluster id. */
  private final @Nullable DirectoryFingerprint fingerprint;

  private volatile Evidence savedEvidence = Evidence.NONE;

  @Tag("Identity")
  private record Identity(int formatVersion, int nodeId) {}

  /** Locks and checks {@code directory}. Only {@link #prepareFiles} changes its data. */
  NodeDirectory(
      Path directory,
      int nodeId,
      @Nullable ClusterIdAssignment assignment,
      Supplier<ProcessTable> admittedProcesses)
      throws IOException {
    this.directory = directory;
    this.admittedProcesses = admittedProcesses;
    lockChannel = openLockFile(directory);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("another process is using it");
      }
      identity =
          readIdentity(directory.resolve(IDENTITY_FILE))
              .orElse(new Identity(ClusterVersion.MIN_SUPPORTED.number(), nodeId));
      checkIdentity(identity, nodeId);
      openedFormatVersion =
          new ClusterVersion(
              Math.min(
                  identity.formatVersion(),
                  readIdentity(directory.resolve(PREVIOUS_IDENTITY_FILE))
                      .orElse(identity)
                      .formatVersion()));
      fingerprint = readClusterId(directory) == 0 ? readFingerprint(directory).orElse(null) : null;
      openedClusterId = resolveClusterId(assignment);
    } catch (IOException | OverlappingFileLockException e) {
      lockChannel.close();
      throw new IOException(Objects.requireNonNullElse(e.getMessage(), "it is already open"), e);
    }
  }

  private static void checkIdentity(Identity found, int nodeId) throws IOException {
    if (found.formatVersion() > ClusterVersion.LATEST.number()) {
      throw new IOException(
          "it has format version "
              + found.formatVersion()
              + ", and this release reads versions up to "
              + ClusterVersion.LATEST.number());
    }
    if (found.nodeId() != nodeId) {
      throw new IOException("it belongs to node " + found.nodeId() + ", not to node " + nodeId);
    }
  }

  /** Returns whether only a full stop can upgrade {@code directory}. Its node may be running. */
  public static boolean needsUpgrade(Path directory) throws IOException {
    return readIdentity(directory.resolve(IDENTITY_FILE))
        .filter(found -> found.formatVersion() < ClusterVersion.MIN_SUPPORTED.number())
        .isPresent();
  }

  /**
   * Gives the directory its ids and a supported format, after which an earlier build refuses it.
   * The identity is written last, so the next start repeats an interrupted conversion.
   */
  synchronized void prepareFiles() throws IOException {
    if (fingerprint != null) {
      ShardLogVerifier.saveFingerprints(
          directory, getReplicaDirectory(), fingerprint.hasMetadata());
    }
    saveClusterId(openedClusterId);
    Path file = directory.resolve(IDENTITY_FILE);
    if (Files.notExists(file)) {
      SuccessorFiles.convertFiles(getReplicaDirectory());
    } else if (getFormatVersion().isAtLeast(ClusterVersion.MIN_SUPPORTED)) {
      return;
    } else {
      if (!getFormatVersion().isAtLeast(ClusterVersion.V4)) {
        UnsendableEntries.removeFrom(getReplicaDirectory(), identity.nodeId());
        SuccessorFiles.convertFiles(getReplicaDirectory());
      }
      DurableFiles.writeFile(
          directory.resolve(PREVIOUS_IDENTITY_FILE), RecordCodec.encode(identity));
    }
    identity = new Identity(ClusterVersion.MIN_SUPPORTED.number(), identity.nodeId());
    DurableFiles.writeFile(file, RecordCodec.encode(identity));
  }

  private static Optional<Identity> readIdentity(Path file) throws IOException {
    return DurableFiles.readFile(file).map(bytes -> RecordCodec.decode(bytes, Identity.class));
  }

  /** Returns the lowest format that the files may have had when this process opened them. */
  ClusterVersion getOpenedFormatVersion() {
    return openedFormatVersion;
  }

  /** Call once the node is up, and has thus replayed its shared log and saved its mark. */
  synchronized void completeUpgrade() {
    Path file = directory.resolve(PREVIOUS_IDENTITY_FILE);
    try {
      if (lockChannel.isOpen() && Files.deleteIfExists(file)) {
        DurableFiles.syncPath(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized ClusterVersion getFormatVersion() {
    return new ClusterVersion(identity.formatVersion());
  }

  /** Makes the builds that lack {@code version} refuse this directory before they read any log. */
  synchronized void raiseFormatVersion(ClusterVersion version) {
    if (version.number() > identity.formatVersion() && lockChannel.isOpen()) {
      Identity raised = new Identity(version.number(), identity.nodeId());
      try {
        DurableFiles.writeFile(directory.resolve(IDENTITY_FILE), RecordCodec.encode(raised));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      identity = raised;
    }
  }

  /** Returns 0 for a directory without data, which gets its id from its peers. */
  private long resolveClusterId(@Nullable ClusterIdAssignment assignment) throws IOException {
    long clusterId = readClusterId(directory);
    if (clusterId == 0) {
      return fingerprint == null ? 0 : fingerprint.resolveClusterId(assignment);
    }
    if (assignment != null && assignment.clusterId() != clusterId) {
      throw new IOException(
          "it belongs to the cluster %016x, and not to that of --assign-cluster-id %s"
              .formatted(clusterId, assignment));
    }
    return clusterId;
  }

  /**
   * Returns the assignment that matches most of {@code directories}. Those that have an id count
   * too, so that an interrupted assignment can be repeated.
   */
  public static Optional<ClusterIdAssignment> chooseAssignment(List<Path> directories)
      throws IOException {
    List<DirectoryFingerprint> fingerprints = new ArrayList<>();
    for (Path directory : directories) {
      readFingerprint(directory).ifPresent(fingerprints::add);
    }
    return DirectoryFingerprint.chooseAssignment(fingerprints);
  }

  /** The result is empty if {@code directory} has no data. */
  private static Optional<DirectoryFingerprint> readFingerprint(Path directory) throws IOException {
    Path replicas = directory.resolve(REPLICA_DIRECTORY);
    if (Files.notExists(replicas)) {
      return Optional.empty();
    }
    Path metadata = replicas.resolve(RaftHost.getGroupName(Topology.METADATA_GROUP_ID));
    StoredRegistrations registrations = StoredRegistrations.readFrom(metadata);
    Topology topology = readTopology(directory).orElse(null);
    try (Stream<Path> groups = Files.list(replicas)) {
      return topology == null
              && registrations.nonces().isEmpty()
              && groups.allMatch(metadata::equals)
          ? Optional.empty()
          : Optional.of(new DirectoryFingerprint(registrations, topology));
    }
  }

  /** The id is in two files, so that the loss of one needs no operator. */
  private static long readClusterId(Path directory) throws IOException {
    Optional<byte[]> bytes = DurableFiles.tryReadFile(directory.resolve(CLUSTER_ID_FILE));
    return bytes.isPresent()
        ? Longs.fromByteArray(bytes.get())
        : readEvidence(directory).knowledge().clusterId();
  }

  private void saveClusterId(long clusterId) throws IOException {
    if (clusterId != savedClusterId) {
      DurableFiles.writeFile(directory.resolve(CLUSTER_ID_FILE), Longs.toByteArray(clusterId));
      savedClusterId = clusterId;
      LOG.info("{} belongs to the cluster {}", directory, HexFormat.of().toHexDigits(clusterId));
    }
  }

  Path getReplicaDirectory() {
    return directory.resolve(REPLICA_DIRECTORY);
  }

  /** Returns the last topology seen, which names nodes that the initial peer list does not. */
  Optional<Topology> readTopology() throws IOException {
    return readTopology(directory);
  }

  private static Optional<Topology> readTopology(Path directory) throws IOException {
    return DurableFiles.tryReadFile(directory.resolve("topology"))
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

  private static FileChannel openLockFile(Path directory) throws IOException {
    DurableFiles.createDirectory(directory);
    return FileChannel.open(
        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  Evidence readEvidence() throws IOException {
    return readEvidence(directory).withClusterId(openedClusterId);
  }

  private static Evidence readEvidence(Path directory) throws IOException {
    return DurableFiles.tryReadFile(directory.resolve("evidence"))
        .map(bytes -> RecordCodec.decode(bytes, Evidence.class))
        .orElse(Evidence.NONE);
  }

  /** Returns the processes that this node has admitted, in the cluster {@code clusterId}. */
  ProcessTable readProcesses(long clusterId) throws IOException {
    return new ProcessTable(
        clusterId,
        DurableFiles.tryReadFile(directory.resolve("processes"))
            .map(bytes -> RecordCodec.decode(bytes, ProcessTable.class).processes())
            .orElse(Map.of()));
  }

  boolean hasSavedIncarnation(int peerId, long incarnation) {
    return savedEvidence.incarnations().getOrDefault(peerId, List.of()).contains(incarnation);
  }

  boolean hasSavedEvidence(PeerStateExchange exchange) {
    return savedEvidence.equals(exchange.captureEvidence())
        && savedProcesses.equals(admittedProcesses.get());
  }

  long getSavedTopologyVersion() {
    return savedTopologyVersion;
  }

  /**
   * Saves the admitted processes, and the evidence and topology of {@code exchange}, if changed.
   */
  synchronized void saveEvidence(PeerStateExchange exchange) {
    Topology topology = exchange.getHistory().getTopology();
    Evidence evidence = exchange.captureEvidence();
    try {
      if (!lockChannel.isOpen()) {
        throw new IOException("the node has stopped");
      }
      saveClusterId(evidence.knowledge().clusterId());
      // Before the evidence, so that a saved incarnation implies that its predecessor stays
      // refused.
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
