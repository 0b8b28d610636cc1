package dev.convoy.parser.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a table, view or function. */
public record QualifiedName(@Nullable String schema, String name) {
  /** The alias of the session's schema for temporary tables. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
