package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a FROM clause. */
public sealed interface FromItem {
  /** {@code AS name (columnNames)}. */
  record Alias(String name, List<String> columnNames) {}

  /** A table, view or common table expression. */
  record Table(QualifiedName name, @Nullable Alias alias) implements FromItem {}

  /**
   * {@code TABLESAMPLE}: each row of {@code table} with a probability of {@code percentage}
   * percent.
   */
  record Sample(Table table, Term percentage) implements FromItem {}

  /** A parenthesized query. */
  record Derived(Query query, boolean isLateral, @Nullable Alias alias) implements FromItem {}

  /**
   * A function call, which is always lateral. {@code columnTypes} is empty without a column
   * definition list.
   */
  record TableFunction(
      Term.FunctionCall call,
      boolean withOrdinality,
      @Nullable Alias alias,
      List<TypeName> columnTypes)
      implements FromItem {}

  /** A join. A cross join is an inner join with no condition and no USING columns. */
  record Joined(
      JoinType type,
      FromItem left,
      FromItem right,
      @Nullable Term condition,
      List<String> usingColumns,
      @Nullable String usingAlias,
      boolean isNatural,
      @Nullable Alias alias)
      implements FromItem {}

  /** The inputs that a join preserves. */
  enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }
}
