package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.LossReport;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What an accepted loss has left.
 *
 * @param keysBySourceName the sorted first column of the recovered tables
 */
record LossResult(
    List<String> damagedNames,
    List<String> unrecoveredNames,
    Map<String, List<Long>> keysBySourceName,
    List<TableDescriptor> recoveredTables) {
  static LossResult awaitRecovery(TestCluster cluster) {
    TestCluster.waitUntil(
        "no loss is pending",
        () -> {
          try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
            return !LossReport.readFrom(snapshot.getContents()).isPending();
          }
        });
    LossResult result =
        new LossResult(new ArrayList<>(), new ArrayList<>(), new HashMap<>(), new ArrayList<>());
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      for (LossReport.Item item : LossReport.readFrom(snapshot.getContents()).items()) {
        if (item.kind() == LossReport.Kind.DAMAGED) {
          result.damagedNames.add(item.tableName());
          continue;
        }
        if (item.kind() == LossReport.Kind.UNRECOVERED) {
          result.unrecoveredNames.add(item.sourceName());
          continue;
        }
        TableDescriptor table =
            snapshot.getCatalog().findTable("public", item.tableName()).orElseThrow();
        result.recoveredTables.add(table);
        Stream<Long> scanned =
            cluster.scanTable(snapshot, table, List.of(0)).stream()
                .map(row -> (Long) row.getFirst());
        List<Long> tableKeys =
            (table.distribution() == TableDistribution.REPLICATED ? scanned.distinct() : scanned)
                .toList();
        assertThat(item.rowCount()).isEqualTo(tableKeys.size());
        List<Long> keys =
            result.keysBySourceName.computeIfAbsent(item.sourceName(), _ -> new ArrayList<>());
        keys.addAll(tableKeys);
        Collections.sort(keys);
      }
    }
    return result;
  }
}
