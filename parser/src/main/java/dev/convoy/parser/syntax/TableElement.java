package dev.convoy.parser.syntax;

/** What defines columns in CREATE TABLE. */
public sealed interface TableElement permits ColumnDefinition, TableElement.Like {
  /** {@code LIKE source}, with the options that can have an effect. */
  record Like(
      QualifiedName source,
      boolean includesDefaults,
      boolean includesConstraints,
      boolean includesIdentity,
      boolean includesIndexes,
      boolean includesComments)
      implements TableElement {}
}
