package dev.convoy.cluster.migration;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of format 1 without a metadata replica stores nothing that identifies its cluster. So
 * its replicas stay closed until their logs have been compared with the commit log and with those
 * of the other members. If those prove nothing, the operator must confirm its origin.
 */
public final class ShardLogVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLogVerifier.class);
  private static final String FILE_NAME = "log-fingerprints";
  private static final String CONFIRMATION_FILE_NAME = "origin-confirmed";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Endpoint<ReadRequest, ShardLogs> READ_LOGS =
      new Endpoint<>(
          "node.readLogFingerprints", TrafficClass.BULK, ReadRequest.class, ShardLogs.class);

  private final Path dataDirectory;
  private final Path file;
  private final Transport transport;
  private final Stopwatch waitTime = Stopwatch.createUnstarted();
  private volatile ShardLogs localLogs;
  private Duration nextPollTime = Duration.ZERO;
  private String loggedReason = "";

  @Tag("ReadRequest")
  private record ReadRequest() {}

  public ShardLogVerifier(Path dataDirectory, Transport transport) throws IOException {
    this.dataDirectory = dataDirectory;
    this.transport = transport;
    file = dataDirectory.resolve(FILE_NAME);
    localLogs =
        DurableFiles.readFile(file)
            .map(bytes -> RecordCodec.decode(bytes, ShardLogs.class))
            .orElse(ShardLogs.NONE);
    transport.registerHandler(READ_LOGS, (_, _) -> CompletableFuture.completedFuture(localLogs));
  }

  /** Call before {@code dataDirectory} gets its cluster id. */
  public static void saveFingerprints(
      Path dataDirectory, Path replicasDirectory, boolean hasMetadata) throws IOException {
    String metadataName = RaftHost.getGroupName(Topology.METADATA_GROUP_ID);
    StoredCommitLog commitLog =
        hasMetadata ? StoredCommitLog.readFrom(replicasDirectory.resolve(metadataName)) : null;
    if (!hasMetadata) {
      OriginalDirectory.saveCopy(dataDirectory);
    }
    Map<String, LogFingerprint> logs = new TreeMap<>();
    for (Path directory : DurableFiles.listDirectory(replicasDirectory)) {
      String name = directory.getFileName().toString();
      if (Files.isDirectory(directory) && !name.equals(metadataName)) {
        logs.put(name, LogFingerprint.readFrom(directory));
      }
    }
    DurableFiles.writeFile(
        dataDirectory.resolve(FILE_NAME),
        RecordCodec.encode(new ShardLogs(logs, commitLog, hasMetadata)));
  }

  /** Returns whether the shard replicas may be opened or deleted. Blocks; call from one thread. */
  public boolean tryVerifyLogs(Topology topology, Set<Integer> retiredIds) {
    if (localLogs.isVerified()) {
      return true;
    }
    if (!waitTime.isRunning()) {
      waitTime.start();
    }
    Duration elapsed = waitTime.elapsed();
    if (elapsed.compareTo(nextPollTime) < 0) {
      return false;
    }
    nextPollTime = elapsed.plus(RETRY_INTERVAL);
    Set<Integer> peerIds = Sets.difference(listPeerIds(topology), retiredIds);
    Set<Integer> memberIds = Set.copyOf(topology.getGroup(Topology.METADATA_GROUP_ID).nodeIds());
    Map<Integer, ShardLogs> replies =
        Futures.await(
            Futures.collectSuccesses(
                Sets.union(peerIds, memberIds),
                nodeId -> transport.call(nodeId, READ_LOGS, new ReadRequest(), TIMEOUT)));
    Set<Integer> missingIds = Sets.difference(peerIds, replies.keySet());
    Collection<ShardLogs> members = Maps.filterKeys(replies, memberIds::contains).values();
    if (members.size() <= memberIds.size() / 2
        || (!missingIds.isEmpty() && elapsed.compareTo(TIMEOUT) < 0)) {
      return false;
    }
    Predicate<ShardLogs> isConsistent =
        logs -> !logs.contradictsCommitLog(members, memberIds.size());
    if (!isConsistent.test(localLogs)) {
      logReason(
          "their logs contradict the commit log, so the directory belongs to another cluster. Start"
              + " this node with its own directory");
      return false;
    }
    if (!localLogs.isConfirmedBy(replies.values(), !missingIds.isEmpty(), isConsistent)) {
      Set<Integer> conflictingIds = Maps.filterValues(replies, localLogs::conflictsWith).keySet();
      logReason(
          missingIds.isEmpty()
              ? "their logs conflict with those of the nodes %s, so a directory belongs to another cluster. Start its node with its own directory, or with an empty one"
                  .formatted(conflictingIds)
              : "their logs must be compared with those of the nodes %s. Start or abandon these nodes"
                  .formatted(missingIds));
      return false;
    }
    Path confirmation = dataDirectory.resolve(CONFIRMATION_FILE_NAME);
    ShardLogs verified = new ShardLogs(localLogs.logs(), null, true);
    try {
      if (localLogs.isProvenBy(replies.values())) {
        OriginalDirectory.deleteCopy(dataDirectory);
      } else if (Files.notExists(confirmation)) {
        logReason(
            "their logs agree with this cluster, but release 0.1.0 stored no proof that they belong to it. If this node ran with this directory in this cluster, create the file "
                + confirmation);
        return false;
      }
      DurableFiles.writeFile(file, RecordCodec.encode(verified));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    localLogs = verified;
    return true;
  }

  private Set<Integer> listPeerIds(Topology topology) {
    return topology.listGroupIds().stream()
        .filter(groupId -> localLogs.logs().containsKey(RaftHost.getGroupName(groupId)))
        .flatMap(groupId -> topology.getGroup(groupId).listHostIds().stream())
        .filter(nodeId -> nodeId != transport.getLocalNodeId())
        .collect(Collectors.toSet());
  }

  private void logReason(String reason) {
    if (!reason.equals(loggedReason)) {
      LOG.error(
          "The shard replicas in {} stay closed: {}. {} keeps the directory as it was",
          dataDirectory,
          reason,
          OriginalDirectory.getPath(dataDirectory));
      loggedReason = reason;
    }
  }
}
