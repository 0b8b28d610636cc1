package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.collect.Iterables;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's Raft snapshot, which the recovery gate also reads, copies and discards. */
final class SnapshotDirectory extends LocalSnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDirectory.class);

  /** A copy reuses the files that it finds in this subdirectory. */
  private static final String STAGING_DIRECTORY = "temp";

  private final Path directory;
  private final GroupOptions options;
  private final Runnable corruptionListener;
  private volatile Checksums cachedChecksums = new Checksums(0, Map.of());

  private record Checksums(long snapshotIndex, Map<String, String> byName) {}

  SnapshotDirectory(Path directory, GroupOptions options, Runnable corruptionListener)
      throws IOException {
    super(directory.toString(), null, options.getRaftOptions());
    this.directory = directory;
    this.options = options;
    this.corruptionListener = corruptionListener;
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

  /** Returns null if there is no snapshot, or if its manifest is corrupt or unreadable. */
  @Override
  public @Nullable SnapshotReader open() {
    try {
      return openVerified();
    } catch (IOException e) {
      LOG.warn("Cannot read the manifest in {}: {}", directory, e.toString());
      return null;
    }
  }

  private @Nullable SnapshotReader openVerified() throws IOException {
    while (getLastSnapshotIndex() != 0) {
      Path current = getCurrentDirectory();
      if (SnapshotIdentity.isManifestIntact(current)) {
        return super.open();
      }
      // Otherwise a newer snapshot has replaced it meanwhile.
      if (current.equals(getCurrentDirectory())) {
        corruptionListener.run();
        break;
      }
    }
    return null;
  }

  /** Only a copy starts from the staged files, and not {@code isEmpty}. */
  @Override
  public @Nullable SnapshotWriter create(boolean isEmpty) {
    if (isEmpty) {
      return super.create(true);
    }
    Path staging = directory.resolve(STAGING_DIRECTORY);
    SnapshotWriter writer =
        new LocalSnapshotWriter(staging.toString(), this, options.getRaftOptions());
    try {
      var _ = SnapshotIdentity.parseManifest(staging);
      return writer.init(null) ? writer : super.create(true);
    } catch (IOException | RuntimeException e) {
      // The staged manifest is missing or corrupt.
      return super.create(true);
    }
  }

  @Override
  public SnapshotCopy startToCopyFrom(String uri, SnapshotCopierOptions unused) {
    return startCopy(URI.create(uri));
  }

  private SnapshotCopy startCopy(URI uri) {
    SnapshotSources sources = new SnapshotSources(options.getHost(), options.getGroupId());
    SnapshotCopy copy =
        new SnapshotCopy(
            this,
            sources.openOffer(uri),
            sources.openCurrentExcept(uri.getPort()),
            options.getHost().getExecutor());
    copy.start();
    return copy;
  }

  /** Adds {@code checksumsByName} and the identity file to a snapshot that is being saved. */
  static void addFiles(
      SnapshotWriter writer,
      Map<String, String> checksumsByName,
      ConfigurationEntry configuration,
      LogId id)
      throws IOException {
    SnapshotIdentity.writeFile(
        Path.of(writer.getPath()),
        new ConfigurationEntry(id, configuration.getConf(), configuration.getOldConf()),
        checksumsByName);
    writer.addFile(SnapshotIdentity.FILE_NAME);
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
    try (SnapshotReader reader = openVerified()) {
      return Optional.ofNullable(reader)
          .map(SnapshotReader::load)
          .map(SnapshotIdentity::toConfiguration);
    }
  }

  /** Returns the position of the snapshot, or the start of the log if none is readable. */
  LogPosition readPosition() {
    try {
      LogId id = readManifest().orElseGet(ConfigurationEntry::new).getId();
      return new LogPosition(id.getTerm(), id.getIndex());
    } catch (IOException _) {
      return LogPosition.START;
    }
  }

  /** Saves {@code capture} as the snapshot at {@code id}. JRaft must have stopped. */
  void saveSnapshot(ReplicatedState.Capture capture, ConfigurationEntry configuration, LogId id)
      throws IOException {
    try (SnapshotWriter writer = create(true)) {
      if (writer == null) {
        throw new IOException("cannot create a snapshot in " + directory);
      }
      // Closing the writer publishes the snapshot unless it has an error.
      writer.setError(RaftError.EIO, "the snapshot is incomplete");
      addFiles(writer, capture.writeTo(Path.of(writer.getPath())), configuration, id);
      writer.saveMeta(
          SnapshotMeta.newBuilder()
              .setLastIncludedIndex(id.getIndex())
              .setLastIncludedTerm(id.getTerm())
              .addAllPeers(Iterables.transform(configuration.getConf(), Object::toString))
              .addAllOldPeers(Iterables.transform(configuration.getOldConf(), Object::toString))
              .build());
      writer.reset();
    }
  }

  /** Returns the checksums of the state's files, by name. */
  Map<String, String> readChecksums() throws IOException {
    try (SnapshotReader reader = openVerified()) {
      return reader == null
          ? Map.of()
          : reader.listFiles().stream()
              .filter(name -> !name.equals(SnapshotIdentity.FILE_NAME))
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

  /** Returns null if the current snapshot has no file of that name. */
  @Nullable String findChecksum(String name) throws IOException {
    long index = getLastSnapshotIndex();
    Checksums checksums = cachedChecksums;
    if (checksums.snapshotIndex() != index) {
      checksums = new Checksums(index, readChecksums());
      cachedChecksums = checksums;
    }
    return checksums.byName().get(name);
  }

  /** Returns null if the current snapshot lacks the file. A save may run meanwhile. */
  byte @Nullable [] readChunk(RaftProtocol.ReadFile request) throws IOException {
    Path current = getCurrentDirectory();
    if (!request.checksum().equals(findChecksum(request.name()))) {
      return null;
    }
    if (!current.equals(getCurrentDirectory())) {
      return readChunk(request);
    }
    return readChunk(current, request);
  }

  static byte[] readChunk(Path snapshotDirectory, RaftProtocol.ReadFile request)
      throws IOException {
    try (InputStream input = Files.newInputStream(snapshotDirectory.resolve(request.name()))) {
      input.skipNBytes(request.offset());
      return input.readNBytes(RaftProtocol.FileChunk.MAX_BYTES);
    }
  }

  /** Reads the file, if the current snapshot has one of that name. A save may run meanwhile. */
  boolean isFileCorrupt(ReplicatedState.Factory<?> factory, String name) throws IOException {
    long index = getLastSnapshotIndex();
    String checksum = findChecksum(name);
    return checksum != null
        && !isFileIntact(factory, name, checksum)
        && (index == getLastSnapshotIndex() || isFileCorrupt(factory, name));
  }

  private boolean isFileIntact(ReplicatedState.Factory<?> factory, String name, String checksum) {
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

  /**
   * Replaces the missing files that satisfy {@code filter} by empty ones, which the state then
   * loads as corrupt. No save may run meanwhile.
   */
  void createMissingFiles(Predicate<String> filter) throws IOException {
    createMissingFiles(
        getCurrentDirectory(), readChecksums().keySet().stream().filter(filter).toList());
  }

  static void createMissingFiles(Path snapshot, List<String> names) throws IOException {
    for (String name : names) {
      Path file = snapshot.resolve(name);
      if (Files.notExists(file)) {
        LOG.error("{} is missing, and no other replica exists; creating an empty file", file);
        Files.createFile(file);
      }
    }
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
  void copySnapshot(String uri) throws IOException {
    try (SnapshotCopy copy = startCopy(URI.create(uri))) {
      copy.join();
      Utils.closeQuietly(copy.getReader());
      if (!copy.isOk()) {
        throw new IOException("cannot copy the snapshot at " + uri + ": " + copy.getErrorMsg());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the copy of the snapshot at " + uri + " was interrupted", e);
    }
  }

  Path getCurrentDirectory() {
    return directory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + getLastSnapshotIndex());
  }
}
