package dev.convoy.parser.syntax;

import java.util.List;

/** One GROUP BY item. */
public sealed interface GroupingItem {
  /** An expression, or a parenthesized list that may be empty. */
  record Keys(List<Term> terms) implements GroupingItem {}

  /** ROLLUP. */
  record Rollup(List<Keys> elements) implements GroupingItem {}

  /** CUBE. */
  record Cube(List<Keys> elements) implements GroupingItem {}

  /** GROUPING SETS. */
  record Sets(List<GroupingItem> elements) implements GroupingItem {}
}
