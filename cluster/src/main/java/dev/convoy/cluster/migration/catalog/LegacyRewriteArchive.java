package dev.convoy.cluster.migration.catalog;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest table rewrites. Even one that every replica has resolved may be missing from a
 * restored disk. Only an entry that accepts a loss depends on this class.
 */
final class LegacyRewriteArchive {
  private static final int MAX_REWRITE_COUNT = 1024;
  private static final long MAX_ENCODED_BYTES = 4 << 20;

  /** In commit order, by the current id of the table. The lists are immutable. */
  private final NavigableMap<Long, List<TableRewrite>> rewrites = new TreeMap<>();

  void addCommit(LegacyCommitRequest request, long version, List<Long> droppedTableIds) {
    // The replay of an earlier release's loss must not commit a repair that it did not commit then.
    if (droppedTableIds.isEmpty() || request.requiredTables() == null) {
      return;
    }
    List<Integer> shardIds =
        request.participants().stream().map(LegacyCommitRequest.Participant::shardId).toList();
    LegacyChange.DropTable sourceDrop = null;
    boolean hasRewrite = false;
    for (LegacyChange change : request.schemaChanges()) {
      if (change instanceof LegacyChange.DropTable drop) {
        sourceDrop = drop;
      } else if (sourceDrop != null && change instanceof LegacyChange.CreateTable(var target)) {
        List<Integer> ordinals = sourceDrop.droppedOrdinals();
        if (ordinals != null) {
          addRewrite(
              new TableRewrite(
                  version,
                  eraseDefaults(sourceDrop.table()),
                  eraseDefaults(target),
                  shardIds,
                  ordinals));
          hasRewrite = true;
        }
        sourceDrop = null;
      }
    }
    droppedTableIds.forEach(rewrites::remove);
    if (hasRewrite) {
      // This encodes the whole archive, so it must not run for each rewrite of the commit.
      evictExcess();
    }
  }

  /** The repair only asks whether a column has a default, whose text may be large. */
  private static TableDescriptor eraseDefaults(TableDescriptor table) {
    List<ColumnDescriptor> columns = new ArrayList<>();
    for (ColumnDescriptor column : table.columns()) {
      String defaultSql = column.defaultSql() == null ? null : "";
      columns.add(
          new ColumnDescriptor(column.name(), column.type(), column.isNullable(), defaultSql));
    }
    return new TableDescriptor(
        table.tableId(),
        table.schema(),
        table.name(),
        List.copyOf(columns),
        table.distribution(),
        table.shardKey(),
        table.primaryKey(),
        table.sortKey(),
        table.history());
  }

  /** Evicts the oldest rewrites that every replica has resolved, and then the newest tables. */
  private void evictExcess() {
    List<TableRewrite> all = rewrites.values().stream().flatMap(List::stream).toList();
    int rewriteCount = all.size();
    long byteCount = measureBytes(all);
    while (rewriteCount > MAX_REWRITE_COUNT || byteCount > MAX_ENCODED_BYTES) {
      List<TableRewrite> evicted =
          rewrites.values().stream()
              .filter(sequence -> sequence.getFirst().shardIds().isEmpty())
              .min(Comparator.comparingLong(sequence -> sequence.getFirst().version()))
              .map(sequence -> List.of(removeFirstRewrite(sequence)))
              .orElseGet(() -> rewrites.pollLastEntry().getValue());
      rewriteCount -= evicted.size();
      byteCount -= measureBytes(evicted);
    }
  }

  private TableRewrite removeFirstRewrite(List<TableRewrite> sequence) {
    long tableId = sequence.getLast().target().tableId();
    rewrites.put(tableId, List.copyOf(sequence.subList(1, sequence.size())));
    rewrites.remove(tableId, List.of());
    return sequence.getFirst();
  }

  private static long measureBytes(List<TableRewrite> measured) {
    return measured.stream().mapToLong(rewrite -> RecordCodec.encode(rewrite).length).sum();
  }

  private void addRewrite(TableRewrite rewrite) {
    List<TableRewrite> sequence =
        new ArrayList<>(rewrites.getOrDefault(rewrite.source().tableId(), List.of()));
    sequence.add(rewrite);
    rewrites.remove(rewrite.source().tableId());
    rewrites.put(rewrite.target().tableId(), List.copyOf(sequence));
  }

  /** Every replica of the shard has resolved {@code version}. */
  void releaseEntries(int shardId, long version) {
    rewrites.replaceAll(
        (_, sequence) ->
            sequence.stream()
                .map(
                    rewrite ->
                        rewrite.version() <= version ? rewrite.withoutShard(shardId) : rewrite)
                .toList());
  }

  /** Returns the changes that mark the tables of which {@code lostShardIds} may lack a rewrite. */
  List<LegacyChange> planRepairs(LegacySchema schema, List<Integer> lostShardIds) {
    List<LegacyChange> changes = new ArrayList<>();
    // A shard that a rewrite did not write has old rows if it also lost their deletion.
    rewrites.forEach(
        (tableId, sequence) ->
            changes.add(LegacyRepairs.planLostRewrites(schema, tableId, sequence, lostShardIds)));
    return changes;
  }

  Map<Long, List<TableRewrite>> captureImage() {
    return new TreeMap<>(rewrites);
  }

  /** A snapshot of an earlier release has no {@code image}. */
  void restoreImage(@Nullable Map<Long, List<TableRewrite>> image) {
    rewrites.clear();
    if (image != null) {
      rewrites.putAll(image);
    }
  }
}
