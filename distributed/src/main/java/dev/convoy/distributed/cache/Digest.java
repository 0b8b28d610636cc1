package dev.convoy.distributed.cache;

import dev.convoy.types.Tag;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.VectorHasher;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A 128-bit hash. The digest of a bag is the sum of its elements' digests, so it does not depend on
 * their order, and removing an element is a subtraction.
 */
@Tag("Digest")
public record Digest(long high, long low) {
  static final Digest EMPTY = new Digest(0, 0);

  /** Returns the first half of the SHA-256 hash of {@code bytes}. */
  static Digest compute(ByteWriter bytes) {
    try {
      MessageDigest algorithm = MessageDigest.getInstance("SHA-256");
      algorithm.update(bytes.getBuffer(), 0, bytes.getSize());
      ByteBuffer hash = ByteBuffer.wrap(algorithm.digest());
      return new Digest(hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform implements SHA-256", e);
    }
  }

  static long mixHigh(long state, long value) {
    return VectorHasher.hashLong(state + value);
  }

  static long mixLow(long state, long value) {
    return VectorHasher.hashLong(state ^ Long.rotateLeft(value, Integer.SIZE - 1));
  }

  /** Returns the digest of the sequence that this digest stands for, followed by {@code value}. */
  Digest append(long value) {
    return new Digest(mixHigh(high, value), mixLow(low, value));
  }

  Digest add(Digest other) {
    return new Digest(high + other.high, low + other.low);
  }

  Digest subtract(Digest other) {
    return new Digest(high - other.high, low - other.low);
  }
}
