package dev.convoy.cluster.metadata;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.TableRewrite;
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
final class RewriteArchive {
  private static final int MAX_REWRITE_COUNT = 1024;
  private static final long MAX_ENCODED_BYTES = 4 << 20;

  /** In commit order, by the current id of the table. The lists are immutable. */
  private final NavigableMap<Long, List<TableRewrite>> rewrites = new TreeMap<>();

  void addCommit(CommitRequest request, long version, List<Long> droppedTableIds) {
    if (droppedTableIds.isEmpty()) {
      return;
    }
    List<Integer> shardIds =
        request.participants().stream().map(CommitRequest.Participant::shardId).toList();

    boolean hasRewrite = false;
    for (SchemaChange change : request.schemaChanges()) {
      if (change instanceof SchemaChange.ReplaceStorage rewrite && !rewrite.isTruncation()) {
        addRewrite(
            new TableRewrite(
                version,
                eraseDefaults(rewrite.previous()),
                eraseDefaults(rewrite.table()),
                shardIds,
                rewrite.droppedOrdinals()));
        hasRewrite = true;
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
        table.history(),
        table.primaryKeyName());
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
  List<SchemaChange> planRepairs(CatalogContents schema, List<Integer> lostShardIds) {
    List<SchemaChange> changes = new ArrayList<>();
    // A shard that a rewrite did not write has old rows if it also lost their deletion.
    rewrites.forEach(
        (tableId, sequence) ->
            changes.add(
                LostRewrites.findForTable(schema, tableId)
                    .orElseGet(() -> new LostRewrites(sequence, List.of()))
                    .planAddition(lostShardIds)));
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
