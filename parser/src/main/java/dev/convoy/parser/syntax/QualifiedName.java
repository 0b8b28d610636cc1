package dev.convoy.parser.syntax;

import dev.convoy.types.ObjectKind;
import dev.convoy.types.format.ObjectKeys;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The name of an object in a schema, or of a schema. {@code parameterTypes} selects an overload of
 * a function.
 */
public record QualifiedName(
    @Nullable String schema, String name, @Nullable List<TypeName> parameterTypes) {
  /** The alias of the session's schema for temporary tables. */
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  public QualifiedName(@Nullable String schema, String name) {
    this(schema, name, null);
  }

  /** For a name that has been resolved. */
  public String getSchema() {
    return Objects.requireNonNull(schema);
  }

  @Override
  public String toString() {
    return schema == null || schema.equals(ObjectKind.NO_SCHEMA) ? name : schema + "." + name;
  }

  /** Parses the text of a regclass. */
  public static QualifiedName parse(String text) {
    List<String> parts = ObjectKeys.splitName(text).reversed();
    return new QualifiedName(parts.size() > 1 ? parts.get(1) : null, parts.getFirst());
  }
}
