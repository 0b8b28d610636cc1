package dev.convoy.cluster.backup;

import dev.convoy.repository.BackupDescriptor;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job.
 *
 * @param byteCount the segment bytes that it has processed
 * @param result null while it runs
 */
@Tag("JobStatus")
public record JobStatus(long byteCount, @Nullable Result result) {
  /** What a job returns. */
  @Tag("Result")
  public sealed interface Result {}

  /** Lines for the operator. */
  @Tag("Report")
  public record Report(List<String> lines) implements Result {}

  @Tag("UploadedShard")
  record UploadedShard(BackupDescriptor.Shard shard, long addedBytes) implements Result {}
}
