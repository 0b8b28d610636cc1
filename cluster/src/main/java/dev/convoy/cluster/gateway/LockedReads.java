package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.gateway.RowLockRequest.Target;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.shard.RowCodec;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Grant;
import dev.convoy.runtime.Limits;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Divides keyed reads among the shards, and collects their rows from the grants. */
final class LockedReads {
  private static final long MAX_BYTES = 24 << 20;

  /** The limit for a single key, whose read cannot be divided: that of a restored row. */
  private static final long MAX_ROW_BYTES = 256 << 20;

  /** All shards may send this much at once. The others are asked one at a time. */
  private static final long MAX_PARALLEL_BYTES = 256 << 10;

  /** The rows of more keys may be too large for the control connections. */
  private static final int MAX_SMALL_KEY_COUNT = 256;

  private final List<KeyedRead> reads;
  private final long maxBytes;
  private final RowLocks.TokenFactory tokens;
  private final Map<Integer, Target> targets = new TreeMap<>();

  /** The indexes in {@link #reads} of each target's reads, by group id. */
  private final Map<Integer, List<Integer>> readIndexes = new TreeMap<>();

  /** The groups that have been asked for all bytes that were left. */
  private final Set<Integer> enlargedGroupIds = new HashSet<>();

  /** With {@code isRowRequired}, the caller has no other way to read a large row. */
  LockedReads(
      List<KeyedRead> reads,
      MetadataSnapshot metadata,
      RowLocks.TokenFactory tokens,
      boolean isRowRequired) {
    maxBytes =
        isRowRequired && reads.size() == 1 && reads.getFirst().keys().getRowCount() == 1
            ? MAX_ROW_BYTES
            : MAX_BYTES;
    this.reads = reads;
    this.tokens = tokens;
    ShardMap shardMap = metadata.shardMap();
    Map<Integer, List<Batch>> keysByGroup = new TreeMap<>();
    for (int index = 0; index < reads.size(); index++) {
      // Shard 0 decides the conflicts of a replicated table.
      for (var entry : reads.get(index).partitionKeys(shardMap.shardCount(), 0).entrySet()) {
        int groupId = shardMap.getGroupId(entry.getKey());
        readIndexes.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(index);
        keysByGroup.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(entry.getValue());
      }
    }
    keysByGroup.forEach(
        (groupId, keys) ->
            targets.put(groupId, createTarget(metadata, groupId, keys, keysByGroup.size())));
  }

  private Target createTarget(
      MetadataSnapshot metadata, int groupId, List<Batch> keys, int groupCount) {
    List<RowLockProtocol.Read> encoded = new ArrayList<>();
    long[][] hashes = new long[keys.size()][];
    for (int i = 0; i < hashes.length; i++) {
      KeyedRead read = reads.get(requireNonNull(readIndexes.get(groupId)).get(i));
      hashes[i] = RowKeys.hashKeys(read.table(), keys.get(i));
      encoded.add(
          new RowLockProtocol.Read(
              read.table(), Ints.toArray(read.ordinals()), RowCodec.encodeBatch(keys.get(i))));
    }
    long[] lockKeys = RowKeys.sortDistinct(Longs.concat(hashes));
    boolean isLarge = lockKeys.length > MAX_SMALL_KEY_COUNT;
    return new Target(
        lockKeys,
        null,
        tokens.createToken(metadata, groupId),
        encoded,
        isLarge
            ? MAX_BYTES / groupCount
            : Limits.getLimit("locked row bytes", 1, MAX_PARALLEL_BYTES),
        isLarge);
  }

  Map<Integer, Target> getTargets() {
    return targets;
  }

  String getTableName() {
    return reads.isEmpty() ? "" : reads.getFirst().table().name();
  }

  /** Returns the ascending keys of all shards. */
  long[] listKeys() {
    return RowKeys.sortDistinct(
        Longs.concat(targets.values().stream().map(Target::keys).toArray(long[][]::new)));
  }

  /**
   * Returns true if {@code grants} are final. Otherwise asks the shards again that were behind
   * {@code snapshot}, or one whose rows were too large.
   */
  boolean requestMissingRows(
      RowLockRequest request, Map<Integer, Grant> grants, MetadataSnapshot snapshot) {
    boolean isFinal = true;
    long remainingBytes = maxBytes;
    Integer omittedGroupId = null;
    for (Map.Entry<Integer, Grant> entry : grants.entrySet()) {
      int groupId = entry.getKey();
      List<byte[]> rows = entry.getValue().rows();
      if (entry.getValue().position().isBefore(snapshot.getPosition(groupId))) {
        Target target = requireNonNull(targets.get(groupId));
        replaceTarget(request, groupId, target.withToken(tokens.createToken(snapshot, groupId)));
        isFinal = false;
      } else if (rows != null) {
        remainingBytes -= rows.stream().mapToLong(bytes -> bytes.length).sum();
      } else if (enlargedGroupIds.contains(groupId)) {
        return true;
      } else {
        omittedGroupId = groupId;
      }
    }
    if (isFinal && omittedGroupId != null) {
      Target target = requireNonNull(targets.get(omittedGroupId));
      enlargedGroupIds.add(omittedGroupId);
      replaceTarget(
          request,
          omittedGroupId,
          new Target(target.keys(), null, target.token(), target.reads(), remainingBytes, true));
      return false;
    }
    return isFinal;
  }

  private void replaceTarget(RowLockRequest request, int groupId, Target target) {
    targets.put(groupId, target);
    request.replaceTarget(groupId, target);
  }

  /** Throws 54000 if the rows are too large. */
  LockedRows collectRows(Map<Integer, Grant> grants) {
    List<List<Batch>> rowsByRead = new ArrayList<>();
    reads.forEach(_ -> rowsByRead.add(new ArrayList<>()));
    boolean hasChanged = false;
    for (Map.Entry<Integer, Grant> entry : grants.entrySet()) {
      List<byte[]> rows = entry.getValue().rows();
      if (rows == null) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the locked rows of \"%s\" exceed %d MiB".formatted(getTableName(), maxBytes >> 20));
      }
      hasChanged |= entry.getValue().hasChanged();
      for (int i = 0; i < rows.size(); i++) {
        int index = requireNonNull(readIndexes.get(entry.getKey())).get(i);
        KeyedRead read = reads.get(index);
        Batch batch = RowCodec.decodeBatch(rows.get(i), read.table(), read.ordinals());
        if (batch.getRowCount() > 0) {
          rowsByRead.get(index).add(batch);
        }
      }
    }
    return new LockedRows(rowsByRead, hasChanged);
  }
}
