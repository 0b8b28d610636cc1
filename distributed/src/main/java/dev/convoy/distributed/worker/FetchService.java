package dev.convoy.distributed.worker;

import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.distributed.schedule.ShardOpener;
import dev.convoy.runtime.Limits;
import dev.convoy.runtime.TaskContext;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.Tag;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the input of a fetch on some of this node's replicas, with one thread, and returns the rows
 * in its reply. That saves the streams and workers of a query. It declines a fetch that has many
 * rows, takes long or fails; the coordinator then runs a query.
 */
public final class FetchService {
  /** The request's template is the input of the fetch, and its layout has no worker. */
  public static final Endpoint<AttemptStart, Reply> ENDPOINT =
      new Endpoint<>("query.fetch", TrafficClass.INTERACTIVE, AttemptStart.class, Reply.class);

  private static final int MAX_REPLY_BYTES = 256 << 10;

  private final AttemptRegistry registry;
  private final ShardOpener shardOpener;

  /** {@code batches} are encoded, or null if the node has declined. */
  @Tag("FetchReply")
  public record Reply(@Nullable List<byte[]> batches, NodeReport report) {}

  FetchService(AttemptRegistry registry, ShardOpener shardOpener) {
    this.registry = registry;
    this.shardOpener = shardOpener;
  }

  /** Blocks. */
  Reply serveRequest(AttemptStart request) {
    AttemptStart.Program program = registry.getTemplates().loadProgram(request);
    NodeAttempt attempt = registry.startForPeer(request.attemptId(), program, Map.of());

    List<byte[]> batches = null;
    try {
      TaskContext task = attempt.getResources().createTask();
      task.markUrgent();
      Map<Integer, TableReader> readers = new TreeMap<>();
      request
          .readTokens()
          .forEach(
              (shardId, token) ->
                  readers.put(shardId, task.await(shardOpener.openShard(shardId, token))));
      batches =
          task.callWithPermit(
                  () -> {
                    attempt.stopAfter(Duration.ofMillis(SchedulingConfig.MAX_FETCH_MILLIS));
                    return task.callWithCheckpoints(
                        () ->
                            encodeRows(
                                attempt.createShardReader(
                                    program.root(), program.root(), readers, task)));
                  })
              .orElse(null);
    } catch (RuntimeException | Error e) {
      attempt.fail(e);
    } finally {

      attempt.release();
    }
    return new Reply(batches, attempt.getReport().join());
  }

  /** Returns nothing if the rows exceed the limit of a reply. */
  private static Optional<List<byte[]>> encodeRows(BatchSource rows) {
    try (rows) {
      List<byte[]> batches = new ArrayList<>();
      long byteCount = 0;
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        if (batch.getRetainedBytes() > BatchSizes.MAX_BYTES) {
          return Optional.empty();
        }
        ByteWriter output = new ByteWriter();
        BatchCodec.write(batch, output);
        byteCount += output.getSize();
        if (byteCount > Limits.getLimit("fetch reply bytes", 256, MAX_REPLY_BYTES)) {
          return Optional.empty();
        }
        batches.add(output.toByteArray());
      }
      return Optional.of(batches);
    }
  }
}
