package dev.convoy.server.statement;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.types.Tag;

/** The values of {@code convoy.false_node_count} and {@code convoy.false_distinct_count}. */
@Tag("FalseStatistics")
record FalseStatistics(int nodeCount, long distinctCount) {
  static final FalseStatistics NONE = new FalseStatistics(0, 0);
  private static final long ROW_FACTOR_PER_NODE = 32;

  Catalog applyTo(Catalog catalog) {
    Catalog scaled =
        nodeCount == 0 ? catalog : new ScaledCatalog(catalog, ROW_FACTOR_PER_NODE * nodeCount);
    return distinctCount == 0 ? scaled : new FalsifiedCatalog(scaled, distinctCount);
  }
}
