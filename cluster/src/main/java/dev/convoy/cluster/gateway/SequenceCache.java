package dev.convoy.cluster.gateway;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values that this node has taken from each sequence. Blocks grow with the rate of calls, so a
 * rarely used sequence has no gaps, and a load makes no round trip per row.
 */
final class SequenceCache implements Sequences {
  private static final long MAX_BLOCK_SIZE = 1 << 16;
  private static final long BLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * So many consecutive fast calls still take single values, which keeps short inserts in order
   * across nodes.
   */
  private static final long SINGLE_VALUE_COUNT = 8;

  private static final int MAX_SEQUENCE_COUNT = 10_000;
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  private final MetadataClient metadata;
  private final Supplier<CatalogContents> latestSchema;
  private final LoadingCache<Long, Block> blocksByRelationId =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_SEQUENCE_COUNT)
          .build(CacheLoader.from(() -> new Block()));

  SequenceCache(MetadataClient metadata, Supplier<CatalogContents> latestSchema) {
    this.metadata = metadata;
    this.latestSchema = latestSchema;
  }

  @Override
  public long allocateValue(
      RelationDescriptor.Sequence sequence,
      long reservedCount,
      Runnable lockCheck,
      Runnable cancellationCheck) {
    return blocksByRelationId
        .getUnchecked(sequence.relationId())
        .takeValue(sequence, reservedCount, lockCheck, cancellationCheck);
  }

  @Override
  public int releaseValues(RelationDescriptor.Sequence sequence, Runnable cancellationCheck) {
    return blocksByRelationId
        .getUnchecked(sequence.relationId())
        .releaseValues(sequence, cancellationCheck);
  }

  @Override
  public SequencePosition readPosition(
      RelationDescriptor.Sequence sequence, Runnable cancellationCheck) {
    return allocateBlock(sequence, 0, cancellationCheck).position();
  }

  @Override
  public SequencePosition readCertainPosition(
      RelationDescriptor.Sequence sequence, Runnable cancellationCheck) {
    SequencePosition position = readPosition(sequence, cancellationCheck);
    return awaitReply(metadata.verifyPosition(sequence, position), cancellationCheck)
        .orElseThrow(() -> Sequences.createUnknownPosition(sequence));
  }

  @Override
  public SequencePosition readFurthestPosition(
      RelationDescriptor.Sequence sequence, Snapshot snapshot, Runnable cancellationCheck) {
    return awaitReply(metadata.readPosition(sequence, snapshot.getVersion()), cancellationCheck)
        .orElseThrow(() -> Sequences.createUnknownPosition(sequence));
  }

  @Override
  public void setPosition(
      RelationDescriptor.Sequence sequence, SequencePosition position, Runnable cancellationCheck) {
    try {
      awaitReply(
          metadata.execute(
              new MetadataCommand.SetSequencePosition(
                  sequence, position, ThreadLocalRandom.current().nextLong())),
          cancellationCheck);
    } finally {
      blocksByRelationId.invalidate(sequence.relationId());
    }
  }

  private MetadataReply.AllocatedValues allocateBlock(
      RelationDescriptor.Sequence sequence, long maxCount, Runnable cancellationCheck) {
    return awaitReply(
        metadata.execute(
            new MetadataCommand.AllocateValues(sequence, maxCount),
            MetadataReply.AllocatedValues.class,
            MetadataClient.TIMEOUT),
        cancellationCheck);
  }

  private static <T> T awaitReply(CompletableFuture<T> reply, Runnable cancellationCheck) {
    while (!Futures.awaitCompletion(reply, POLL_PERIOD)) {
      cancellationCheck.run();
    }
    return Futures.await(reply);
  }

  private final class Block {
    private final ReentrantLock lock = new ReentrantLock();

    /** The last failure to reach the metadata group. */
    private volatile @Nullable SqlException lastOutage;

    private @Nullable SequenceOptions options;
    private @Nullable Long resetNonce;

    /** The position before the remaining values. */
    private SequencePosition position = new SequencePosition(0, false);

    /** The log entry of the block, if that is a reservation. */
    private @Nullable Long reservationIndex;

    private long remainingCount;
    private long allocationNanos;

    /**
     * The values taken since a block last outlived {@link #BLOCK_NANOS}, and a share of the earlier
     * ones.
     */
    private long recentCount;

    /** The callers that wait behind a request share its outage, and do not time out in series. */
    @SuppressWarnings("ReferenceEquality") // Each outage is another instance.
    long takeValue(
        RelationDescriptor.Sequence sequence,
        long reservedCount,
        Runnable lockCheck,
        Runnable cancellationCheck) {
      SqlException earlierOutage = lastOutage;
      acquireLock(cancellationCheck);
      try {
        SqlException outage = lastOutage;
        if (outage != null && outage != earlierOutage) {
          throw outage;
        }
        return takeValueUnderLock(sequence, reservedCount, lockCheck, cancellationCheck);
      } catch (SqlException failure) {
        if (failure.getState() == SqlState.CANNOT_CONNECT_NOW) {
          lastOutage = failure;
        }
        throw failure;
      } finally {
        lock.unlock();
      }
    }

    int releaseValues(RelationDescriptor.Sequence sequence, Runnable cancellationCheck) {
      acquireLock(cancellationCheck);
      try {
        Long index = reservationIndex;
        reservationIndex = null;
        if (index == null || remainingCount == 0 || !sequence.options().equals(options)) {
          return 0;
        }
        // The values are dropped whatever the outcome of a release is, so a futile one is avoided.
        if (!readPosition(sequence, cancellationCheck)
            .equals(position.advance(sequence, remainingCount))) {
          return 1;
        }
        remainingCount = 0;
        var _ =
            awaitReply(
                metadata.execute(new MetadataCommand.ReleaseValues(sequence, index, position)),
                cancellationCheck);
        return 2;
      } finally {
        lock.unlock();
      }
    }

    private void acquireLock(Runnable cancellationCheck) {
      while (!lock.tryLock() && !Uninterruptibles.tryLockUninterruptibly(lock, POLL_PERIOD)) {
        cancellationCheck.run();
      }
    }

    private long takeValueUnderLock(
        RelationDescriptor.Sequence sequence,
        long reservedCount,
        Runnable lockCheck,
        Runnable cancellationCheck) {
      Long latestNonce =
          latestSchema.get().getMap(CatalogMap.SEQUENCE_RESETS).get(sequence.relationId());
      if (remainingCount == 0
          || !sequence.options().equals(options)
          || !Objects.equals(latestNonce, resetNonce)) {
        recentCount /= 1 + Math.max(0, System.nanoTime() - allocationNanos) / BLOCK_NANOS;
        long blockSize =
            Math.max(
                sequence.options().cacheSize(), recentCount < SINGLE_VALUE_COUNT ? 1 : recentCount);
        blockSize = Math.min(MAX_BLOCK_SIZE, blockSize);
        remainingCount = 0;
        long valueCount =
            reservedCount > 0
                ? reserveValues(
                    sequence,
                    Math.max(reservedCount, limitBlockSize(sequence, blockSize)),
                    cancellationCheck)
                : allocateValues(sequence, blockSize, cancellationCheck);
        lockCheck.run();
        options = sequence.options();
        resetNonce = latestNonce;
        remainingCount = valueCount;
        recentCount = Math.min(MAX_BLOCK_SIZE, recentCount + remainingCount);
        allocationNanos = System.nanoTime();
      }
      remainingCount--;
      position = position.advance(sequence, 1);
      return position.lastValue();
    }

    /** The metadata group applies this limit to a block, but not to a reservation. */
    private long limitBlockSize(RelationDescriptor.Sequence sequence, long blockSize) {
      return Math.min(blockSize, sequence.options().getMaxBlockSize(position.lastValue()));
    }

    /** Returns the number of values. */
    private long allocateValues(
        RelationDescriptor.Sequence sequence, long maxCount, Runnable cancellationCheck) {
      MetadataReply.AllocatedValues values = allocateBlock(sequence, maxCount, cancellationCheck);
      position =
          new SequencePosition(
              values.position().lastValue()
                  - (values.valueCount() - 1) * sequence.options().increment(),
              false);
      reservationIndex = null;
      return values.valueCount();
    }

    /** Returns the number of values. */
    private long reserveValues(
        RelationDescriptor.Sequence sequence, long maxCount, Runnable cancellationCheck) {
      MetadataReply.ReservedValues values =
          awaitReply(
              metadata.execute(
                  new MetadataCommand.ReserveValues(sequence, maxCount),
                  MetadataReply.ReservedValues.class,
                  MetadataClient.TIMEOUT),
              cancellationCheck);
      position = values.start();
      reservationIndex = values.index();
      return values.valueCount();
    }
  }
}
