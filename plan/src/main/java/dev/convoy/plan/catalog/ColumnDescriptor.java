package dev.convoy.plan.catalog;

import org.jspecify.annotations.Nullable;
import dev.convoy.types.SqlType;

/** A table column. {@code defaultSql} is the text of its DEFAULT expression. */
public record ColumnDescriptor(String name, SqlType type, boolean isNullable, @Nullable String defaultSql) {}
