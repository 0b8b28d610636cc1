package dev.convoy.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.convoy.cluster.SyncRecordLocation;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link SyncRecord} in shared memory. The file is either current or absent: a node
 * runs without it, and then only lacks the proof at its next start. Thread-safe.
 */
public final class SyncRecordFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SyncRecordFile.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  /** How long a file outlasts its data directory, which is also missing during a restore. */
  static final Duration ORPHAN_RETENTION = Duration.ofDays(1);

  private final @Nullable SyncRecordLocation location;
  private final int nodeId;
  private final Path dataDirectory;
  private final long incarnation;
  private RecordedProcesses processes;
  private @Nullable SyncRecord syncRecord;
  private @Nullable LogPosition committedPosition;
  private @Nullable OpenFile file;
  private boolean hasLoggedFailure;
  private boolean isKnownAbsent;

  private record OpenFile(Path path, RandomAccessFile handle) {}

  /** {@code committedPosition} is the last entry that the replica applied at cluster version 5. */
  @Tag("Content")
  private record Content(
      String dataDirectory,
      RecordedProcesses processes,
      SyncRecord syncRecord,
      @Appended @Nullable LogPosition committedPosition) {}

  /** With a null {@code location}, the record ends with this process. */
  public SyncRecordFile(
      @Nullable SyncRecordLocation location, int nodeId, Path dataDirectory, long incarnation) {
    this.location = location;
    this.nodeId = nodeId;
    this.dataDirectory = dataDirectory.toAbsolutePath();
    this.incarnation = incarnation;
    processes = RecordedProcesses.NONE;
  }

  /**
   * Reads the file, or creates it once there are a {@code clusterId} and a record. Call it at the
   * start and then periodically, since anyone may clean shared memory.
   */
  public synchronized void ensureOpen(long clusterId) {
    if (location == null || clusterId == 0 || (file != null && Files.exists(file.path()))) {
      return;
    }
    // A node without a metadata replica never has a record.
    if (syncRecord == null && isKnownAbsent) {
      return;
    }
    close();
    try {
      Path path = findPath(clusterId).orElseThrow();
      if (syncRecord != null || Files.exists(path)) {
        openFile(path);
        // The directory of another node of this cluster may be missing because it is being
        // restored.
        DurableFiles.listDirectory(requireNonNull(path.getParent())).stream()
            .filter(other -> !other.getFileName().toString().startsWith(getNamePrefix(clusterId)))
            .forEach(this::deleteIfOrphaned);
      } else {
        isKnownAbsent = true;
      }
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** As {@link #findPath}, for the file with the node's history mark. */
  public Optional<Path> findMarkPath(long clusterId) throws IOException {
    return findPath(clusterId).map(SyncRecordFile::getMarkPath);
  }

  private static Path getMarkPath(Path recordPath) {
    return recordPath.resolveSibling(recordPath.getFileName() + "-mark");
  }

  /** Returns the path of the file, and creates its directory. Needs a location and a cluster id. */
  private Optional<Path> findPath(long clusterId) throws IOException {
    if (location == null || clusterId == 0) {
      return Optional.empty();
    }
    int nameChecksum = computeChecksum(location.clusterName().getBytes(UTF_8));
    return Optional.of(
        createPrivateDirectory(location.sharedMemoryDirectory())
            .resolve(getNamePrefix(clusterId) + "node%d-%08x".formatted(nodeId, nameChecksum)));
  }

  private static String getNamePrefix(long clusterId) {
    return "%016x-".formatted(clusterId);
  }

  private void openFile(Path path) throws IOException {
    file = new OpenFile(path, new RandomAccessFile(path.toFile(), "rw"));
    Content saved = readContent(path).orElse(null);
    if (syncRecord == null && saved != null) {
      syncRecord = saved.syncRecord();
      committedPosition = saved.committedPosition();
      processes = saved.processes().withWaitingProcess(incarnation);
    }
    if (syncRecord != null) {
      writeRecord(syncRecord);
    }
  }

  /** Another user who could write the directory could make an old disk pass as intact. */
  private static Path createPrivateDirectory(Path parent) throws IOException {
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = parent.resolve("convoy-" + userId);
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    if (!Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals(userId)
        || !Files.getPosixFilePermissions(directory, NOFOLLOW_LINKS).equals(OWNER_ONLY)) {
      throw new IOException(directory + " is not a directory of user " + userId + " with mode 700");
    }
    return directory;
  }

  /** Only a record names its data directory, so a mark without a record stays until a reboot. */
  private void deleteIfOrphaned(Path path) {
    try {
      Path markPath = getMarkPath(path);
      if (isExpired(path)
          && (Files.notExists(markPath) || isExpired(markPath))
          && readContent(path)
              .map(content -> Path.of(content.dataDirectory()))
              .filter(owner -> Files.notExists(owner) || owner.equals(dataDirectory))
              .isPresent()) {
        Files.deleteIfExists(markPath);
        Files.delete(path);
      }
    } catch (IOException e) {
      LOG.debug("Cannot inspect or delete {}: {}", path, e.toString());
    }
  }

  private static boolean isExpired(Path path) throws IOException {
    return Files.getLastModifiedTime(path)
        .toInstant()
        .plus(ORPHAN_RETENTION)
        .isBefore(Instant.now());
  }

  synchronized Optional<SyncRecord> findRecord() {
    return Optional.ofNullable(syncRecord);
  }

  /** Returns the last entry that is recorded as committed, if it is after {@code logEnd}. */
  synchronized Optional<LogPosition> findCommitAfter(LogPosition logEnd) {
    return Optional.ofNullable(committedPosition).filter(logEnd::isBefore);
  }

  /**
   * Records that the entry at {@code position} is committed. A failure only loses that evidence.
   */
  synchronized void recordCommit(LogPosition position) {
    if (syncRecord == null
        || (committedPosition != null && !committedPosition.isBefore(position))) {
      return;
    }
    committedPosition = position;
    try {
      writeRecord(syncRecord);
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** Makes the next write omit a recorded commit that is after {@code logEnd}. */
  synchronized void discardCommitAfter(LogPosition logEnd) {
    if (findCommitAfter(logEnd).isPresent()) {
      committedPosition = null;
    }
  }

  synchronized RecordedProcesses getProcesses() {
    return processes;
  }

  /**
   * Call once the replica has passed its gate with replies of {@code peerIds}, and has a record.
   */
  synchronized void recordStart(Membership membership, Collection<Integer> peerIds)
      throws IOException {
    processes = processes.withStartedProcess(membership, peerIds);
    writeRecord(findRecord().orElseThrow());
  }

  /** Throws only if an outdated file remains. */
  synchronized void writeRecord(SyncRecord newRecord) throws IOException {
    syncRecord = newRecord;
    if (file == null) {
      return;
    }
    byte[] body =
        RecordCodec.encode(
            new Content(dataDirectory.toString(), processes, newRecord, committedPosition));
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + body.length);
    buffer.putInt(computeChecksum(body)).putInt(body.length).put(body);
    try {
      // A signal does not split a write within one page.
      file.handle().seek(0);
      file.handle().write(buffer.array());
    } catch (IOException e) {
      logFailure(e);
      Files.deleteIfExists(file.path());
      close();
    }
  }

  private static Optional<Content> readContent(Path path) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(path));
    if (buffer.remaining() < HEADER_BYTES) {
      return Optional.empty();
    }
    int checksum = buffer.getInt();
    int length = Math.clamp(buffer.getInt(), 0, buffer.remaining());
    byte[] body = Arrays.copyOfRange(buffer.array(), HEADER_BYTES, HEADER_BYTES + length);
    if (length == 0 || computeChecksum(body) != checksum) {
      return Optional.empty();
    }
    try {
      return Optional.of(RecordCodec.decode(body, Content.class));
    } catch (RuntimeException e) {
      // Nodes of other builds share the directory.
      LOG.debug("Cannot decode {}", path, e);
      return Optional.empty();
    }
  }

  private static int computeChecksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }

  private void logFailure(Exception failure) {
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOG.warn(
          "Cannot keep the sync record in --shared-memory-directory, so a restart may wait for a member that is down: {}",
          failure.toString());
    }
  }

  @Override
  public synchronized void close() {
    if (file != null) {
      IOUtils.closeQuietly(file.handle(), this::logFailure);
      file = null;
    }
  }
}
