package dev.convoy.cluster.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What accepted losses have left for the operator to do. */
public record LossReport(List<Item> items) {
  public enum Kind {
    PENDING,
    DAMAGED,
    RECOVERED,
    UNRECOVERED
  }

  /** A component is null where it does not apply to {@code kind}. */
  public record Item(
      Kind kind,
      @Nullable String tableName,
      @Nullable String sourceName,
      @Nullable List<Integer> shardIds,
      @Nullable Long rowCount,
      String detail) {
    String formatLine() {
      return switch (kind) {
        case PENDING -> "The shards %s are pending: %s.".formatted(shardIds, detail);
        case DAMAGED -> "Table \"%s\" is damaged: %s.".formatted(tableName, detail);
        case UNRECOVERED ->
            "Some rows of \"%s\" on the shards %s are in no table: %s."
                .formatted(sourceName, shardIds, detail);
        case RECOVERED ->
            "Table \"%s\" keeps %d rows of \"%s\" from the shards %s: %s."
                .formatted(tableName, rowCount, sourceName, shardIds, detail);
      };
    }
  }

  public static LossReport readFrom(CatalogContents contents) {
    List<Item> items = new ArrayList<>();
    List<Integer> pendingIds = List.copyOf(contents.getMap(CatalogMap.PENDING_LOSSES).keySet());
    if (!pendingIds.isEmpty()) {
      String detail =
          PendingLoss.isInspectionPending(contents)
              ? "their tables are being compared with the catalog"
              : "their preserved rows are being copied, which needs all shards and free disk space";
      items.add(new Item(Kind.PENDING, null, null, pendingIds, null, detail));
    }
    contents
        .getMap(CatalogMap.DAMAGED_TABLES)
        .forEach(
            (tableId, damage) -> {
              String name = contents.findTable(tableId).orElseThrow().name();
              items.add(new Item(Kind.DAMAGED, name, null, null, null, damage.describeDamage()));
            });
    contents
        .getMap(CatalogMap.RECOVERED_TABLES)
        .forEach(
            (relationId, rows) -> {
              String name = contents.findRelation(relationId).orElseThrow().name();
              if (rows.rowCount() > 0) {
                items.add(
                    new Item(
                        Kind.RECOVERED,
                        name,
                        rows.sourceName(),
                        rows.shardIds(),
                        rows.rowCount(),
                        rows.reason().description));
              }
              if (rows.corruptShardIds() != null) {
                items.add(
                    new Item(
                        Kind.UNRECOVERED,
                        name,
                        rows.sourceName(),
                        rows.corruptShardIds(),
                        null,
                        "a file is corrupt or missing; keep the node's replicas/shard-*.recovered"));
              }
            });
    return new LossReport(items);
  }

  public boolean isPending() {
    return items.stream().anyMatch(item -> item.kind() == Kind.PENDING);
  }

  public String formatText() {
    return items.isEmpty()
        ? "No table is damaged, and every surviving row is in its table."
        : items.stream()
            .map(Item::formatLine)
            .collect(
                Collectors.joining(
                    "\n", "", "\nSELECT * FROM convoy.data_loss shows the current state."));
  }
}
