package dev.convoy.parser.syntax;

import dev.convoy.types.ObjectKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The name of an object in a schema, or of a schema. */
public record QualifiedName(@Nullable String schema, String name) {
  /** The alias of the session's schema for temporary tables. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** For a name that has been resolved. */
  public String getSchema() {
    return Objects.requireNonNull(schema);
  }

  @Override
  public String toString() {
    return schema == null || schema.equals(ObjectKind.NO_SCHEMA) ? name : schema + "." + name;
  }
}
