package dev.convoy.server.subscription;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.convoy.cluster.schema.PublishedTable;
import java.util.Map;
import java.util.Optional;

/**
 * Checks the streamed values of regclass and similar types. The stream prints the name that an
 * object had in the writing transaction, which no read of the catalog may have seen.
 */
final class StreamedNames {
  private record Catalog(String tableName, String schemaColumnName) {}

  /** The types whose text depends only on one row of a catalog, and on its schema. */
  private static final Map<String, Catalog> CATALOGS_BY_TYPE =
      Map.of(
          "regclass", new Catalog("pg_class", "relnamespace"),
          "regtype", new Catalog("pg_type", "typnamespace"),
          "regnamespace", new Catalog("pg_namespace", "oid"),
          "regconfig", new Catalog("pg_ts_config", "cfgnamespace"),
          "regdictionary", new Catalog("pg_ts_dict", "dictnamespace"),
          "regcollation", new Catalog("pg_collation", "collnamespace"));

  private record Column(long relationId, String typeName) {}

  private final SourceConnection connection;
  private final String slotName;
  private final SetMultimap<Column, String> values = HashMultimap.create();

  StreamedNames(SourceConnection connection, String slotName) {
    this.connection = connection;
    this.slotName = slotName;
  }

  static boolean isPrintedBy(PublishedTable.Attribute attribute) {
    return attribute.typeVersions().stream()
        .anyMatch(version -> version.startsWith(SourceCatalog.NAMES_PREFIX));
  }

  void addValue(long relationId, String typeName, String value) {
    values.put(new Column(relationId, typeName), value);
  }

  /** Removes the added values, and returns a table that has one which may now print differently. */
  Optional<Long> findOutdatedTable() {
    Optional<Long> relationId =
        values.keySet().stream().filter(this::hasUnknownName).map(Column::relationId).findFirst();
    values.clear();
    return relationId;
  }

  /** A row that is older than the slot's catalog_xmin was current in each streamed transaction. */
  private boolean hasUnknownName(Column column) {
    String elementType = column.typeName().replace("[]", "");
    Catalog catalog = CATALOGS_BY_TYPE.get(elementType);
    return catalog == null
        || !connection
            .queryTexts(
                """
      SELECT name FROM unnest(?::text[]) value, unnest(%s) name WHERE name !~ '^([0-9]+|-)$'
      EXCEPT SELECT o.oid::%s::text FROM %s o JOIN pg_namespace n ON n.oid = o.%s, pg_replication_slots
      WHERE slot_name = ? AND nspname !~ ?
        AND age(o.xmin) NOT BETWEEN 0 AND age(catalog_xmin) AND age(n.xmin) NOT BETWEEN 0 AND age(catalog_xmin)
      """
                    .formatted(
                        elementType.equals(column.typeName()) ? "ARRAY[value]" : "value::text[]",
                        elementType,
                        catalog.tableName(),
                        catalog.schemaColumnName()),
                values.get(column).toArray(String[]::new),
                slotName,
                "^" + TemporaryNames.SCHEMA_PATTERN)
            .isEmpty();
  }
}
