package dev.convoy.cluster.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Forwards to {@link dev.convoy.runtime.DurableFiles}, which new code imports. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void writeFile(Path file, byte[] content) throws IOException {
    dev.convoy.runtime.DurableFiles.writeFile(file, content);
  }

  public static Optional<byte[]> readFile(Path file) throws IOException {
    return dev.convoy.runtime.DurableFiles.readFile(file);
  }

  public static void createDirectory(Path directory) throws IOException {
    dev.convoy.runtime.DurableFiles.createDirectory(directory);
  }
}
