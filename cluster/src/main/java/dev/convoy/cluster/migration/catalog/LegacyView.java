package dev.convoy.cluster.migration.catalog;

import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.Tag;
import java.util.List;

/**
 * {@code dependencies} names the relations that {@code querySql} reads; in format 1, also through
 * other views.
 */
@Tag("ViewDescriptor")
record LegacyView(
    String schema,
    String name,
    List<String> columnNames,
    String querySql,
    List<String> dependencies) {
  ViewDescriptor toDescriptor() {
    return new ViewDescriptor(schema, name, columnNames, querySql);
  }
}
