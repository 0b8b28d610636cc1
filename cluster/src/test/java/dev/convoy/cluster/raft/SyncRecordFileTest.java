package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.SyncRecordLocation;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SyncRecordFileTest {
  private static final long CLUSTER_ID = 7;
  private static final SyncRecord RECORD = new SyncRecord(9, 5, 2, new LogPosition(4, 10));

  @TempDir Path memory;
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "9, 5, 2, 10, true, ORIGINAL, INTACT",
    "9, 6, 3, 11, true, UNKNOWN, INTACT",
    "9, 5, 2, 10, true, COPY, COPIED",
    "8, 5, 2, 11, true, ORIGINAL, UNKNOWN",
    "9, 5, 0, 10, true, ORIGINAL, UNKNOWN",
    "9, 5, 2, 11, false, ORIGINAL, UNKNOWN",
    "9, 5, 2, 9, false, ORIGINAL, ROLLED_BACK",
    "8, 4, 2, 9, false, COPY, ROLLED_BACK",
    "8, 4, 2, 10, true, COPY, VOTE_LOST"
  })
  void classifiesADisk(
      long diskToken,
      long term,
      int votedNodeId,
      long lastIndex,
      boolean hasEntry,
      DiskOrigin origin,
      DiskState expected) {
    SyncRecord disk = new SyncRecord(diskToken, term, votedNodeId, new LogPosition(4, lastIndex));
    assertThat(RECORD.classifyDisk(disk, _ -> hasEntry, origin)).isEqualTo(expected);
  }

  @Test
  void recreatesACleanedFile() throws IOException {
    try (SyncRecordFile file = openFile(CLUSTER_ID, directory)) {
      file.writeRecord(RECORD);
      file.ensureOpen(CLUSTER_ID);
      FileUtils.cleanDirectory(memory.toFile());
      file.ensureOpen(CLUSTER_ID);
    }
    assertThat(readRecord(CLUSTER_ID)).contains(RECORD);
    assertThat(readRecord(CLUSTER_ID + 1)).isEmpty();
  }

  @Test
  void ignoresACorruptFile() throws IOException {
    saveRecord(CLUSTER_ID, directory);
    Path path = listFiles().getFirst();
    byte[] bytes = Files.readAllBytes(path);
    bytes[bytes.length - 1]++;
    Files.write(path, bytes);
    assertThat(readRecord(CLUSTER_ID)).isEmpty();
  }

  @Test
  void ignoresADirectoryThatOtherUsersCanWrite() throws IOException {
    saveRecord(CLUSTER_ID, directory);
    Files.setPosixFilePermissions(
        listFiles().getFirst().getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThat(readRecord(CLUSTER_ID)).isEmpty();
  }

  @Test
  void deletesOnlyOldFilesWithoutADataDirectory() throws IOException {
    saveRecord(1, Files.createDirectory(directory.resolve("present")));
    saveRecord(2, directory.resolve("deleted"));
    backdateFiles();
    saveRecord(3, directory.resolve("being-restored"));
    saveRecord(4, directory);
    assertThat(listFiles()).hasSize(3);
    assertThat(readRecord(2)).isEmpty();
  }

  /** A data node has a mark and no record. */
  @Test
  void deletesAnOldMarkOnlyWithItsRecord() throws IOException {
    saveRecord(1, Files.createDirectory(directory.resolve("present")));
    Path metadataNodeMark = saveMark(1);
    Path dataNodeMark = saveMark(2);
    saveRecord(3, directory.resolve("deleted"));
    Path orphanedMark = saveMark(3);
    backdateFiles();
    saveRecord(4, directory);
    assertThat(listFiles()).contains(metadataNodeMark, dataNodeMark).doesNotContain(orphanedMark);
  }

  /** The directory of node 2 is missing during its restore, or is in another container. */
  @Test
  void keepsAnOldRecordOfTheSameCluster() throws IOException {
    SyncRecordLocation location = new SyncRecordLocation(memory, "test");
    try (SyncRecordFile file = new SyncRecordFile(location, 2, directory.resolve("missing"), 1)) {
      file.writeRecord(RECORD);
      file.ensureOpen(CLUSTER_ID);
    }
    backdateFiles();
    saveRecord(CLUSTER_ID, directory);
    assertThat(listFiles()).hasSize(2);
  }

  private Path saveMark(long clusterId) throws IOException {
    try (SyncRecordFile file = openFile(0, directory)) {
      return Files.writeString(file.findMarkPath(clusterId).orElseThrow(), "mark");
    }
  }

  private void backdateFiles() throws IOException {
    for (Path path : listFiles()) {
      Files.setLastModifiedTime(
          path, FileTime.from(Instant.now().minus(SyncRecordFile.ORPHAN_RETENTION)));
    }
  }

  private SyncRecordFile openFile(long clusterId, Path dataDirectory) {
    SyncRecordFile file =
        new SyncRecordFile(new SyncRecordLocation(memory, "test"), 1, dataDirectory, 1);
    file.ensureOpen(clusterId);
    return file;
  }

  private void saveRecord(long clusterId, Path dataDirectory) throws IOException {
    try (SyncRecordFile file = openFile(0, dataDirectory)) {
      file.writeRecord(RECORD);
      file.ensureOpen(clusterId);
    }
  }

  private Optional<SyncRecord> readRecord(long clusterId) {
    try (SyncRecordFile file = openFile(clusterId, directory)) {
      return file.findRecord();
    }
  }

  private List<Path> listFiles() throws IOException {
    return DurableFiles.listDirectory(DurableFiles.listDirectory(memory).getFirst());
  }
}
