package dev.convoy.testsupport;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds and corrupts the records in the directory of a Raft log that nothing is writing. */
public final class LogRecords {
  private static final int HEADER_BYTES = 20;

  private record Body(Path file, int offset) {}

  private LogRecords() {}

  /** Returns the indexes of the records, ascending. */
  public static List<Long> listIndexes(Path logDirectory) throws IOException {
    return List.copyOf(findBodies(logDirectory).keySet());
  }

  /** Flips a bit in the body of the record at {@code index}. */
  public static void corruptRecord(Path logDirectory, long index) throws IOException {
    Body body = Objects.requireNonNull(findBodies(logDirectory).get(index), "record " + index);
    try (RandomAccessFile file = new RandomAccessFile(body.file().toFile(), "rw")) {
      file.seek(body.offset());
      int value = file.read();
      file.seek(body.offset());
      file.write(value ^ 1);
    }
  }

  private static Map<Long, Body> findBodies(Path logDirectory) throws IOException {
    Map<Long, Body> bodiesByIndex = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(logDirectory, "*.log")) {
      for (Path file : files) {
        long index = Long.parseLong(file.getFileName().toString().replace(".log", ""));
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        for (int offset = 0;
            offset + HEADER_BYTES < content.limit() && content.getInt(offset) > 0;
            offset += HEADER_BYTES + content.getInt(offset)) {
          bodiesByIndex.put(index++, new Body(file, offset + HEADER_BYTES));
        }
      }
    }
    return bodiesByIndex;
  }
}
