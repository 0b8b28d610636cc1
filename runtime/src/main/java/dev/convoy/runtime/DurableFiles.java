package dev.convoy.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes of files and directories that are atomic and survive a power loss. */
public final class DurableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

  private DurableFiles() {}

  /** Replaces {@code file} by {@code content} and a checksum, for {@link #readFile}. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    replaceFile(file, addChecksum(content));
  }

  /** Returns the bytes of a file from which {@link #readFile} reads {@code content}. */
  public static byte[] addChecksum(byte[] content) {
    return ByteBuffer.allocate(Integer.BYTES + content.length)
        .putInt(computeChecksum(content, 0, content.length))
        .put(content)
        .array();
  }

  /** Replaces {@code file} by a new one that has {@code bytes} and {@code attributes}. */
  public static void replaceFile(Path file, byte[] bytes, FileAttribute<?>... attributes)
      throws IOException {
    Path temporaryFile = getTemporaryFile(file);
    if (Files.isRegularFile(temporaryFile)) {
      Files.delete(temporaryFile);
    }
    try (OutputStream output =
        Channels.newOutputStream(
            Files.newByteChannel(
                temporaryFile,
                Set.of(
                    StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DSYNC),
                attributes))) {
      output.write(bytes);
    }
    renameFile(temporaryFile, file);
  }

  public static Path getTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /** Syncs the file or directory {@code source}, and durably renames it to {@code target}. */
  public static void publishFile(Path source, Path target) throws IOException {
    syncPath(source);
    renameFile(source, target);
  }

  private static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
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

  /** As {@link #readFile}, but a read error counts as a wrong checksum. */
  public static Optional<byte[]> tryReadFile(Path file) {
    try {
      return readFile(file);
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /**
   * Creates {@code directory} with {@code attributes}, and its missing ancestors without them, and
   * syncs each new directory entry.
   */
  public static void createDirectory(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectory(getParent(directory));
      Files.createDirectories(directory, attributes);
      syncPath(getParent(directory));
    }
  }

  /** Deletes {@code directory} with its contents, if it exists. A power loss may undo that. */
  public static void deleteDirectory(Path directory) throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path.toAbsolutePath())) {
      channel.force(true);
    }
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
