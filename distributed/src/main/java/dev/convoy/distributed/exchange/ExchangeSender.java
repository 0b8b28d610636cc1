package dev.convoy.distributed.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.catalog.SpreadKeyHashes;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Routing;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.EncodedBatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.RowPartitioner;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Routes the rows of one worker's fragment to their receivers. */
final class ExchangeSender {
  // A receiver gets a batch when this many rows are waiting for it.
  private static final int MIN_BATCH_ROW_COUNT = Batch.MAX_ROW_COUNT / 2;
  // A trickle of rows to one receiver, which has a LIMIT, is not held back for longer.
  private static final long MAX_DELAY_NANOS = 100_000_000;

  // From this size, a batch ends where its dictionary changes, instead of becoming flat.
  private static final int MIN_ENCODED_ROW_COUNT = 256;

  // Wide rows are sent before they fill a batch.
  private static final long MAX_PENDING_BYTES = 4 << 20;
  private static final long MEASUREMENT_PERIOD_BYTES = 1 << 20;

  // The stored block, its values, and their copies for the local and the remote streams.
  private static final int BATCH_COPY_COUNT = 6;
  private static final long MIN_RESERVED_BATCH_BYTES = 256 << 10;

  private final Fragment fragment;
  private final int senderIndex;
  private final WorkerLayout layout;
  private final List<SqlType> types;
  private final Map<Integer, OutboundStream> streams;
  private final TaskContext task;
  private final MemoryReservation reservation;
  private final ByteWriter encoded = new ByteWriter();
  private long unmeasuredBytes;

  /** {@code streams} is keyed by the receiving node. */
  ExchangeSender(
      Fragment fragment,
      int senderIndex,
      WorkerLayout layout,
      Map<Integer, OutboundStream> streams,
      TaskContext task,
      MemoryReservation reservation) {
    this.fragment = fragment;
    this.senderIndex = senderIndex;
    this.layout = layout;
    this.types = ColumnLayout.getTypes(fragment.exchange().getOutputColumns());
    this.streams = streams;
    this.task = task;
    this.reservation = reservation;
  }

  /** Passes all of {@code input} to the streams, which the caller must end. */
  void sendAll(BatchSource input) {
    int[] receivers = layout.getWorkerIndexes(fragment.target());
    if (fragment.exchange().routing() instanceof Routing.Hash hash && receivers.length > 1) {
      sendPartitioned(input, hash.keys(), List.of(), false, receivers);
    } else if (fragment.exchange().routing() instanceof Routing.SkewedHash skewed
        && receivers.length > 1) {
      sendPartitioned(
          input,
          List.of(skewed.key()),
          skewed.frequentValues(),
          skewed.replicatesFrequent(),
          receivers);
    } else if (fragment.exchange().routing() instanceof Routing.Relayed relayed) {
      sendRelayed(input, relayed, receivers);
    } else {
      sendToAll(input, receivers.length == 1 && fragment.isLimited());
    }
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
        if (pending.getRowCount() >= MIN_BATCH_ROW_COUNT || isMeasurementDue(batch)) {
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

  /** Paused senders are not limited in number, because their query has left its admission slot. */
  private void reserveCopies(Batch batch) {
    long byteCount = Math.min(batch.getRetainedBytes(), BatchSizes.TARGET_BYTES);
    if (byteCount >= MIN_RESERVED_BATCH_BYTES) {
      reservation.resize(BATCH_COPY_COUNT * byteCount);
    }
  }

  private void broadcastBatch(Batch batch) {
    reserveCopies(batch);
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

  /**
   * Rows are frequent by their hash, so that both inputs of a join agree even on a collision. NULL
   * is recognized by itself, because it may be a frequent value of only one input.
   */
  private void sendPartitioned(
      BatchSource input,
      List<Column> keys,
      List<Constant> frequentValues,
      boolean replicatesFrequent,
      int[] receivers) {
    long[] frequentHashes =
        frequentValues.stream()
            .filter(value -> value.value() != null)
            .mapToLong(value -> VectorHasher.hashValue(value.type(), value.value()))
            .toArray();
    boolean isNullFrequent = frequentHashes.length < frequentValues.size();
    int frequentPartition = receivers.length;
    int ownPosition =
        fragment.exchange().source().equals(fragment.target())
            ? Arrays.stream(receivers).boxed().toList().indexOf(senderIndex)
            : -1;
    int spreadPosition = senderIndex;
    int[] keyIndexes = ColumnLayout.getIndexes(fragment.exchange().getOutputColumns(), keys);
    int[] bucketReceivers = layout.getBucketReceivers(fragment.target());
    EncodedBatchBuilder[] builders = new EncodedBatchBuilder[receivers.length];
    Arrays.setAll(builders, _ -> new EncodedBatchBuilder(types));
    VectorHasher hasher = new VectorHasher();
    RowPartitioner partitioner = new RowPartitioner(receivers.length + 1);
    long[] hashes = new long[Batch.MAX_ROW_COUNT];
    int[] partitions = new int[Batch.MAX_ROW_COUNT];
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      hasher.hashRows(batch, keyIndexes, hashes);
      for (int row = 0; row < batch.getRowCount(); row++) {
        partitions[row] =
            bucketReceivers[ShardFunction.getShard(hashes[row], bucketReceivers.length)];
      }
      spreadPosition = ownPosition >= 0 ? ownPosition : (spreadPosition + 1) % receivers.length;
      int destination = replicatesFrequent ? frequentPartition : spreadPosition;
      for (long frequentHash : frequentHashes) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          partitions[row] = hashes[row] == frequentHash ? destination : partitions[row];
        }
      }
      if (isNullFrequent) {
        FlatVector key = batch.getVector(keyIndexes[0]).flatten();
        for (int row = 0; row < batch.getRowCount(); row++) {
          partitions[row] = key.isNull(row) ? destination : partitions[row];
        }
      }
      partitioner.partitionRows(partitions, batch.getRowCount());
      for (int i = 0; i < receivers.length; i++) {
        builders[i] = appendPartition(batch, partitioner, i, receivers[i], builders[i]);
        builders[i] =
            appendPartition(batch, partitioner, frequentPartition, receivers[i], builders[i]);
      }
      if (isMeasurementDue(batch) && !tryReservePending(builders)) {
        sendPending(receivers, builders);
        Arrays.setAll(builders, _ -> new EncodedBatchBuilder(types));
        streams.values().forEach(stream -> stream.flushFrame(task));
        reservation.resize(0);
      }
    }
    sendPending(receivers, builders);
  }

  private boolean isMeasurementDue(Batch batch) {
    unmeasuredBytes += batch.getRetainedBytes();
    if (unmeasuredBytes < MEASUREMENT_PERIOD_BYTES) {
      return false;
    }
    unmeasuredBytes = 0;
    return true;
  }

  private boolean tryReservePending(EncodedBatchBuilder[] builders) {
    LongSummaryStatistics builderBytes =
        Arrays.stream(builders)
            .filter(builder -> builder.getRowCount() > 0)
            .mapToLong(builder -> builder.toBatch().getRetainedBytes())
            .summaryStatistics();
    return builderBytes.getMax() <= MAX_PENDING_BYTES
        && reservation.tryResize(
            builderBytes.getSum()
                + streams.values().stream().mapToLong(OutboundStream::getBufferedBytes).sum());
  }

  private void sendPending(int[] receivers, EncodedBatchBuilder[] builders) {
    for (int i = 0; i < receivers.length; i++) {
      if (builders[i].getRowCount() > 0) {
        sendRows(receivers[i], builders[i]);
      }
    }
  }

  private void sendRelayed(BatchSource input, Routing.Relayed routing, int[] receivers) {
    int relayIndex = layout.getRelayIndex();
    int[] spreadReceivers = routing.replicates() ? receivers : new int[] {relayIndex};
    int[] keyIndexes =
        ColumnLayout.getIndexes(fragment.exchange().getOutputColumns(), List.of(routing.key()));
    SpreadKeyHashes spreadKeys = new SpreadKeyHashes(routing.spreadKeys());
    Map<Integer, EncodedBatchBuilder> builders = new LinkedHashMap<>();
    VectorHasher hasher = new VectorHasher();
    int[][] partitionReceivers = {spreadReceivers, {senderIndex}};
    RowPartitioner partitioner = new RowPartitioner(partitionReceivers.length);
    long[] hashes = new long[Batch.MAX_ROW_COUNT];
    int[] partitions = new int[Batch.MAX_ROW_COUNT];
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      hasher.hashRows(batch, keyIndexes, hashes);
      for (int row = 0; row < batch.getRowCount(); row++) {
        partitions[row] = spreadKeys.containsHash(hashes[row]) ? 0 : 1;
      }
      partitioner.partitionRows(partitions, batch.getRowCount());
      for (int partition = 0; partition < partitionReceivers.length; partition++) {
        if (partitioner.getRowCount(partition) == 0) {
          continue;
        }
        for (int receiver : partitionReceivers[partition]) {
          EncodedBatchBuilder builder =
              builders.computeIfAbsent(receiver, _ -> new EncodedBatchBuilder(types));
          builders.put(receiver, appendPartition(batch, partitioner, partition, receiver, builder));
        }
      }
      if (isMeasurementDue(batch)) {
        builders.replaceAll(
            (receiver, builder) ->
                builder.toBatch().getRetainedBytes() > MAX_PENDING_BYTES
                    ? sendRows(receiver, builder)
                    : builder);
        builders.values().removeIf(builder -> builder.getRowCount() == 0);
      }
    }
    builders.forEach(this::sendRows);
  }

  private EncodedBatchBuilder appendPartition(
      Batch batch,
      RowPartitioner partitioner,
      int partition,
      int receiverIndex,
      EncodedBatchBuilder builder) {
    int count = partitioner.getRowCount(partition);
    if (count == 0) {
      return builder;
    }
    EncodedBatchBuilder target =
        builder.getRowCount() + count > Batch.MAX_ROW_COUNT
                || (builder.getRowCount() >= MIN_ENCODED_ROW_COUNT && builder.losesEncoding(batch))
            ? sendRows(receiverIndex, builder)
            : builder;
    target.appendSelected(batch, partitioner.getRows(), partitioner.getOffset(partition), count);
    return target;
  }

  private EncodedBatchBuilder sendRows(int receiverIndex, EncodedBatchBuilder builder) {
    return requireNonNull(streams.get(layout.getNodeId(receiverIndex)))
        .sendRows(receiverIndex, builder, types, task);
  }
}
