package dev.convoy.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The state of a replica after one command. It pins its segments until it is closed. */
public interface Checkpoint extends AutoCloseable {
  /** A file of a checkpoint. Files with equal names and checksums are identical, on any replica. */
  record File(String name, String checksum) {}

  /** Writes and syncs the files into the existing {@code directory}. Segments are hard links. */
  List<File> writeTo(Path directory) throws IOException;

  @Override
  void close();
}
