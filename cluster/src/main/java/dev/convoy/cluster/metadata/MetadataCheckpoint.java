package dev.convoy.cluster.metadata;

import dev.convoy.cluster.lock.LockQueues;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.migration.catalog.TableRewrite;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files of a Raft snapshot of {@link MetadataState}.
 *
 * @param mark identifies the content; each file has a checksum of its own
 */
record MetadataCheckpoint(Image image, Lineage.Image lineage, HistoryMark mark)
    implements ReplicatedState.Capture {
  private static final String IMAGE_FILE_NAME = "metadata";
  private static final String LINEAGE_FILE_NAME = "lineage";

  @Tag("Image")
  record Image(
      long index,
      @Nullable Topology topology,
      EpochTable.Image epochs,
      CommitLog.Image commitLog,
      CatalogState.Image catalog,
      @Appended OutcomeArchive.@Nullable Image archive,
      @Appended @Nullable Map<Long, List<TableRewrite>> rewrites,
      @Appended @Nullable ClusterVersion clusterVersion,
      @Appended LockQueues.@Nullable Image locks,
      @Appended @Nullable List<SequenceCounters.Counter> sequences,
      @Appended @Nullable ReshardProgress resharding) {}

  @Override
  public Map<String, String> writeTo(Path directory) throws IOException {
    DurableFiles.writeFile(directory.resolve(IMAGE_FILE_NAME), RecordCodec.encode(image));
    DurableFiles.writeFile(directory.resolve(LINEAGE_FILE_NAME), RecordCodec.encode(lineage));
    String checksum = image.index() + "-" + Long.toHexString(mark.termId());
    return Map.of(IMAGE_FILE_NAME, checksum, LINEAGE_FILE_NAME, checksum);
  }

  @Override
  public void close() {}

  static Image readImage(Path directory) throws IOException {
    return RecordCodec.decode(readIntactFile(directory.resolve(IMAGE_FILE_NAME)), Image.class);
  }

  /** The result is empty for a log in which no leader has begun a term. */
  static Lineage.Image readLineage(Path directory) throws IOException {
    Path file = directory.resolve(LINEAGE_FILE_NAME);
    return Files.exists(file)
        ? RecordCodec.decode(readIntactFile(file), Lineage.Image.class)
        : Lineage.Image.EMPTY;
  }

  static boolean isFileIntact(Path file) {
    try {
      return DurableFiles.readFile(file).isPresent();
    } catch (IOException _) {
      return false;
    }
  }

  private static byte[] readIntactFile(Path file) throws IOException {
    return DurableFiles.readFile(file).orElseThrow(() -> new IOException(file + " is corrupt"));
  }
}
