package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/**
 * A batch in {@link LogFormat} at {@code offset} of a log file. A replay skips a log that has
 * another preceding record, so it cannot extend a restored log that has other entries.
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
   * Repeats {@code writes} in the file {@code path}, and syncs it. A sync alone would not suffice:
   * after a failed write-back the pages are clean, and the kernel reports the error only to the
   * descriptors that were open. If a preceding record is missing, the log has a gap, which {@link
   * DamagedLog} repairs.
   */
  static void replayAndSync(Path path, List<LogWrite> writes) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      for (LogWrite write : writes) {
        if (write.hasOtherPreviousRecord(file)) {
          break;
        }
        ByteBuffer batch = ByteBuffer.wrap(LogFormat.addPadding(write.records));
        while (batch.hasRemaining()) {
          file.write(batch, write.offset + batch.position());
        }
      }
      file.force(false);
    } catch (NoSuchFileException _) {
      // A snapshot has replaced the file.
    }
  }

  private boolean hasOtherPreviousRecord(FileChannel file) throws IOException {
    byte[] header = new byte[previousHeader.length];
    try {
      file.read(ByteBuffer.wrap(header), previousOffset);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
    return !Arrays.equals(previousHeader, header)
        && LogFormat.isHeaderValid(ByteBuffer.wrap(header), 0);
  }
}
