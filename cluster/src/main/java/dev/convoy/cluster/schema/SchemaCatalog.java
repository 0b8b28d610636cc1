package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A schema and its statistics, by table id, as the optimizer's catalog. */
public record SchemaCatalog(Schema schema, Map<Long, Supplier<TableStatistics>> statistics)
    implements Catalog {
  @Override
  public Optional<TableDescriptor> findTable(String schemaName, String name) {
    return Optional.ofNullable(schema.tables().get(new Schema.Name(schemaName, name)));
  }

  @Override
  public Optional<ViewDescriptor> findView(String schemaName, String name) {
    return Optional.ofNullable(schema.views().get(new Schema.Name(schemaName, name)));
  }

  @Override
  public List<TableDescriptor> getTables() {
    return List.copyOf(schema.tables().values());
  }

  @Override
  public List<ViewDescriptor> getViews() {
    return List.copyOf(schema.views().values());
  }

  @Override
  public TableStatistics getStatistics(long tableId) {
    return statistics.getOrDefault(tableId, () -> TableStatistics.UNKNOWN).get();
  }
}
