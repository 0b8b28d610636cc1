package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Bits;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The file that protects JRaft's manifest of a snapshot, which has no checksum of its own. */
final class SnapshotIdentity {
  static final String FILE_NAME = "identity";

  /** {@code manifestChecksum} covers both sides of a joint configuration and the list of files. */
  @Tag("Identity")
  private record Identity(
      LogPosition position, List<Integer> memberIds, @Appended @Nullable String manifestChecksum) {
    boolean confirms(Identity found) {
      return position.equals(found.position)
          && memberIds.equals(found.memberIds)
          && (manifestChecksum == null || manifestChecksum.equals(found.manifestChecksum));
    }
  }

  private SnapshotIdentity() {}

  /** The id of {@code configuration} is the position of the snapshot. */
  static void writeFile(
      Path directory, ConfigurationEntry configuration, Map<String, String> checksumsByName)
      throws IOException {
    DurableFiles.writeFile(
        directory.resolve(FILE_NAME),
        RecordCodec.encode(createIdentity(configuration, checksumsByName)));
  }

  /** Returns whether the manifest and the identity file in {@code directory} exist and agree. */
  static boolean isManifestIntact(Path directory) throws IOException {
    try {
      LocalSnapshotPbMeta manifest = parseManifest(directory);
      Map<String, String> checksumsByName = new HashMap<>();
      manifest
          .getFilesList()
          .forEach(file -> checksumsByName.put(file.getName(), file.getMeta().getChecksum()));
      if (!manifest.getFilesList().stream().allMatch(LocalSnapshotPbMeta.File::hasMeta)
          || !"".equals(checksumsByName.remove(FILE_NAME))
          || !manifest.getUnknownFields().asMap().isEmpty()) {
        return false;
      }
      Identity found = createIdentity(toConfiguration(manifest.getMeta()), checksumsByName);
      return DurableFiles.readFile(directory.resolve(FILE_NAME))
          .filter(bytes -> RecordCodec.decode(bytes, Identity.class).confirms(found))
          .isPresent();
    } catch (NoSuchFileException | InvalidProtocolBufferException | RuntimeException _) {
      // A corrupt length or peer name causes an unchecked exception.
      return false;
    }
  }

  static ConfigurationEntry toConfiguration(SnapshotMeta meta) {
    return new ConfigurationEntry(
        new LogId(meta.getLastIncludedIndex(), meta.getLastIncludedTerm()),
        parsePeers(meta.getPeersList()),
        parsePeers(meta.getOldPeersList()));
  }

  /**
   * The file is a type name and a message, each after its length. JRaft's own parser allocates
   * whatever length a corrupt file states.
   */
  static LocalSnapshotPbMeta parseManifest(Path directory) throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE));
    ByteString typeName = readField(bytes, 0);
    if (!typeName.toStringUtf8().equals(LocalSnapshotPbMeta.getDescriptor().getFullName())) {
      throw new InvalidProtocolBufferException("unexpected type name " + typeName.toStringUtf8());
    }
    return LocalSnapshotPbMeta.parseFrom(readField(bytes, Integer.BYTES + typeName.size()));
  }

  private static ByteString readField(byte[] bytes, int offset) {
    return ByteString.copyFrom(bytes, offset + Integer.BYTES, Bits.getInt(bytes, offset));
  }

  private static Identity createIdentity(
      ConfigurationEntry configuration, Map<String, String> checksumsByName) {
    LogId id = configuration.getId();
    String content = PeerIds.toVoters(configuration).sets() + " " + new TreeMap<>(checksumsByName);
    return new Identity(
        new LogPosition(id.getTerm(), id.getIndex()),
        PeerIds.listMembers(configuration),
        Hashing.crc32c().hashString(content, StandardCharsets.UTF_8).toString());
  }

  private static Configuration parsePeers(List<String> names) {
    Configuration peers =
        PeerIds.toConfiguration(
            names.stream().map(JRaftUtils::getPeerId).map(PeerIds::toNodeId).toList());
    if (!peers.getPeers().stream().map(Object::toString).toList().equals(names)) {
      throw new IllegalArgumentException("invalid peer names " + names);
    }
    return peers;
  }
}
