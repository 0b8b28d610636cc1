package dev.convoy.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;

/**
 * Whether a replica's directory is the one in which it last ran. No file copy preserves the inode
 * number and the change time of a file. An image of the whole volume does, and counts as original.
 */
public enum DiskOrigin {
  ORIGINAL,
  /** A backup, or a directory that was moved or given another owner. */
  COPY,
  /** The directory has no mark of its origin. */
  UNKNOWN;

  private static final String RECORD_FILE = "origin";
  private static final String STAMP_FILE = "stamp";

  static DiskOrigin readFrom(Path directory) throws IOException {
    byte[] recorded = DurableFiles.tryReadFile(directory.resolve(RECORD_FILE)).orElse(null);
    Path stamp = directory.resolve(STAMP_FILE);
    if (recorded == null || Files.notExists(stamp)) {
      return UNKNOWN;
    }
    return Arrays.equals(recorded, describeFile(stamp)) ? ORIGINAL : COPY;
  }

  /**
   * Makes {@code directory} the original, and its earlier backups copies even if restored in place.
   */
  static void markOriginal(Path directory) throws IOException {
    Path stamp = directory.resolve(STAMP_FILE);
    Files.deleteIfExists(directory.resolve(RECORD_FILE));
    Files.deleteIfExists(stamp);
    Files.createFile(stamp);
    DurableFiles.writeFile(directory.resolve(RECORD_FILE), describeFile(stamp));
  }

  private static byte[] describeFile(Path file) throws IOException {
    return new TreeMap<>(Files.readAttributes(file, "unix:ino,ctime")).toString().getBytes(UTF_8);
  }
}
