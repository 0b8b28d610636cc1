package dev.convoy.cluster.raft;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.SqlException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces corrupt files of a replica's snapshot by equal files of its peers, which may be damaged
 * themselves. The log and the other files stay. The replica must not be running.
 *
 * @param temporaryDirectory holds a file until its checksum is verified
 */
record SnapshotRepair(
    RaftHost host, int groupId, ReplicatedState.Factory<?> factory, Path temporaryDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRepair.class);

  /**
   * Removes the repaired files from {@code corruptFiles}. Returns the failures by peer id: such a
   * peer may have the remaining files, or may be damaged too.
   */
  Map<Integer, SqlException> repairFiles(
      SnapshotDirectory snapshots, List<String> corruptFiles, Collection<Integer> peerIds)
      throws IOException {
    Map<Integer, SqlException> failures = new HashMap<>();
    for (int peerId : peerIds) {
      DurableFiles.createDirectory(temporaryDirectory);
      try {
        repairFromPeer(snapshots, corruptFiles, peerId);
      } catch (SqlException e) {
        failures.put(peerId, e);
      } finally {
        DurableFiles.deleteDirectory(temporaryDirectory);
      }
    }
    return failures;
  }

  private void repairFromPeer(SnapshotDirectory snapshots, List<String> corruptFiles, int peerId)
      throws IOException {
    Path directory = snapshots.getCurrentDirectory();
    for (Map.Entry<String, String> file : snapshots.readChecksums().entrySet()) {
      String name = file.getKey();
      if (corruptFiles.contains(name) && fetchFile(peerId, name, file.getValue())) {
        DurableFiles.publishFile(temporaryDirectory.resolve(name), directory.resolve(name));
        corruptFiles.remove(name);
        LOG.info("Replaced {} in {} by the file of node {}", name, directory, peerId);
      }
    }
  }

  /** Returns whether {@code temporaryDirectory} now has the file with {@code checksum}. */
  private boolean fetchFile(int peerId, String name, String checksum) throws IOException {
    try (FileOutputStream output =
        new FileOutputStream(temporaryDirectory.resolve(name).toFile())) {
      long offset = 0;
      byte[] bytes;
      do {
        RaftProtocol.ReadFile request = new RaftProtocol.ReadFile(groupId, name, checksum, offset);
        bytes =
            Futures.await(host.callSource(peerId, groupId, RaftProtocol.READ_FILE, request))
                .bytes();
        if (bytes == null) {
          return false;
        }
        output.write(bytes);
        offset += bytes.length;
      } while (bytes.length == RaftProtocol.FileChunk.MAX_BYTES);
      output.getFD().sync();
    }
    return factory.isFileIntact(temporaryDirectory, name, checksum);
  }
}
