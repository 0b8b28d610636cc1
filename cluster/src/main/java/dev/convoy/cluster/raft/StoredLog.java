package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The intact records in a log directory, including those after a corrupt one. Changes no file. */
final class StoredLog {
  private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);

  private final Path directory;
  private final boolean skipsUnreadablePages;
  private final List<Long> fileIndexes;
  private final LogPosition markedPosition;
  private final List<Location> records = new ArrayList<>();
  private final List<LogEntry> configurationEntries = new ArrayList<>();

  /** The last entry that the marker, a later batch or a later file proves to have been synced. */
  private long syncedIndex;

  private boolean hasTornTail;
  private boolean hasReadError;

  /** Where an intact record is. {@code fileIndex} is the first index of its file. */
  record Location(
      LogPosition position, long batchIndex, long fileIndex, int offset, int endOffset) {}

  StoredLog(Path directory) throws IOException {
    this(directory, false);
  }

  /** With {@code skipsUnreadablePages}, a read error is damage, and is not thrown. */
  StoredLog(Path directory, boolean skipsUnreadablePages) throws IOException {
    this.skipsUnreadablePages = skipsUnreadablePages;
    this.directory = directory;
    fileIndexes = Files.exists(directory) ? LogFile.listFirstIndexes(directory) : List.of();
    markedPosition = readMarker();
    syncedIndex = markedPosition.index();
    for (int file = 0; file < fileIndexes.size(); file++) {
      scanFile(
          fileIndexes.get(file),
          file + 1 < fileIndexes.size() ? fileIndexes.get(file + 1) : Long.MAX_VALUE);
    }
  }

  private LogPosition readMarker() throws IOException {
    try {
      return SyncMarker.readPosition(directory);
    } catch (IOException e) {
      recordReadError(directory.resolve(SyncMarker.FILE_NAME), e);
      return LogPosition.START;
    }
  }

  private byte[] readFile(Path path) throws IOException {
    try {
      return Files.readAllBytes(path);
    } catch (IOException e) {
      recordReadError(path, e);
      return readPages(path);
    }
  }

  private void recordReadError(Path path, IOException failure) throws IOException {
    if (!skipsUnreadablePages) {
      throw failure;
    }
    LOG.warn("Cannot read {}: {}", path, failure.toString());
    hasReadError = true;
  }

  /** Returns zeros for unreadable bytes. Throws if {@code path} cannot be opened. */
  static byte[] readPages(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] content = new byte[Math.toIntExact(file.length())];
      for (int offset = 0; offset < content.length; offset += LogFormat.PAGE_BYTES) {
        try {
          file.seek(offset);
          file.readFully(content, offset, Math.min(LogFormat.PAGE_BYTES, content.length - offset));
        } catch (IOException _) {
          // The records in this page fail their checksums.
        }
      }
      return content;
    }
  }

  private void scanFile(long fileIndex, long nextFileIndex) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(readFile(LogFile.getPath(directory, fileIndex)));
    long minIndex = fileIndex;
    syncedIndex = Math.max(syncedIndex, fileIndex - 1);
    int nextOffset = 0;
    hasTornTail = false;
    for (int offset = 0; offset < content.limit(); ) {
      if (!LogFormat.isHeaderValid(content, offset)) {
        hasTornTail |= content.get(offset++) != 0;
        continue;
      }
      long batchIndex = LogFormat.getBatchIndex(content, offset);
      int endOffset = LogFormat.getEndOffset(content, offset);
      LogEntry entry = LogFormat.decodeEntry(content, offset);
      syncedIndex = Math.max(syncedIndex, batchIndex - 1);
      long index = entry == null ? 0 : entry.getId().getIndex();
      boolean isNext = index == minIndex && offset == nextOffset;
      hasTornTail |= !isNext;
      if (entry != null && (isNext || index > minIndex) && index < nextFileIndex) {
        records.add(new Location(getPosition(entry), batchIndex, fileIndex, offset, endOffset));
        minIndex = index + 1;
        nextOffset = endOffset;
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
          configurationEntries.add(entry);
        }
      }
      offset = endOffset;
    }
  }

  static LogPosition getPosition(LogEntry entry) {
    return new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
  }

  Path getDirectory() {
    return directory;
  }

  List<Long> getFileIndexes() {
    return fileIndexes;
  }

  /** Returns the intact records, by ascending index. */
  List<Location> getRecords() {
    return records;
  }

  List<LogEntry> getConfigurationEntries() {
    return configurationEntries;
  }

  LogPosition getMarkedPosition() {
    return markedPosition;
  }

  long getFirstIndex() {
    return fileIndexes.isEmpty() ? 1 : fileIndexes.getFirst();
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  /** Returns the last entry that the replica may have acknowledged. It need not be intact. */
  long getLastIndex() {
    return findIntactEnd(syncedIndex);
  }

  /** Returns the last index through which all entries after {@code index} are intact. */
  long findIntactEnd(long index) {
    long endIndex = index;
    for (Location record : records) {
      if (record.position().index() == endIndex + 1) {
        endIndex++;
      }
    }
    return endIndex;
  }

  /** Returns whether a synced entry is corrupt or missing, or a file is unreadable. */
  boolean isDamaged() {
    return hasReadError || findIntactEnd(getFirstIndex() - 1) < syncedIndex;
  }

  /** Returns whether the last file has other bytes than consecutive records and zeros. */
  boolean hasTornTail() {
    return hasTornTail;
  }

  LogEntry readEntry(Location record) throws IOException {
    Path path = LogFile.getPath(directory, record.fileIndex());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      return LogFile.requireEntry(
          path, LogFile.readRange(file, record.offset(), record.endOffset()), 0);
    }
  }
}
