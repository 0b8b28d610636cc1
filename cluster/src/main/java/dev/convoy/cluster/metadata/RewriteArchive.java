package dev.convoy.cluster.metadata;

import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.TableRewrite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The table rewrites that some replica may lack. Only an entry that accepts a loss depends on this
 * class.
 */
final class RewriteArchive {
  private static final int MAX_REWRITE_COUNT = 1024;

  /** In commit order, by the current id of the table. The lists are immutable. */
  private final NavigableMap<Long, List<TableRewrite>> rewrites = new TreeMap<>();

  void addCommit(CommitRequest request, long version, List<Long> droppedTableIds) {
    // The replay of an earlier release's loss must not commit a repair that it did not commit then.
    if (droppedTableIds.isEmpty() || request.requiredTables() == null) {
      return;
    }
    List<Integer> shardIds =
        request.participants().stream().map(CommitRequest.Participant::shardId).toList();
    SchemaChange.DropTable sourceDrop = null;
    for (SchemaChange change : request.schemaChanges()) {
      if (change instanceof SchemaChange.DropTable drop) {
        sourceDrop = drop;
      } else if (sourceDrop != null && change instanceof SchemaChange.CreateTable(var target)) {
        List<Integer> ordinals = sourceDrop.droppedOrdinals();
        if (ordinals != null) {
          addRewrite(new TableRewrite(version, sourceDrop.table(), target, shardIds, ordinals));
        }
        sourceDrop = null;
      }
    }
    droppedTableIds.forEach(rewrites::remove);
    int rewriteCount = rewrites.values().stream().mapToInt(List::size).sum();
    while (rewriteCount > MAX_REWRITE_COUNT) {
      rewriteCount -= rewrites.pollLastEntry().getValue().size();
    }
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
                .dropWhile(rewrite -> rewrite.shardIds().isEmpty())
                .toList());
    rewrites.values().removeIf(List::isEmpty);
  }

  /** Returns the changes that mark the tables of which {@code lostShardIds} may lack a rewrite. */
  List<SchemaChange> planRepairs(Schema schema, List<Integer> lostShardIds) {
    List<SchemaChange> changes = new ArrayList<>();
    rewrites.forEach(
        (tableId, sequence) -> {
          if (sequence.stream()
              .anyMatch(rewrite -> !Collections.disjoint(rewrite.shardIds(), lostShardIds))) {
            changes.add(
                LostRewrites.findForTable(schema, tableId)
                    .orElseGet(() -> new LostRewrites(sequence, List.of()))
                    .planAddition(lostShardIds));
          }
        });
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
