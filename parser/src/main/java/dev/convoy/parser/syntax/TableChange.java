package dev.convoy.parser.syntax;

import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE. */
public sealed interface TableChange {
  /** ADD COLUMN. If the column is skipped, so is its PRIMARY KEY. */
  record AddColumn(ColumnDefinition column, boolean ifNotExists, PrimaryKey primaryKey)
      implements TableChange {}

  /** DROP COLUMN. */
  record DropColumn(String name, boolean ifExists, boolean isCascade) implements TableChange {}

  /** ADD PRIMARY KEY. */
  record AddPrimaryKey(PrimaryKey primaryKey) implements TableChange {}

  /** RENAME COLUMN. */
  record RenameColumn(String name, String newName) implements TableChange {}

  /** SET DEFAULT, or DROP DEFAULT if {@code defaultSql} is null. */
  record SetDefault(String columnName, @Nullable String defaultSql) implements TableChange {}

  /** SET NOT NULL or DROP NOT NULL. */
  record SetNullable(String columnName, boolean isNullable) implements TableChange {}
}
