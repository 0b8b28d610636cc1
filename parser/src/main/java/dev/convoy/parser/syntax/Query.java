package dev.convoy.parser.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query with the clauses that apply to its whole body. */
public record Query(
    List<CommonTable> with,
    Body body,
    List<SortItem> orderBy,
    @Nullable Term limit,
    @Nullable Term offset,
    boolean withTies) {
  /** Returns a SELECT that has only a select list. */
  public static Query createSelect(List<SelectItem> items) {
    return new Query(
        new Select(
            false,
            List.of(),
            List.copyOf(items),
            List.of(),
            null,
            List.of(),
            false,
            null,
            Map.of()));
  }

  public Query(Body body) {
    this(List.of(), body, List.of(), null, null, false);
  }

  /**
   * One entry of WITH. {@code isMaterialized} is null unless [NOT] MATERIALIZED is written. {@code
   * isRecursive} holds for all entries of WITH RECURSIVE.
   */
  public record CommonTable(
      String name,
      List<String> columnNames,
      Query query,
      @Nullable Boolean isMaterialized,
      boolean isRecursive) {}

  /** What a query orders and limits. */
  public sealed interface Body {}

  /** SELECT. {@code distinctOn} is empty for a plain DISTINCT. */
  public record Select(
      boolean isDistinct,
      List<Term> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Term where,
      List<GroupingItem> groupBy,
      boolean isGroupByDistinct,
      @Nullable Term having,
      Map<String, WindowDefinition> windows)
      implements Body {}

  /** VALUES. */
  public record ValueRows(List<List<Term>> rows) implements Body {}

  /** UNION, INTERSECT or EXCEPT, applied from left to right over two or more operands. */
  public record SetOperation(SetOperator operator, boolean isAll, List<Query> operands)
      implements Body {}

  /** The operator of a SetOperation. */
  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }
}
