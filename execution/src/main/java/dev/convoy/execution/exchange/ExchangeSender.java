package dev.convoy.execution.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.node.Routing;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.RowPartitioner;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Routes the rows of one worker's fragment to their receivers. */
final class ExchangeSender {
  // A receiver gets a batch when this many rows are waiting for it.
  private static final int MIN_BATCH_ROW_COUNT = Batch.MAX_ROW_COUNT / 2;
  // A trickle of rows to one receiver, which may have a LIMIT, is not held back for longer.
  private static final long MAX_DELAY_NANOS = 100_000_000;

  private final Fragment fragment;
  private final WorkerLayout layout;
  private final List<SqlType> types;
  private final Map<Integer, OutboundStream> streams;
  private final TaskContext task;
  private final ByteWriter encoded = new ByteWriter();

  /** {@code streams} is keyed by the receiving node. */
  ExchangeSender(
      Fragment fragment,
      WorkerLayout layout,
      Map<Integer, OutboundStream> streams,
      TaskContext task) {
    this.fragment = fragment;
    this.layout = layout;
    this.types = ColumnLayout.getTypes(fragment.exchange().getOutputColumns());
    this.streams = streams;
    this.task = task;
  }

  /** Sends all of {@code input}, ends the streams, and returns the bytes sent to other nodes. */
  long sendAll(BatchSource input) {
    int[] receivers = layout.getWorkerIndexes(fragment.target());
    if (fragment.exchange().routing() instanceof Routing.Hash hash && receivers.length > 1) {
      sendPartitioned(input, hash, receivers);
    } else {
      sendToAll(input, receivers.length == 1);
    }
    task.await(
        CompletableFuture.allOf(
            streams.values().stream()
                .map(OutboundStream::end)
                .toArray(CompletableFuture<?>[]::new)));
    return streams.values().stream().mapToLong(OutboundStream::getSentBytes).sum();
  }

  private void sendToAll(BatchSource input, boolean boundsDelay) {
    BatchBuilder pending = new BatchBuilder(types);
    long flushNanos = System.nanoTime();
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      if (batch.getRowCount() >= MIN_BATCH_ROW_COUNT) {
        broadcastPending(pending);
        broadcastBatch(batch);
      } else {
        pending.appendAll(batch);
        if (pending.getRowCount() >= MIN_BATCH_ROW_COUNT) {
          broadcastPending(pending);
        }
      }
      if (boundsDelay && System.nanoTime() - flushNanos > MAX_DELAY_NANOS) {
        broadcastPending(pending);
        streams.values().forEach(stream -> stream.flushFrame(task));
        flushNanos = System.nanoTime();
      }
    }
    broadcastPending(pending);
  }

  private void broadcastPending(BatchBuilder pending) {
    if (pending.getRowCount() > 0) {
      broadcastBatch(pending.toBatch());
      pending.clear();
    }
  }

  private void broadcastBatch(Batch batch) {
    encoded.clear();
    for (OutboundStream stream : streams.values()) {
      if (stream.isLocal()) {
        stream.handOver(InboundStream.ALL_RECEIVERS, batch.copyEncoded(), () -> {}, task);
        continue;
      }
      if (encoded.getSize() == 0) {
        OutboundStream.encodeBatch(InboundStream.ALL_RECEIVERS, batch, encoded);
      }
      stream.sendEncoded(encoded, task);
    }
  }

  private void sendPartitioned(BatchSource input, Routing.Hash routing, int[] receivers) {
    int[] keyIndexes =
        ColumnLayout.getIndexes(fragment.exchange().getOutputColumns(), routing.keys());
    int[] bucketReceivers = layout.getBucketReceivers(fragment.target());
    BatchBuilder[] builders = new BatchBuilder[receivers.length];
    Arrays.setAll(builders, _ -> new BatchBuilder(types));
    VectorHasher hasher = new VectorHasher();
    RowPartitioner partitioner = new RowPartitioner(receivers.length);
    long[] hashes = new long[Batch.MAX_ROW_COUNT];
    int[] partitions = new int[Batch.MAX_ROW_COUNT];
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      hasher.hashRows(batch, keyIndexes, hashes);
      for (int row = 0; row < batch.getRowCount(); row++) {
        partitions[row] =
            bucketReceivers[ShardFunction.getShard(hashes[row], bucketReceivers.length)];
      }
      partitioner.partitionRows(partitions, batch.getRowCount());
      for (int i = 0; i < receivers.length; i++) {
        int count = partitioner.getRowCount(i);
        if (builders[i].getRowCount() + count > Batch.MAX_ROW_COUNT) {
          builders[i] = sendRows(receivers[i], builders[i]);
        }
        builders[i].appendSelected(batch, partitioner.getRows(), partitioner.getOffset(i), count);
      }
    }
    for (int i = 0; i < receivers.length; i++) {
      if (builders[i].getRowCount() > 0) {
        sendRows(receivers[i], builders[i]);
      }
    }
  }

  private BatchBuilder sendRows(int receiverIndex, BatchBuilder builder) {
    return requireNonNull(streams.get(layout.getNodeId(receiverIndex)))
        .sendRows(receiverIndex, builder, types, task);
  }
}
