package dev.convoy.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/**
 * A file with a process id, which that process keeps locked. A reused id is therefore never
 * mistaken for the node.
 */
public record PidFile(Path path) {
  /** Writes this process's id. The lock lasts until the result is closed or the process ends. */
  Closeable acquire() throws IOException {
    FileChannel channel =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING);
    channel.write(UTF_8.encode(ProcessHandle.current().pid() + "\n"));
    var _ = channel.lock();
    return channel;
  }

  /** Returns the id if its process is running. */
  public OptionalLong findRunningPid() throws IOException {
    if (!Files.exists(path)) {
      return OptionalLong.empty();
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) != null
          ? OptionalLong.empty()
          : OptionalLong.of(Long.parseLong(Files.readString(path).strip()));
    }
  }
}
