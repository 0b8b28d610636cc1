package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.List;
import java.util.Optional;

/**
 * The query of a view or materialized view. Its text never changes, and has the names of the time
 * of its creation.
 *
 * @param searchedSchemas the schemas in which the text's unqualified names were searched
 * @param references what the text's names of user relations denote
 */
@Tag("ViewDescriptor")
public record ViewDescriptor(
    String schema,
    String name,
    List<String> columnNames,
    String querySql,
    List<String> searchedSchemas,
    List<RelationReference> references,
    boolean isSecurityBarrier) {
  /** For a text that is bound by name, such as that of a system view. */
  public ViewDescriptor(String schema, String name, List<String> columnNames, String querySql) {
    this(
        schema,
        name,
        columnNames,
        querySql,
        List.of(SchemaNames.PG_CATALOG, SchemaNames.PUBLIC),
        List.of(),
        false);
  }

  public Optional<RelationReference> findReference(String schemaName, String relationName) {
    return references.stream()
        .filter(
            reference ->
                reference.schema().equals(schemaName) && reference.name().equals(relationName))
        .findFirst();
  }

  public ViewDescriptor withNames(String newSchema, String newName, List<String> newColumnNames) {
    return new ViewDescriptor(
        newSchema,
        newName,
        newColumnNames,
        querySql,
        searchedSchemas,
        references,
        isSecurityBarrier);
  }

  public ViewDescriptor withReferences(List<RelationReference> newReferences) {
    return new ViewDescriptor(
        schema, name, columnNames, querySql, searchedSchemas, newReferences, isSecurityBarrier);
  }
}
