package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small checksummed files that are replaced atomically and survive a power loss. */
public final class DurableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

  private DurableFiles() {}

  public static void writeFile(Path file, byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + content.length);
    buffer.putInt(computeChecksum(content, 0, content.length)).put(content);
    replaceFile(file, buffer.array());
  }

  /** As {@link #writeFile}, but adds no checksum. */
  static void replaceFile(Path file, byte[] bytes) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(
        temporaryFile,
        bytes,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(file.resolveSibling(""));
  }

  /** Returns the content of {@code file}, or nothing if it is missing or fails its checksum. */
  public static Optional<byte[]> readFile(Path file) throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    int length = bytes.length - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes, Integer.BYTES, length)) {
      LOG.warn("The file {} has a wrong checksum", file);
      return Optional.empty();
    }
    return Optional.of(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length));
  }

  /** Creates {@code directory} and its missing ancestors, and syncs each new directory entry. */
  public static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.toAbsolutePath().getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  static void deleteDirectory(Path directory) throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.toAbsolutePath())) {
      channel.force(true);
    }
  }

  static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
