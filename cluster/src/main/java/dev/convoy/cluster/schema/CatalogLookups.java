package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.RelationDescriptor;
import java.util.List;

/** The secondary indexes of the catalog. Each node derives them from the entries. */
record CatalogLookups(
    SecondaryIndex<CatalogContents.Name, RelationDescriptor> relationsByName,
    SecondaryIndex<Long, RelationDescriptor> relationsByTableId,
    SecondaryIndex<Long, RelationDescriptor> viewsByDependency,
    SecondaryIndex<String, IndexState> indexesByName,
    SecondaryIndex<Long, IndexState> indexesByTableId) {
  static final CatalogLookups EMPTY =
      new CatalogLookups(
          new SecondaryIndex<>(relation -> List.of(CatalogContents.Name.of(relation))),
          new SecondaryIndex<>(
              relation ->
                  relation instanceof RelationDescriptor.Table table
                      ? List.of(table.descriptor().tableId())
                      : List.of()),
          new SecondaryIndex<>(RelationDescriptor::listDependencyIds),
          new SecondaryIndex<>(index -> List.of(index.descriptor().storage().name())),
          new SecondaryIndex<>(index -> List.of(index.descriptor().tableId())));

  /** {@code contents} is the catalog of these lookups, before {@code entry} is put into it. */
  CatalogLookups applyEntry(CatalogEntry entry, CatalogContents contents) {
    if (entry instanceof CatalogEntry.Relation(Long id, RelationDescriptor relation)) {
      RelationDescriptor previous = contents.getMap(CatalogMap.RELATIONS).get(id);
      return new CatalogLookups(
          relationsByName.replaceValue(id, previous, relation),
          relationsByTableId.replaceValue(id, previous, relation),
          viewsByDependency.replaceValue(id, previous, relation),
          indexesByName,
          indexesByTableId);
    }
    if (entry instanceof CatalogEntry.Index(Long id, IndexState index)) {
      IndexState previous = contents.getMap(CatalogMap.INDEXES).get(id);
      return new CatalogLookups(
          relationsByName,
          relationsByTableId,
          viewsByDependency,
          indexesByName.replaceValue(id, previous, index),
          indexesByTableId.replaceValue(id, previous, index));
    }
    return this;
  }
}
