package dev.convoy.cluster.schema;

import dev.convoy.storage.ShardCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The consecutive rewrites of one table that {@code lostShardIds} may lack after an accepted loss.
 * They are in the catalog until the table is repaired, and no other commit may change its rows
 * meanwhile.
 */
public record LostRewrites(List<TableRewrite> rewrites, List<Integer> lostShardIds) {

  public static boolean isRepairPending(CatalogContents schema, long tableId) {
    return findForTable(schema, tableId).isPresent();
  }

  public static Optional<LostRewrites> findForTable(CatalogContents schema, long tableId) {
    return schema.find(CatalogMap.LOST_REWRITES, tableId);
  }

  /** Returns the ids of the sources whose repairs {@code changes} complete. */
  public static List<Long> listReleasedSourceIds(
      CatalogContents schema, List<SchemaChange> changes) {
    List<Long> sourceIds = new ArrayList<>();
    for (SchemaChange change : changes) {
      if (change instanceof SchemaChange.Put(CatalogEntry.PendingRewrites entry)
          && entry.value() == null) {
        findForTable(schema, entry.key()).stream()
            .flatMap(lost -> lost.rewrites().stream())
            .forEach(rewrite -> sourceIds.add(rewrite.source().tableId()));
      }
    }
    return sourceIds;
  }

  public static List<LostRewrites> listAll(CatalogContents schema) {
    return List.copyOf(schema.getMap(CatalogMap.LOST_REWRITES).values());
  }

  /** Returns the id that the table has in the catalog. */
  public long getTableId() {
    return rewrites.getLast().target().tableId();
  }

  /** Returns the ids of the targets of {@code rewrite} and of the later rewrites. */
  public List<Long> listSuccessorIds(TableRewrite rewrite) {
    return rewrites.stream()
        .dropWhile(other -> other.source().tableId() != rewrite.source().tableId())
        .map(other -> other.target().tableId())
        .toList();
  }

  /** Returns the commands that replace the drops of the sources in a loss entry. */
  public List<ShardCommand.DropRewrittenTable> listSourceDrops() {
    return rewrites.stream()
        .map(
            rewrite ->
                new ShardCommand.DropRewrittenTable(
                    rewrite.source().tableId(), rewrite.version(), listSuccessorIds(rewrite)))
        .toList();
  }

  public SchemaChange planAddition(List<Integer> addedShardIds) {
    LostRewrites extended =
        new LostRewrites(
            rewrites,
            Stream.concat(lostShardIds.stream(), addedShardIds.stream()).distinct().toList());
    return new SchemaChange.Put(CatalogMap.LOST_REWRITES.createEntry(getTableId(), extended));
  }
}
