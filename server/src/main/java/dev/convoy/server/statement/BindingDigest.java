package dev.convoy.server.statement;

import com.google.common.hash.Hashing;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Identifies the optimizer's input: a bound plan, and the shard count by which its scans are
 * pruned. A coordinator runs another node's plan only if its own binding has the same digest.
 */
record BindingDigest(String hash) {
  /** A plan with shared inputs has exponentially many paths. */
  private static final int MAX_RECORD_COUNT = 100_000;

  /** Returns nothing if {@code query} is too large. */
  static Optional<BindingDigest> compute(BoundQuery query, int shardCount) {
    ByteWriter bytes = new ByteWriter();
    AtomicInteger recordCount = new AtomicInteger();
    RecordCodec.writeSubstituting(
        query.plan(),
        record -> recordCount.incrementAndGet() <= MAX_RECORD_COUNT ? record : null,
        bytes);
    return recordCount.get() > MAX_RECORD_COUNT
        ? Optional.empty()
        : Optional.of(
            new BindingDigest(
                Hashing.sha256()
                    .newHasher()
                    .putInt(shardCount)
                    .putBytes(bytes.getBuffer(), 0, bytes.getSize())
                    .hash()
                    .toString()));
  }
}
