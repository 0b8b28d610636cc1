package dev.convoy.types.function;

import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The internal function {@code hash_bucket(x, n, modulus)}: the shard that x would have among n
 * shards, modulo {@code modulus}.
 */
final class HashBucket {
  private HashBucket() {}

  static @Nullable Overload createOverload(List<SqlType> types) {
    if (types.size() != 3 || types.getFirst().kind() == TypeKind.UNKNOWN) {
      return null;
    }
    return new Overload(
            SqlType.BIGINT,
            List.of(types.getFirst(), SqlType.BIGINT, SqlType.BIGINT),
            call ->
                ShardFunction.getShardOfValue(
                        call.getType(0), call.getValue(0), (int) call.getLong(1))
                    % Math.max(1, call.getLong(2)))
        .withFastPath(
            constants ->
                constants.hasValue(1) && constants.hasValue(2)
                    ? (arguments, result) ->
                        computeBuckets(
                            arguments[0],
                            (int) constants.getLong(1),
                            Math.clamp(constants.getLong(2), 1, Integer.MAX_VALUE),
                            (LongVector) result)
                    : null);
  }

  private static boolean computeBuckets(
      Vector keys, int bucketCount, int modulus, LongVector result) {
    long[] values = result.getValues();
    VectorHasher.hashVector(keys, values);
    for (int row = 0; row < result.getRowCount(); row++) {
      values[row] = ShardFunction.getShard(values[row], bucketCount) % modulus;
    }
    return true;
  }
}
