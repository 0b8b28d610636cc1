package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written. Multi-word names are canonical, such as {@code float8} for DOUBLE PRECISION.
 */
public record TypeName(
    @Nullable String schema,
    String name,
    List<Integer> modifiers,
    boolean isArray,
    @Nullable String collation) {
  public TypeName(String name, List<Integer> modifiers, boolean isArray) {
    this(null, name, modifiers, isArray, null);
  }

  public TypeName(String name) {
    this(name, List.of(), false);
  }

  /** Adds the COLLATE clause of a column or domain. */
  public TypeName withCollation(@Nullable String newCollation) {
    return new TypeName(schema, name, modifiers, isArray, newCollation);
  }
}
