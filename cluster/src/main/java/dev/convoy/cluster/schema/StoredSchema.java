package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.Map;

/** A schema as the snapshots of the metadata group store it. */
public sealed interface StoredSchema {
  CatalogContents toSchema();

  /** The format of version 0.1.0, which has no indexes. The record's name is part of the format. */
  record Schema(
      Map<CatalogContents.Name, TableDescriptor> tables,
      Map<CatalogContents.Name, ViewDescriptor> views,
      Map<String, String> properties)
      implements StoredSchema {
    @Override
    public CatalogContents toSchema() {
      return new CatalogContents(tables, views, properties, Map.of());
    }
  }

  /** The current format. */
  record IndexedSchema(IndexedSchema.Schema schema) implements StoredSchema {
    record Schema(
        Map<CatalogContents.Name, TableDescriptor> tables,
        Map<CatalogContents.Name, ViewDescriptor> views,
        Map<String, String> properties,
        Map<Long, IndexState> indexes) {}

    public IndexedSchema(CatalogContents contents) {
      this(
          new IndexedSchema.Schema(
              contents.tables(), contents.views(), contents.properties(), contents.indexes()));
    }

    @Override
    public CatalogContents toSchema() {
      return new CatalogContents(schema.tables, schema.views, schema.properties, schema.indexes);
    }
  }
}
