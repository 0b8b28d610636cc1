package dev.convoy.cluster.loss;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.index.RemoteScan;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.cluster.shard.GroupReadToken;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Reads {@code table} from single shards, whether or not the catalog has it. */
public record ShardScanner(Gateway gateway, Snapshot snapshot, TableDescriptor table)
    implements ShardSource {
  @Override
  public void readColumns(int groupId, int[] ordinals, Consumer<Batch> consumer) {
    startScan(groupId, Constant.TRUE, ordinals).readRows(consumer);
  }

  List<Integer> listShardIds() {
    return snapshot.getShardMap().listGroupIds();
  }

  /** Counts a replicated table on its first shard. */
  public long countTableRows() {
    List<Integer> shardIds = listShardIds();
    return (table.distribution() == TableDistribution.REPLICATED
            ? shardIds.subList(0, 1)
            : shardIds)
        .stream()
            .mapToLong(
                id -> countRows(startScan(id, Constant.TRUE, TableDescriptor.ROW_ID_ORDINAL)))
            .sum();
  }

  /** Returns the id of the shard with the most rows. */
  int findLargestShard() {
    Map<Integer, Long> rowCounts =
        Maps.toMap(
            listShardIds(),
            id -> countRows(startScan(id, Constant.TRUE, TableDescriptor.ROW_ID_ORDINAL)));
    return Collections.max(rowCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  boolean hasNull(Collection<Integer> groupIds, int ordinal) {
    Expression filter = new IsNull(RemoteScan.createColumn(table, ordinal));
    return groupIds.stream().anyMatch(id -> countRows(startScan(id, filter, ordinal)) > 0);
  }

  private RemoteScanService.Reader startScan(int groupId, Expression filter, int... ordinals) {
    ReadToken token =
        RecordCodec.decode(
                snapshot.getReadToken(snapshot.getShardMap().getShardIndex(groupId)),
                GroupReadToken.class)
            .token();
    return gateway
        .getScans()
        .startScan(new RemoteScan(groupId, token, table, Ints.asList(ordinals), filter, null));
  }

  private static long countRows(RemoteScanService.Reader reader) {
    LongAdder rowCount = new LongAdder();
    reader.readRows(rows -> rowCount.add(rows.getRowCount()));
    return rowCount.sum();
  }
}
