package dev.convoy.cluster.migration.catalog;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import java.util.Map;

/** The catalog in a snapshot of the metadata group below cluster version 4. */
@Tag("StoredSchema")
public sealed interface StoredSchema {
  /** Format 1, which has no indexes. */
  @Tag("Schema")
  record UnindexedSchema(
      Map<LegacySchema.Name, TableDescriptor> tables,
      Map<LegacySchema.Name, LegacyView> views,
      Map<String, String> properties)
      implements StoredSchema {}

  @Tag("IndexedSchema")
  record IndexedSchema(LegacySchema schema) implements StoredSchema {}
}
