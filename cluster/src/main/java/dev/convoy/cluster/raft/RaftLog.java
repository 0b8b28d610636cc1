package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Raft log in append-only files. One thread at a time writes; any thread reads. Each byte is
 * written once, and truncation frees disk space at once.
 */
final class RaftLog implements LogStorage {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

  /** No release has sent a larger entry to a peer. */
  static final int MAX_SENDABLE_BYTES = 256 << 20;

  /** 2 MB a second: a disk that many groups saturate is slow, not stalled. */
  private static final long MAX_WRITE_NANOS_PER_BYTE = 500;

  private static final int MAX_FILE_BYTES = 8 << 20;

  private static final String JRAFT_TERM_READER = "getTermFromLogStorage";

  private final Path directory;
  private final boolean isLossAllowed;

  /** By first index. There is always one, whose name preserves the next index of an empty log. */
  private final ConcurrentNavigableMap<Long, LogFile> files = new ConcurrentSkipListMap<>();

  private final ConcurrentNavigableMap<Long, ConfigurationEntry> configurations =
      new ConcurrentSkipListMap<>();

  /** The term of each run of entries, by its first index. It outlasts an unreadable record. */
  private final ConcurrentNavigableMap<Long, Long> terms = new ConcurrentSkipListMap<>();

  private final AtomicLong appendedBytes = new AtomicLong();
  private volatile OptionalLong writeDueNanos = OptionalLong.empty();
  private volatile long firstIndex;
  private volatile long lastIndex;
  private boolean hasDroppedEntries;

  /** JRaft reads the last entry for every heartbeat, to get its term. */
  private volatile @Nullable LogEntry lastEntry;

  /** Fails every later write, so that the replica restarts and opens the log again. */
  private volatile @Nullable IOException failure;

  private volatile boolean hasReadFailure;
  private volatile SyncListener syncListener = SyncListener.NONE;

  /** Opens a log of which no snapshot covers any entry. */
  RaftLog(Path directory, boolean isLossAllowed) throws IOException {
    this(directory, isLossAllowed, 0);
  }

  /**
   * Opens the log and drops a torn tail.
   *
   * @param isLossAllowed whether to drop everything from a corrupt record on, which peers then
   *     restore, instead of failing
   * @param snapshotIndex the last entry of the snapshot; the records through it may be corrupt
   */
  RaftLog(Path directory, boolean isLossAllowed, long snapshotIndex) throws IOException {
    this.directory = directory;
    this.isLossAllowed = isLossAllowed;
    DurableFiles.createDirectory(directory);
    try {
      List<Long> firstIndexes = LogFile.listFirstIndexes(directory);
      for (long index : firstIndexes) {
        files.put(index, new LogFile(directory, index));
      }
      if (files.isEmpty()) {
        addFile(1);
      }
      loadFiles(snapshotIndex);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void loadFiles(long snapshotIndex) throws IOException {
    firstIndex = files.firstKey();
    for (LogFile file : files.values()) {
      boolean isIntact = file.load(body -> registerEntry(V2Decoder.INSTANCE.decode(body)));
      appendedBytes.addAndGet(file.getByteCount());
      lastIndex = file.getNextIndex() - 1;
      Long nextFileIndex = files.higherKey(file.getFirstIndex());
      boolean isCorrupt = !isIntact || (nextFileIndex != null && nextFileIndex != lastIndex + 1);
      // Corruption in the last batch looks like a torn write. An intact entry at snapshotIndex
      // remains, because its term shows whether the log continues the snapshot.
      if ((isCorrupt || nextFileIndex == null)
          && (removeCorruptPrefix(file, snapshotIndex)
              || removeCorruptPrefix(file, snapshotIndex + 1))) {
        loadFiles(snapshotIndex);
        return;
      }
      if (isCorrupt) {
        if (!isLossAllowed) {
          throw new IOException(
              "entry "
                  + (lastIndex + 1)
                  + " in "
                  + directory
                  + " is corrupt, and no other replica exists");
        }
        LOG.warn(
            "Entry {} in {} is corrupt; fetching the log from peers", lastIndex + 1, directory);
        hasDroppedEntries = true;
        break;
      }
    }
    removeAfter(lastIndex);
    files.lastEntry().getValue().rewriteLastBatch();
  }

  /**
   * Makes the log start after the corruption in {@code file}, at {@code keptIndex} or before, and
   * returns whether it could.
   */
  private boolean removeCorruptPrefix(LogFile file, long keptIndex) throws IOException {
    long corruptIndex = file.getNextIndex();
    if (corruptIndex >= keptIndex) {
      return false;
    }
    if (requireNonNull(files.floorKey(keptIndex)) == file.getFirstIndex()) {
      LogFile suffix = file.copyIntactSuffix(keptIndex);
      if (suffix == null) {
        return false;
      }
      files.put(keptIndex, suffix);
    }
    LOG.warn(
        "Dropping the corrupt entry {} in {}, which the snapshot covers", corruptIndex, directory);
    while (files.headMap(keptIndex, true).size() > 1) {
      deleteFile(files.firstKey());
    }
    lastEntry = null;
    configurations.clear();
    terms.clear();
    appendedBytes.set(0);
    return true;
  }

  boolean hasDroppedEntries() {
    return hasDroppedEntries;
  }

  void setSyncListener(SyncListener listener) {
    syncListener = listener;
  }

  /** Returns the bytes found when the log was opened plus those appended since. */
  long getAppendedBytes() {
    return appendedBytes.get();
  }

  /**
   * Returns whether JRaft's write in progress has taken {@code timeout} longer than its size
   * explains.
   */
  boolean isWriteOverdue(Duration timeout) {
    OptionalLong dueNanos = writeDueNanos;
    return dueNanos.isPresent() && System.nanoTime() - dueNanos.getAsLong() > timeout.toNanos();
  }

  /** Returns whether an unreadable entry will fail the next write. */
  boolean hasReadFailure() {
    return hasReadFailure;
  }

  Optional<ConfigurationEntry> findLastConfiguration() {
    return Optional.ofNullable(configurations.lastEntry()).map(Map.Entry::getValue);
  }

  /**
   * Removes the first entry above {@code maxBytes} that only a peer's acknowledgement could have
   * committed, and all later ones. Earlier releases logged such entries, which no peer can receive.
   *
   * @param snapshot the position and configuration of the snapshot
   */
  void removeUnsendableEntries(int maxBytes, int localNodeId, ConfigurationEntry snapshot)
      throws IOException {
    OptionalLong firstUnsendable =
        files.values().stream()
            .flatMapToLong(file -> file.listLargeRecords(maxBytes))
            .filter(index -> index > snapshot.getId().getIndex())
            .filter(
                index ->
                    listConfigurationsFrom(index, snapshot)
                        .map(PeerIds::toVoters)
                        .noneMatch(voters -> voters.hasQuorum(id -> id == localNodeId)))
            .findFirst();
    if (firstUnsendable.isPresent()) {
      long index = firstUnsendable.getAsLong();
      LOG.warn(
          "Dropping the uncommitted entries from {} on in {}: the first exceeds {} bytes",
          index,
          directory,
          maxBytes);
      removeAfter(index - 1);
    }
  }

  private Stream<ConfigurationEntry> listConfigurationsFrom(
      long index, ConfigurationEntry snapshot) {
    Long startIndex = configurations.floorKey(index);
    return startIndex == null
        ? Stream.concat(Stream.of(snapshot), configurations.values().stream())
        : configurations.tailMap(startIndex).values().stream();
  }

  void append(List<LogEntry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    if (entries.getFirst().getId().getIndex() != lastIndex + 1) {
      throw new IOException(
          "entry " + entries.getFirst().getId() + " does not follow index " + lastIndex);
    }
    LogFile file = files.lastEntry().getValue();
    if (file.getByteCount() >= MAX_FILE_BYTES) {
      file = addFile(lastIndex + 1);
    }
    int previousByteCount = file.getByteCount();
    file.append(entries.stream().map(V2Encoder.INSTANCE::encode).toList());
    appendedBytes.addAndGet(file.getByteCount() - previousByteCount);
    entries.forEach(this::registerEntry);
    lastIndex = file.getNextIndex() - 1;
    syncListener.recordLogEnd(new LogPosition(getTerm(lastIndex), lastIndex));
  }

  void removeAfter(long lastKeptIndex) throws IOException {
    if (lastKeptIndex < lastIndex) {
      syncListener.recordLogEnd(new LogPosition(getTerm(lastKeptIndex), lastKeptIndex));
    }
    lastEntry = null;
    lastIndex = Math.min(lastIndex, lastKeptIndex);
    configurations.tailMap(lastKeptIndex, false).clear();
    terms.tailMap(lastKeptIndex, false).clear();
    // Files go from the end, so that a crash leaves a prefix of the log.
    while (files.size() > 1 && files.lastKey() > lastKeptIndex + 1) {
      deleteFile(files.lastKey());
    }
    files.lastEntry().getValue().truncate(lastKeptIndex + 1);
  }

  /** Removes all entries, so that the next one has {@code nextIndex}. */
  void clear(long nextIndex) throws IOException {
    lastEntry = null;
    configurations.clear();
    terms.clear();
    while (!files.isEmpty()) {
      deleteFile(files.lastKey());
    }
    addFile(nextIndex);
    firstIndex = nextIndex;
    lastIndex = nextIndex - 1;
  }

  private void removeBefore(long firstKeptIndex) throws IOException {
    if (firstKeptIndex > lastIndex) {
      clear(firstKeptIndex);
      return;
    }
    firstIndex = Math.max(firstIndex, firstKeptIndex);
    configurations.headMap(firstKeptIndex).clear();
    terms.headMap(Objects.requireNonNullElse(terms.floorKey(firstKeptIndex), 0L)).clear();
    while (files.firstEntry().getValue().getNextIndex() <= firstKeptIndex) {
      deleteFile(files.firstKey());
    }
    // Starting a new file lets the next truncation delete the current one.
    if (files.lastKey() < firstKeptIndex) {
      addFile(lastIndex + 1);
    }
  }

  void close() throws IOException {
    for (LogFile file : files.values()) {
      file.close();
    }
  }

  private LogFile addFile(long index) throws IOException {
    LogFile file = new LogFile(directory, index);
    files.put(index, file);
    DurableFiles.syncPath(directory);
    return file;
  }

  private void deleteFile(long index) throws IOException {
    requireNonNull(files.remove(index)).delete();
    DurableFiles.syncPath(directory);
  }

  private void registerEntry(LogEntry entry) {
    lastEntry = entry;
    if (terms.isEmpty() || terms.lastEntry().getValue() != entry.getId().getTerm()) {
      terms.put(entry.getId().getIndex(), entry.getId().getTerm());
    }
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      Configuration previous =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers());
      configurations.put(
          entry.getId().getIndex(),
          new ConfigurationEntry(
              entry.getId().copy(), new Configuration(entry.getPeers()), previous));
    }
  }

  @Override
  public boolean init(LogStorageOptions options) {
    configurations.values().forEach(options.getConfigurationManager()::add);
    return true;
  }

  /** Does nothing: the log outlives the JRaft node, because the recovery gate reads it. */
  @Override
  public void shutdown() {}

  @Override
  public long getFirstLogIndex() {
    return firstIndex;
  }

  @Override
  public long getLastLogIndex() {
    return lastIndex;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry cached = lastEntry;
    if (cached != null && cached.getId().getIndex() == index) {
      return cached;
    }
    Map.Entry<Long, LogFile> file = files.floorEntry(index);
    if (file == null || index < firstIndex || index > lastIndex) {
      return null;
    }
    try {
      byte[] body = file.getValue().read(index);
      return body == null ? null : V2Decoder.INSTANCE.decode(body);
    } catch (IOException e) {
      return handleUnreadableEntry(index, e);
    }
  }

  /**
   * Returns null, which JRaft reports as an error. Only where JRaft reads an entry for its term
   * does it take null for a compacted entry, and then fail while it holds a replicator's lock. That
   * caller gets an entry without content.
   */
  private @Nullable LogEntry handleUnreadableEntry(long index, IOException cause) {
    LOG.warn("Cannot read entry {} in {}: {}", index, directory, cause.toString());
    // A single replica keeps running, because its next snapshot may make the entry unnecessary.
    if (isLossAllowed) {
      failure = cause;
      hasReadFailure = true;
    }
    if (StackWalker.getInstance()
        .walk(
            frames -> frames.noneMatch(frame -> frame.getMethodName().equals(JRAFT_TERM_READER)))) {
      return null;
    }
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_UNKNOWN);
    entry.setId(new LogId(index, getTerm(index)));
    return entry;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still requires it.
  public long getTerm(long index) {
    Map.Entry<Long, Long> run = terms.floorEntry(index);
    return run == null || index < firstIndex || index > lastIndex ? 0 : run.getValue();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    long byteCount =
        entries.stream()
            .mapToLong(entry -> entry.getData() == null ? 0 : entry.getData().remaining())
            .sum();
    return tryWrite(byteCount, () -> append(entries)) ? entries.size() : 0;
  }

  @Override
  public boolean truncatePrefix(long firstKeptIndex) {
    return tryWrite(() -> removeBefore(firstKeptIndex));
  }

  @Override
  public boolean truncateSuffix(long lastKeptIndex) {
    return tryWrite(() -> removeAfter(lastKeptIndex));
  }

  @Override
  public boolean reset(long nextIndex) {
    return tryWrite(() -> clear(nextIndex));
  }

  private interface Write {
    void run() throws IOException;
  }

  private boolean tryWrite(Write write) {
    return tryWrite(0, write);
  }

  private boolean tryWrite(long byteCount, Write write) {
    try {
      IOException earlierFailure = failure;
      if (earlierFailure != null) {
        throw earlierFailure;
      }
      writeDueNanos = OptionalLong.of(System.nanoTime() + byteCount * MAX_WRITE_NANOS_PER_BYTE);
      write.run();
      return true;
    } catch (IOException e) {
      failure = e;
      LOG.error("Cannot write the log in {}: {}", directory, e.toString());
      return false;
    } finally {
      writeDueNanos = OptionalLong.empty();
    }
  }
}
