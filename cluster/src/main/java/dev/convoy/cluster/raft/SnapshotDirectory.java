package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A replica's Raft snapshot, which the recovery gate also reads, copies and discards. */
final class SnapshotDirectory extends LocalSnapshotStorage {
  /** A checksummed copy of the position and members: JRaft's own manifest has no checksum. */
  private static final String IDENTITY_FILE = "identity";

  /** JRaft reuses the files that it finds in this subdirectory when it copies a snapshot. */
  private static final String STAGING_DIRECTORY = "temp";

  private final Path directory;
  private final GroupOptions options;

  private record Identity(LogPosition position, List<Integer> memberIds) {
    static Identity create(ConfigurationEntry configuration, LogId id) {
      return new Identity(
          new LogPosition(id.getTerm(), id.getIndex()), PeerIds.listMembers(configuration));
    }
  }

  SnapshotDirectory(Path directory, GroupOptions options) throws IOException {
    super(directory.toString(), null, options.getRaftOptions());
    this.directory = directory;
    this.options = options;
    DurableFiles.createDirectory(directory);
    setFilterBeforeCopyRemote();
    setServerAddr(PeerIds.toPeerId(options.getHost().getLocalNodeId()).getEndpoint());
    if (!super.init(null)) {
      throw new IOException("cannot open " + directory);
    }
  }

  /** Does nothing: the constructor has opened the directory. */
  @Override
  public boolean init(Void unused) {
    return true;
  }

  /** Only a copy starts from the staged files, and not {@code isEmpty}. */
  @Override
  public @Nullable SnapshotWriter create(boolean isEmpty) {
    if (isEmpty) {
      return super.create(true);
    }
    SnapshotWriter writer =
        new StagingWriter(directory.resolve(STAGING_DIRECTORY), this, options.getRaftOptions());
    try {
      return writer.init(null) ? writer : super.create(true);
    } catch (RuntimeException e) {
      // The staged manifest is corrupt.
      return super.create(true);
    }
  }

  @Override
  public @Nullable LocalSnapshotCopier startToCopyFrom(
      String uri, SnapshotCopierOptions copierOptions) {
    LocalSnapshotCopier copier = new LocalSnapshotCopier();
    DurableFileCopier fileCopier = new DurableFileCopier();
    copier.setStorage(this);
    if (!copier.init(uri, copierOptions) || !fileCopier.init(uri, null, copierOptions)) {
      return null;
    }
    fileCopier.installIn(copier);
    copier.start();
    return copier;
  }

  /** Adds {@code checksumsByName} and the identity file to a snapshot that is being saved. */
  static void addFiles(
      SnapshotWriter writer,
      Map<String, String> checksumsByName,
      ConfigurationEntry configuration,
      LogId id)
      throws IOException {
    DurableFiles.writeFile(
        Path.of(writer.getPath(), IDENTITY_FILE),
        RecordCodec.encode(Identity.create(configuration, id)));
    writer.addFile(IDENTITY_FILE);
    checksumsByName.forEach(
        (name, checksum) ->
            writer.addFile(name, LocalFileMeta.newBuilder().setChecksum(checksum).build()));
  }

  /**
   * Returns the snapshot's configuration, whose id is the snapshot's position. It is empty if there
   * is no snapshot, and absent if the manifest is corrupt.
   */
  Optional<ConfigurationEntry> readManifest() throws IOException {
    if (getLastSnapshotIndex() == 0) {
      return Optional.of(new ConfigurationEntry());
    }
    SnapshotMeta meta;
    try (SnapshotReader reader = open()) {
      meta = reader == null ? null : reader.load();
    } catch (RuntimeException | OutOfMemoryError e) {
      // JRaft allocates whatever length a corrupt manifest states.
      return Optional.empty();
    }
    if (meta == null) {
      return Optional.empty();
    }
    ConfigurationEntry entry =
        new ConfigurationEntry(
            new LogId(meta.getLastIncludedIndex(), meta.getLastIncludedTerm()),
            parsePeers(meta.getPeersList()),
            parsePeers(meta.getOldPeersList()));
    return DurableFiles.readFile(getCurrentDirectory().resolve(IDENTITY_FILE))
        .filter(
            bytes ->
                RecordCodec.decode(bytes, Identity.class)
                    .equals(Identity.create(entry, entry.getId())))
        .map(_ -> entry);
  }

  /** Returns the checksums of the state's files, by name. */
  Map<String, String> readChecksums() throws IOException {
    try (SnapshotReader reader = getLastSnapshotIndex() == 0 ? null : open()) {
      return reader == null
          ? Map.of()
          : reader.listFiles().stream()
              .filter(name -> !name.equals(IDENTITY_FILE))
              .collect(
                  Collectors.toMap(
                      name -> name,
                      name -> ((LocalFileMeta) reader.getFileMeta(name)).getChecksum()));
    }
  }

  /** Returns the size of a file of the current snapshot, or 0 if it has none of that name. */
  long getFileSize(String name) {
    return getCurrentDirectory().resolve(name).toFile().length();
  }

  boolean isFileIntact(ReplicatedState.Factory<?> factory, String name, String checksum) {
    return factory.isFileIntact(getCurrentDirectory(), name, checksum);
  }

  /**
   * Reads every file, and returns the names of those that are corrupt. No save may run meanwhile.
   */
  List<String> findCorruptFiles(ReplicatedState.Factory<?> factory) throws IOException {
    return readChecksums().entrySet().stream()
        .filter(file -> !isFileIntact(factory, file.getKey(), file.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Discards the snapshot, and keeps its other files for the next copy. Reopen afterwards. */
  void discardSnapshot(List<String> corruptFiles) throws IOException {
    Path staging = directory.resolve(STAGING_DIRECTORY);
    String manifestPath =
        getCurrentDirectory().resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString();
    LocalSnapshotMetaTable manifest = new LocalSnapshotMetaTable(options.getRaftOptions());
    manifest.loadFromFile(manifestPath);
    corruptFiles.forEach(manifest::removeFile);
    DurableFiles.deleteDirectory(staging);
    Files.move(getCurrentDirectory(), staging, StandardCopyOption.ATOMIC_MOVE);
    for (String name : corruptFiles) {
      Files.deleteIfExists(staging.resolve(name));
    }
    manifest.saveToFile(staging.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString());
  }

  /** Replaces the snapshot with the one that a peer offers at {@code uri}. */
  void copySnapshot(String uri, BooleanSupplier isCancelled) throws IOException {
    SnapshotCopyClient client = new SnapshotCopyClient(isCancelled);
    client.init(options);
    Scheduler scheduler = NodeImpl.TIMER_FACTORY.getRaftScheduler(true, 1, "snapshot-copy");
    SnapshotCopierOptions copierOptions =
        new SnapshotCopierOptions(
            options.getGroupName(), client, scheduler, options.getRaftOptions(), options);
    try (SnapshotReader reader = copyFrom(uri, copierOptions)) {
      if (reader == null) {
        throw new IOException("cannot copy the snapshot at " + uri);
      }
    } catch (IllegalStateException e) {
      throw new IOException("the copy of the snapshot at " + uri + " was interrupted", e);
    } finally {
      client.shutdown();
    }
  }

  private Path getCurrentDirectory() {
    return directory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + getLastSnapshotIndex());
  }

  private static Configuration parsePeers(List<String> peers) {
    return new Configuration(peers.stream().map(JRaftUtils::getPeerId).toList());
  }
}
