package dev.convoy.storage.checkpoint;

import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.DeleteFilter;
import dev.convoy.storage.table.DeleteMarks;
import dev.convoy.storage.table.MarkFile;
import dev.convoy.storage.table.StoredSegment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.table.UnreadableSegment;
import dev.convoy.storage.table.WriteStamp;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.storage.write.RestoredPayload;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the delete marks of a checkpoint within a limit of heap. Its writer may have had more, or
 * may have been a release that kept all marks there.
 */
final class MarkLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkLoader.class);

  private final Path directory;
  private final ReplicaState state;
  private final Map<Long, MarkFile> filesBySegmentId = new HashMap<>();
  private final Set<Segment> openedFiles = new HashSet<>();
  private long remainingBytes;

  MarkLoader(Path directory, ReplicaState state, long limitBytes) {
    this.directory = directory;
    this.state = state;
    remainingBytes = limitBytes;
  }

  void linkFile(ManifestEntry.SpilledMarks entry) {
    filesBySegmentId.put(
        entry.segmentId(),
        new MarkFile(decodePositions(entry.positions()), entry.histogram(), linkVersions(entry)));
  }

  /** Returns null for a corrupt file that no peer can replace: new snapshots do not need it. */
  private MarkFile.@Nullable Versions linkVersions(ManifestEntry.SpilledMarks entry) {
    if (entry.checksum() == null) {
      return null;
    }
    try {
      Segment segment =
          state.files.link(directory.resolve(Checkpoint.getMarkFileName(entry.segmentId())));
      openedFiles.add(segment);
      return new MarkFile.Versions(segment, entry.checksum());
    } catch (SqlException e) {
      if (!state.files.isPermanentCorruption(e)) {
        throw e;
      }
      LOGGER.error("Snapshots that need the versions of old deletes fail: {}", e.getMessage());
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  DeleteMarks loadMarks(ManifestEntry.SegmentFile entry, LongFunction<WriteStamp> getStamp) {
    int[] positions = entry.markPositions();
    DeleteMarks marks =
        DeleteMarks.of(
                IntStream.range(0, positions.length)
                    .mapToObj(
                        i ->
                            new DeleteMarks.Mark(
                                positions[i], getStamp.apply(entry.markStamps()[i])))
                    .toList(),
                entry.markLayers().stream()
                    .map(
                        layer ->
                            new DeleteMarks.Layer(
                                getStamp.apply(layer.stamp()), decodePositions(layer.positions())))
                    .toList())
            .withFile(filesBySegmentId.remove(entry.id()));
    // The segment is not open yet, so its row count is unknown.
    long byteCount = marks.estimateSpillableBytes(DeleteFilter.COMMITTED, Integer.MAX_VALUE);
    if (byteCount <= remainingBytes) {
      remainingBytes -= byteCount;
      return marks;
    }
    return spillMarks(marks);
  }

  private DeleteMarks spillMarks(DeleteMarks marks) {
    try {
      MarkFile file = marks.writeFile(state.horizon, state.files);
      DeleteMarks spilled = file == null ? marks : marks.moveToFile(file);
      spilled.findFileSegment().ifPresent(openedFiles::add);
      return spilled;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot move delete marks to disk: {}", String.valueOf(e.getCause()));
    } catch (SqlException e) {
      if (!state.files.isPermanentCorruption(e)) {
        throw e;
      }
    }
    return marks;
  }

  private static RoaringBitmap decodePositions(byte[] bytes) {
    return RestoredPayload.decodePositions(ByteBuffer.wrap(bytes));
  }

  /** Deletes the files that no table of the state lists, because of a spill or a failure. */
  void deleteUnusedFiles() {
    for (StoredTable table : state.tables.values()) {
      Stream.concat(
              table.getSegmentIndex().findMarked().stream().map(StoredSegment::marks),
              table.getUnreadableSegments().stream().map(UnreadableSegment::marks))
          .forEach(marks -> marks.findFileSegment().ifPresent(openedFiles::remove));
    }
    openedFiles.forEach(state.files::delete);
  }
}
