package dev.convoy.plan.catalog;

import java.util.List;

/** A view. The catalog stores it in a {@link RelationDescriptor.View}. */
public record ViewDescriptor(
    String schema, String name, List<String> columnNames, String querySql) {}
