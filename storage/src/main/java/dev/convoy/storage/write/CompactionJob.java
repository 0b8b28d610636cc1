package dev.convoy.storage.write;

import dev.convoy.storage.ShardCommand;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A logged compaction. Its output depends only on the log: rows and marks through {@code horizon}
 * and the command's {@code recentRowsVersion} are final when it is logged, and jobs with common
 * rows run in log order.
 *
 * @param outputSegmentId the first of the consecutive ids of the outputs
 * @param columnCount the stored columns of the output
 * @param clusterVersion that of the shard when the job was logged; it selects the segment format
 *     and the algorithm, whenever a replica runs the job
 */
@Tag("CompactionJob")
public record CompactionJob(
    ShardCommand.Compact command,
    long horizon,
    long outputSegmentId,
    int columnCount,
    ClusterVersion clusterVersion) {
  /** Returns the ids of the inputs and of the possible outputs. */
  public Stream<Long> streamSegmentIds() {
    return LongStream.concat(
            Arrays.stream(command.segmentIds()),
            LongStream.range(outputSegmentId, outputSegmentId + command.getMaxOutputCount()))
        .boxed();
  }
}
