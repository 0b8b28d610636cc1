package dev.convoy.parser.syntax;

import java.util.List;

/**
 * A type as written. Multi-word names are canonical, such as {@code float8} for DOUBLE PRECISION.
 */
public record TypeName(String name, List<Integer> modifiers, boolean isArray) {
  public TypeName(String name) {
    this(name, List.of(), false);
  }
}
