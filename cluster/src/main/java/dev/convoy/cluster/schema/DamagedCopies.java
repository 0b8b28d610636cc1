package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The shards whose copy of a replicated table may lack writes after an accepted loss. They are a
 * property of the catalog until the table is repaired.
 */
public record DamagedCopies(TableDescriptor table, List<Integer> shardIds) {
  public static DamagedCopies readFrom(CatalogContents schema, TableDescriptor table) {
    return new DamagedCopies(
        table,
        Stream.ofNullable(schema.properties().get(getPropertyKey(table)))
            .flatMap(value -> Stream.of(value.split(",")))
            .map(Integer::valueOf)
            .toList());
  }

  public static String getPropertyKey(TableDescriptor table) {
    return "damaged-copies/" + table.tableId();
  }

  public SchemaChange planAddition(Collection<Integer> addedShardIds) {
    return new SchemaChange.SetProperty(
        getPropertyKey(table),
        Stream.concat(shardIds.stream(), addedShardIds.stream())
            .distinct()
            .map(String::valueOf)
            .collect(Collectors.joining(",")));
  }
}
