package dev.convoy.storage;

import dev.convoy.types.vector.VectorHasher;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** The state of a replica after one command. It pins its segments until it is closed. */
public final class Checkpoint implements AutoCloseable {
  private final Manifest manifest;
  private final List<StoredSegment> segments;
  private final SegmentFiles.Pin pin;

  /** A file of a checkpoint. Files with equal names and checksums are identical, on any replica. */
  public record File(String name, String checksum) {}

  Checkpoint(ReplicaState state) {
    manifest = Manifest.capture(state);
    segments =
        state.tables.values().stream().flatMap(table -> table.getSegments().stream()).toList();
    pin = state.files.pin();
  }

  /** Writes and syncs the files into the existing {@code directory}. Segments are hard links. */
  public List<File> writeTo(Path directory) throws IOException {
    List<File> files = new ArrayList<>();
    for (StoredSegment stored : segments) {
      String name = Manifest.getFileName(stored.id());
      stored.segment().sync();
      Files.createLink(directory.resolve(name), stored.segment().getPath());
      files.add(new File(name, stored.checksum()));
    }
    byte[] bytes = manifest.encode();
    Files.write(
        directory.resolve(Manifest.FILE_NAME),
        bytes,
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.WRITE,
        StandardOpenOption.SYNC);
    files.add(new File(Manifest.FILE_NAME, computeChecksum(bytes, bytes.length)));
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
    return files;
  }

  /**
   * Reads all of {@code file} in {@code directory}, and returns whether it exists and has its
   * checksum.
   */
  public static boolean isIntact(Path directory, File file) {
    try {
      byte[] bytes = Files.readAllBytes(directory.resolve(file.name()));
      return file.checksum().equals(computeChecksum(bytes, bytes.length));
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns a hash of {@code bytes[0, length)}. A CRC would not do: it is blind to the contents of
   * ranges that end with their own CRC, as all chunks do.
   */
  static String computeChecksum(byte[] bytes, int length) {
    return Long.toHexString(VectorHasher.hashBytes(bytes, 0, length));
  }

  @Override
  public void close() {
    pin.close();
  }
}
