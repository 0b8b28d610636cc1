package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * A batch in {@link LogFormat} at {@code offset} of a log file. A replay requires the header of the
 * preceding record, so it cannot extend a restored log that has other entries.
 *
 * @param fileIndex the first index of the file
 * @param records the batch without its padding
 */
@Tag("LogWrite")
record LogWrite(
    int groupId,
    long fileIndex,
    int previousOffset,
    byte[] previousHeader,
    int offset,
    byte[] records) {
  /**
   * Repeats the write without a sync. A log that has lost the preceding record is repaired from its
   * peers.
   */
  void replay(Path path) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      if (hasPreviousRecord(file)) {
        Channels.newOutputStream(file.position(offset)).write(LogFormat.addPadding(records));
      }
    } catch (NoSuchFileException _) {
      // A snapshot has replaced the file.
    }
  }

  private boolean hasPreviousRecord(FileChannel file) throws IOException {
    try {
      return Arrays.equals(
          previousHeader,
          Channels.newInputStream(file.position(previousOffset)).readNBytes(previousHeader.length));
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }
}
