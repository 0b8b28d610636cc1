package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.List;

/** A view. The catalog stores it in a {@link RelationDescriptor.View}. */
@Tag("ViewDescriptor")
public record ViewDescriptor(
    String schema, String name, List<String> columnNames, String querySql) {}
