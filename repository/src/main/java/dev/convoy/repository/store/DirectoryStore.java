package dev.convoy.repository.store;

import static java.util.Objects.requireNonNull;

import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps each object in a file. Only the owner can read the files, since they hold rows and password
 * hashes.
 */
record DirectoryStore(Path root) implements ObjectStore {
  private interface Publisher {
    void publishFile(Path temporaryFile, Path file) throws IOException;
  }

  @Override
  public void writeObject(String key, byte[] bytes) {
    try {
      writeFile(
          key,
          bytes,
          (temporary, file) -> Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException failure) {
      throw createFailure("write", key, failure);
    }
  }

  @Override
  public boolean tryCreateObject(String key, byte[] bytes) {
    try {
      // Unlike a rename, a link never replaces a file.
      writeFile(key, bytes, (temporary, file) -> Files.createLink(file, temporary));
      return true;
    } catch (IOException failure) {
      if (failure instanceof FileAlreadyExistsException && Files.exists(root.resolve(key))) {
        return false;
      }
      throw createFailure("write", key, failure);
    }
  }

  private void writeFile(String key, byte[] bytes, Publisher publisher) throws IOException {
    Path file = root.resolve(key);
    Path directory = requireNonNull(file.getParent());
    DurableFiles.createDirectory(directory);
    Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".tmp");
    try {
      try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
        new ByteArrayInputStream(bytes).transferTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      publisher.publishFile(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DurableFiles.syncPath(directory);
  }

  @Override
  public Optional<byte[]> readObject(String key) {
    return readRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  public Optional<byte[]> readRange(String key, int offset, int length) {
    Path path = root.resolve(key);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, length)];
      file.seek(offset);
      file.readFully(bytes);
      return Optional.of(bytes);
    } catch (IOException failure) {
      if (Files.notExists(path)) {
        return Optional.empty();
      }
      throw createFailure("read", key, failure);
    }
  }

  @Override
  public Map<String, Long> listObjects(String prefix) {
    Map<String, Long> sizes = new HashMap<>();
    try {
      Files.walkFileTree(
          root.resolve(prefix),
          Set.of(FileVisitOption.FOLLOW_LINKS),
          Integer.MAX_VALUE,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              sizes.put(root.relativize(file).toString(), attributes.size());
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure)
                throws IOException {
              return failure instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, failure);
            }
          });
    } catch (IOException failure) {
      throw createFailure("list", prefix, failure);
    }
    return sizes;
  }

  @Override
  public void deleteObject(String key) {
    try {
      Files.deleteIfExists(root.resolve(key));
    } catch (IOException failure) {
      throw createFailure("delete", key, failure);
    }
  }

  private SqlException createFailure(String action, String key, IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR, "cannot %s %s: %s".formatted(action, root.resolve(key), cause), cause);
  }

  @Override
  public void close() {}
}
