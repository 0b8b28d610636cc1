package dev.convoy.cluster.index;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import java.util.Optional;

/** An unfinished build in one version of the catalog, so that the ordinals of its parts agree. */
public record RunningBuild(
    RelationDescriptor.Table table, IndexDescriptor index, IndexBuild progress) {
  /** Returns nothing if the index is ready or dropped. */
  public static Optional<RunningBuild> find(CatalogContents schema, long indexId) {
    IndexState state = schema.findIndex(indexId).orElse(null);
    if (state == null || state.build() == null) {
      return Optional.empty();
    }
    IndexDescriptor index = state.descriptor();
    return Optional.of(
        new RunningBuild(
            schema.findRelationOfTable(index.tableId()).orElseThrow(), index, state.build()));
  }
}
