package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A PRIMARY KEY constraint. {@code name} is null without CONSTRAINT. */
public record PrimaryKey(@Nullable String name, List<String> columnNames) {
  public static final PrimaryKey NONE = new PrimaryKey(null, List.of());
}
