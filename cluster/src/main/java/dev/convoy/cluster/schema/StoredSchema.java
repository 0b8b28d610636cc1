package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.Map;

/** A schema as the snapshots of the metadata group store it. */
public sealed interface StoredSchema {
  dev.convoy.cluster.schema.Schema toSchema();

  /** The format of version 0.1.0, which has no indexes. The record's name is part of the format. */
  record Schema(
      Map<dev.convoy.cluster.schema.Schema.Name, TableDescriptor> tables,
      Map<dev.convoy.cluster.schema.Schema.Name, ViewDescriptor> views,
      Map<String, String> properties)
      implements StoredSchema {
    @Override
    public dev.convoy.cluster.schema.Schema toSchema() {
      return new dev.convoy.cluster.schema.Schema(tables, views, properties, Map.of());
    }
  }

  /** The current format. */
  record IndexedSchema(dev.convoy.cluster.schema.Schema schema) implements StoredSchema {
    @Override
    public dev.convoy.cluster.schema.Schema toSchema() {
      return schema;
    }
  }
}
