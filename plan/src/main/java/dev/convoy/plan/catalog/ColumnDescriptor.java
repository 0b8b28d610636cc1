package dev.convoy.plan.catalog;

import dev.convoy.types.EnumType;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import org.jspecify.annotations.Nullable;

/**
 * A table column. {@code defaultSql} is the text of its DEFAULT expression.
 *
 * @param domainId the domain of the column, or of its elements. {@code type} has the base type.
 */
@Tag("ColumnDescriptor")
public record ColumnDescriptor(
    String name,
    SqlType type,
    boolean isNullable,
    @Nullable String defaultSql,
    @Appended @Nullable Long domainId) {
  public ColumnDescriptor(
      String name, SqlType type, boolean isNullable, @Nullable String defaultSql) {
    this(name, type, isNullable, defaultSql, null);
  }

  public ColumnDescriptor withName(String newName) {
    return new ColumnDescriptor(newName, type, isNullable, defaultSql, domainId);
  }

  public ColumnDescriptor withType(SqlType newType) {
    return new ColumnDescriptor(name, newType, isNullable, defaultSql, domainId);
  }

  public ColumnDescriptor withNullable(boolean allowsNull) {
    return new ColumnDescriptor(name, type, allowsNull, defaultSql, domainId);
  }

  /** Returns the id of the domain or enum with which the column was declared, or null. */
  public @Nullable Long findUserTypeId() {
    EnumType enumType = type.getScalarType().enumType();
    return domainId != null || enumType == null ? domainId : Long.valueOf(enumType.typeId());
  }

  public ColumnDescriptor withDefault(@Nullable String sql) {
    return new ColumnDescriptor(name, type, isNullable, sql, domainId);
  }
}
