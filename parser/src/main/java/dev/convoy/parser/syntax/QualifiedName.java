package dev.convoy.parser.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a table, view or function. */
public record QualifiedName(@Nullable String schema, String name) {
  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
