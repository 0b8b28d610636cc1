package dev.convoy.correctness;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an expression may read.
 *
 * @param values the integer expressions of this query level
 * @param tableAliases the aliases of this level that expose every column of a base table
 */
record Scope(List<String> values, List<String> tableAliases, @Nullable Scope outer) {

  Scope merge(Scope other) {
    return new Scope(
        Stream.concat(values.stream(), other.values.stream()).toList(),
        Stream.concat(tableAliases.stream(), other.tableAliases.stream()).toList(),
        outer);
  }

  int getDepth() {
    return outer == null ? 0 : outer.getDepth() + 1;
  }

  /** Returns an enclosing level, mostly the nearest; this one at the top. */
  Scope drawOuter(Random random) {
    if (outer == null) {
      return this;
    }
    return random.nextInt(4) == 0 ? outer.drawOuter(random) : outer;
  }

  String drawValue(Random random) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns {@code column} of one of the base tables, or {@code fallback}. */
  String drawColumn(Random random, String column, String fallback) {
    return tableAliases.isEmpty()
        ? fallback
        : tableAliases.get(random.nextInt(tableAliases.size())) + "." + column;
  }
}
