package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of OVER (...) or WINDOW name AS (...). {@code baseName} names the window that it
 * extends.
 */
public record WindowDefinition(
    @Nullable String baseName,
    List<Term> partitionBy,
    List<SortItem> orderBy,
    @Nullable Frame frame) {
  /**
   * A frame clause. Units, kinds and exclusions are upper-case key words joined by underscores,
   * such as CURRENT_ROW.
   */
  public record Frame(String unit, FrameBound start, FrameBound end, String exclusion) {}

  /** One end of a frame. */
  public record FrameBound(String kind, @Nullable Term offset) {}
}
