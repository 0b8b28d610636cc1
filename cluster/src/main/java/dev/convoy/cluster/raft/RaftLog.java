package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Raft log in append-only files. One thread at a time writes; any thread reads. Truncation frees
 * disk space at once.
 */
final class RaftLog implements LogStorage {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

  /** 2 MB a second: a disk that many groups saturate is slow, not stalled. */
  private static final long MAX_WRITE_NANOS_PER_BYTE = 500;

  private static final int MAX_FILE_BYTES = 8 << 20;

  private static final String JRAFT_TERM_READER = "getTermFromLogStorage";

  private final Path directory;
  private final SyncMarker marker;

  /** By first index. There is always one, whose name preserves the next index of an empty log. */
  private final ConcurrentNavigableMap<Long, LogFile> files = new ConcurrentSkipListMap<>();

  private final ConcurrentNavigableMap<Long, ConfigurationEntry> configurations =
      new ConcurrentSkipListMap<>();

  /** The term of each run of entries, by its first index. It outlasts an unreadable record. */
  private final ConcurrentNavigableMap<Long, Long> terms = new ConcurrentSkipListMap<>();

  private final AtomicLong appendedBytes = new AtomicLong();
  private volatile OptionalLong writeDueNanos = OptionalLong.empty();

  /** When each read in progress should end, by its thread. */
  private final Map<Thread, Long> readDueNanos = new ConcurrentHashMap<>();

  private volatile long firstIndex;
  private volatile long lastIndex;
  private volatile boolean syncsMarker;

  /** Spares the frequent reads of the last entry a disk access and the check of their caller. */
  private volatile @Nullable LogEntry lastEntry;

  /** Fails every later write, so that the replica restarts and opens the log again. */
  private volatile @Nullable IOException failure;

  private volatile boolean hasReadFailure;
  private volatile SyncListener syncListener = SyncListener.NONE;

  private volatile @Nullable SharedLog sharedLog;
  private volatile int groupId;

  /**
   * The entries at the end that a {@link SharedAppend} has written, and JRaft has yet to append.
   */
  private int prewrittenCount;

  /** An append that the {@link SharedLog} syncs. JRaft's own append of the entries must follow. */
  final class SharedAppend {
    private final LogFile file;
    private final List<LogEntry> entries;
    private final LogWrite write;

    private SharedAppend(LogFile file, List<LogEntry> entries, LogWrite write) {
      this.file = file;
      this.entries = entries;
      this.write = write;
      writeDueNanos =
          OptionalLong.of(System.nanoTime() + write.records().length * MAX_WRITE_NANOS_PER_BYTE);
    }

    LogWrite getWrite() {
      return write;
    }

    void writeToCache() {
      prewrittenCount = entries.size();
      var _ =
          tryWrite(
              () -> {
                file.appendToCache(write);
                registerBatch(entries, file.getByteCount() - write.offset());
              });
    }
  }

  /** Opens a log that is not {@link StoredLog#isDamaged damaged}, and drops a torn tail. */
  RaftLog(StoredLog stored) throws IOException {
    directory = stored.getDirectory();
    if (stored.isDamaged()) {
      throw new IOException("the log in " + directory + " is damaged");
    }
    DurableFiles.createDirectory(directory);
    marker = new SyncMarker(directory);
    try {
      loadFiles(stored);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void loadFiles(StoredLog stored) throws IOException {
    firstIndex = stored.getFirstIndex();
    lastIndex = stored.getLastIndex();
    for (long index :
        stored.getFileIndexes().isEmpty() ? List.of(firstIndex) : stored.getFileIndexes()) {
      files.put(index, new LogFile(directory, index));
    }
    for (StoredLog.Location record : stored.getRecords()) {
      if (record.position().index() <= lastIndex) {
        requireNonNull(files.get(record.fileIndex())).addRecord(record.endOffset());
        appendedBytes.addAndGet(record.endOffset() - record.offset());
        registerTerm(record.position());
      }
    }
    stored.getConfigurationEntries().forEach(this::registerConfiguration);
    if (stored.hasTornTail()) {
      LOG.warn("Dropping an incomplete write after entry {} in {}", lastIndex, directory);
    }
    files.lastEntry().getValue().rewriteFrom(stored.getSyncedIndex() + 1);
    // The previous process may have ended before it synced a new file's directory entry.
    DurableFiles.syncPath(directory);
    removeAfter(lastIndex);
  }

  /** Sets whether each append also syncs the marker, which doubles its duration. */
  void setSyncsMarker(boolean syncsMarker) {
    this.syncsMarker = syncsMarker;
  }

  void setSharedLog(SharedLog sharedLog, int groupId) {
    this.groupId = groupId;
    this.sharedLog = sharedLog;
  }

  /** Returns null if {@code entries} need a sync of their own. */
  @Nullable SharedAppend prepareSharedAppend(List<LogEntry> entries) {
    if (findFailure() != null || entries.getFirst().getId().getIndex() != lastIndex + 1) {
      return null;
    }
    LogFile file = files.lastEntry().getValue();
    LogWrite write =
        file.getByteCount() < MAX_FILE_BYTES ? file.describeAppend(groupId, entries) : null;
    return write == null ? null : new SharedAppend(file, entries, write);
  }

  /** A replay would bring back the entries that are about to be removed. */
  private void checkpointSharedLog() throws IOException {
    if (sharedLog != null) {
      sharedLog.checkpointLog(groupId);
    }
  }

  private @Nullable IOException findFailure() {
    return failure != null || sharedLog == null ? failure : sharedLog.findFailure(groupId);
  }

  SyncMarker getMarker() {
    return marker;
  }

  /** Returns the position of the last synced entry. Its term is 0 if the log is empty. */
  LogPosition getLastPosition() {
    long index = lastIndex;
    return new LogPosition(getTerm(index), index);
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

  /** As {@link #isWriteOverdue}, for any read of an entry in progress. */
  boolean isReadOverdue(Duration timeout) {
    for (long dueNanos : readDueNanos.values()) {
      if (System.nanoTime() - dueNanos > timeout.toNanos()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a record has become unreadable since the log was opened. */
  boolean hasReadFailure() {
    return hasReadFailure;
  }

  /** Implements {@link DamagedLog.EntrySource}. */
  @Nullable LogEntry findEntry(long index, LogPosition anchor) {
    LogEntry entry = hasPosition(anchor) ? getEntry(index) : null;
    // A new leader may have replaced a suffix meanwhile.
    return entry != null && hasPosition(anchor) && hasPosition(StoredLog.getPosition(entry))
        ? entry
        : null;
  }

  private boolean hasPosition(LogPosition position) {
    return getTerm(position.index()) == position.term();
  }

  Optional<ConfigurationEntry> findLastConfiguration() {
    return Optional.ofNullable(configurations.lastEntry()).map(Map.Entry::getValue);
  }

  void append(List<LogEntry> entries) throws IOException {
    if (!entries.isEmpty()) {
      writeBatch(entries);
      syncListener.recordLogEnd(getLastPosition());
    }
  }

  /** Appends {@code entries} without a call to the listener. */
  void writeBatch(List<LogEntry> entries) throws IOException {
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
    file.append(entries);
    registerBatch(entries, file.getByteCount() - previousByteCount);
  }

  private void registerBatch(List<LogEntry> entries, int byteCount) throws IOException {
    appendedBytes.addAndGet(byteCount);
    for (LogEntry entry : entries) {
      registerTerm(StoredLog.getPosition(entry));
      registerConfiguration(entry);
    }
    lastEntry = entries.getLast();
    lastIndex = entries.getLast().getId().getIndex();
    marker.writePosition(getLastPosition());
    if (syncsMarker) {
      marker.sync();
    }
  }

  void removeAfter(long lastKeptIndex) throws IOException {
    if (lastKeptIndex < lastIndex) {
      checkpointSharedLog();
      syncListener.recordLogEnd(new LogPosition(getTerm(lastKeptIndex), lastKeptIndex));
    }
    lastEntry = null;
    lastIndex = Math.min(lastIndex, lastKeptIndex);
    configurations.tailMap(lastKeptIndex, false).clear();
    terms.tailMap(lastKeptIndex, false).clear();
    resetMarker(getLastPosition());
    // Files go from the end, so that a crash leaves a prefix of the log.
    while (files.size() > 1 && files.lastKey() > lastKeptIndex + 1) {
      deleteFile(files.lastKey());
    }
    LogFile file = files.lastEntry().getValue();
    file.truncate(lastKeptIndex + 1);
    if (!file.isAligned()) {
      addFile(lastIndex + 1);
    }
  }

  /** Call before entries are removed: a marker beyond the end of the log means damage. */
  private void resetMarker(LogPosition position) throws IOException {
    marker.writePosition(position.term() == 0 ? LogPosition.START : position);
    marker.sync();
  }

  /** Removes all entries, so that the next one has {@code nextIndex}. */
  void clear(long nextIndex) throws IOException {
    checkpointSharedLog();
    lastEntry = null;
    configurations.clear();
    terms.clear();
    resetMarker(LogPosition.START);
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
    marker.close();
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

  private void registerTerm(LogPosition position) {
    if (terms.isEmpty() || terms.lastEntry().getValue() != position.term()) {
      terms.put(position.index(), position.term());
    }
  }

  private void registerConfiguration(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      configurations.put(entry.getId().getIndex(), toConfiguration(entry));
    }
  }

  static ConfigurationEntry toConfiguration(LogEntry entry) {
    Configuration previous =
        entry.getOldPeers() == null ? new Configuration() : new Configuration(entry.getOldPeers());
    return new ConfigurationEntry(
        entry.getId().copy(), new Configuration(entry.getPeers()), previous);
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
    if (isTermRead()) {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_UNKNOWN);
      entry.setId(new LogId(index, getTerm(index)));
      return entry;
    }
    try {
      return file.getValue().readEntry(index, this::registerRead);
    } catch (IOException e) {
      LOG.warn("Cannot read entry {} in {}: {}", index, directory, e.toString());
      hasReadFailure = true;
      // JRaft reports null as an error.
      return null;
    } finally {
      readDueNanos.remove(Thread.currentThread());
    }
  }

  private void registerRead(int byteCount) {
    readDueNanos.put(
        Thread.currentThread(), System.nanoTime() + byteCount * MAX_WRITE_NANOS_PER_BYTE);
  }

  /**
   * Returns whether JRaft reads an entry only for its term. It then holds a lock, and takes null
   * for a compacted entry, so that read must neither wait for the disk nor fail.
   */
  private static boolean isTermRead() {
    // The frames are this method, getEntry and its caller.
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.limit(3).anyMatch(frame -> frame.getMethodName().equals(JRAFT_TERM_READER)));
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
    int skippedCount = Math.min(prewrittenCount, entries.size());
    prewrittenCount -= skippedCount;
    List<LogEntry> unwritten = entries.subList(skippedCount, entries.size());
    return tryWrite(countDataBytes(unwritten), () -> append(unwritten)) ? entries.size() : 0;
  }

  static long countDataBytes(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += entry.getData() == null ? 0 : entry.getData().remaining();
    }
    return byteCount;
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
      IOException earlierFailure = findFailure();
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
