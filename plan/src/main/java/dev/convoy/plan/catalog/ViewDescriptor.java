package dev.convoy.plan.catalog;

import java.util.List;

/** A view. {@code dependencies} names the tables and views that {@code querySql} reads. */
public record ViewDescriptor(
    String schema,
    String name,
    List<String> columnNames,
    String querySql,
    List<String> dependencies) {}
