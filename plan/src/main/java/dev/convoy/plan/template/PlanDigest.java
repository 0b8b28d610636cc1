package dev.convoy.plan.template;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/** The first half of the SHA-256 hash of a template's encoding. */
public record PlanDigest(long high, long low) {
  static PlanDigest compute(byte[] encoding) {
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(encoding).asBytes());
    return new PlanDigest(hash.getLong(), hash.getLong());
  }
}
