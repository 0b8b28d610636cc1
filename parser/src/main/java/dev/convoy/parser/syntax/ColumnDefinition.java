package dev.convoy.parser.syntax;

import org.jspecify.annotations.Nullable;

/**
 * A column of CREATE TABLE or ADD COLUMN. {@code defaultSql} is the text of its DEFAULT expression.
 */
public record ColumnDefinition(
    String name,
    TypeName type,
    boolean isNotNull,
    @Nullable String defaultSql,
    IdentityDefinition identity)
    implements TableElement {}
