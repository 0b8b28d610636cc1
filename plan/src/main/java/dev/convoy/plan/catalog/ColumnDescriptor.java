package dev.convoy.plan.catalog;

import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/** A table column. {@code defaultSql} is the text of its DEFAULT expression. */
@Tag("ColumnDescriptor")
public record ColumnDescriptor(
    String name, SqlType type, boolean isNullable, @Nullable String defaultSql) {
  public ColumnDescriptor withDefault(@Nullable String sql) {
    return new ColumnDescriptor(name, type, isNullable, sql);
  }
}
