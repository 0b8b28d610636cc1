package dev.convoy.storage.checkpoint;

import dev.convoy.storage.segment.Chunk;
import dev.convoy.storage.table.SegmentFiles;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes and reads a manifest, one <em>part</em> of a few megabytes at a time. A part is a file
 * with the format version, whether another part follows, entries, and the checksum of all these.
 */
public final class ManifestFiles {
  public static final String FIRST_PART_NAME = "manifest";

  public static final int FORMAT_VERSION = 3;
  private static final int PART_BYTES = 2 << 20;

  private final Path directory;
  private final List<Checkpoint.File> parts = new ArrayList<>();
  private final ByteWriter output = new ByteWriter();

  /** Decodes the parts of one manifest, in order. */
  public interface Decoder {
    /** {@code input} follows the format version. Returns whether another part follows. */
    boolean decodePart(int formatVersion, ByteReader input, Consumer<ManifestEntry> consumer);
  }

  ManifestFiles(Path directory) {
    this.directory = directory;
    startPart();
  }

  private static String getPartName(int partIndex) {
    return partIndex == 0 ? FIRST_PART_NAME : FIRST_PART_NAME + "." + partIndex;
  }

  void writeEntry(ManifestEntry entry) throws IOException {
    if (output.getSize() >= PART_BYTES) {
      writePart(true);
      startPart();
    }
    RecordCodec.write(entry, output);
  }

  /** Writes the last part, and returns all of them. They are synced. */
  List<Checkpoint.File> finishParts() throws IOException {
    writePart(false);
    return parts;
  }

  private void startPart() {
    output.clear();
    output.writeInt(FORMAT_VERSION);
    output.writeInt(0);
  }

  private void writePart(boolean hasNextPart) throws IOException {
    output.setInt(Integer.BYTES, hasNextPart ? 1 : 0);
    output.writeInt(Chunk.computeChecksum(output.getBuffer(), 0, output.getSize()));
    String name = getPartName(parts.size());
    try (FileOutputStream file = new FileOutputStream(directory.resolve(name).toFile())) {
      file.write(output.getBuffer(), 0, output.getSize());
      file.getChannel().force(true);
    }
    parts.add(
        new Checkpoint.File(
            name, SegmentFiles.computeChecksum(output.getBuffer(), output.getSize())));
  }

  /** Passes the entries of the manifest in {@code directory} to {@code consumer}. */
  static void readEntries(Path directory, Decoder decoder, Consumer<ManifestEntry> consumer)
      throws IOException {
    boolean hasNextPart = true;
    for (int partIndex = 0; hasNextPart; partIndex++) {
      Path path = directory.resolve(getPartName(partIndex));
      ByteReader input = readPart(path);
      int formatVersion = input.readInt();
      if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
        throw SqlException.createUnsupported(
            "format version " + formatVersion + " of checkpoint manifest " + path);
      }
      hasNextPart = decoder.decodePart(formatVersion, input, consumer);
    }
  }

  /** As {@link Decoder#decodePart}, for a part whose entries have {@code entryType}. */
  public static <T> boolean decodeEntries(
      ByteReader input, Class<T> entryType, Consumer<T> consumer) {
    boolean hasNextPart = input.readInt() != 0;
    while (input.getRemaining() > 0) {
      consumer.accept(RecordCodec.read(input, entryType));
    }
    return hasNextPart;
  }

  private static ByteReader readPart(Path path) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length - Integer.BYTES;
    if (length < 0
        || new ByteReader(bytes, length, Integer.BYTES).readInt()
            != Chunk.computeChecksum(bytes, 0, length)) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "checkpoint manifest " + path + " has a wrong checksum");
    }
    return new ByteReader(bytes, 0, length);
  }
}
