package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The shards whose copy of a replicated table may lack writes after an accepted loss. They are in
 * the catalog until the table is repaired.
 */
public record DamagedCopies(TableDescriptor table, List<Integer> shardIds) {
  public static DamagedCopies readFrom(CatalogContents schema, TableDescriptor table) {
    return new DamagedCopies(
        table, schema.find(CatalogMap.DAMAGED_COPIES, table.tableId()).orElse(List.of()));
  }

  public SchemaChange planAddition(Collection<Integer> addedShardIds) {
    return new SchemaChange.Put(
        CatalogMap.DAMAGED_COPIES.createEntry(
            table.tableId(),
            Stream.concat(shardIds.stream(), addedShardIds.stream()).distinct().toList()));
  }
}
