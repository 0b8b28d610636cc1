package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code WHEN [NOT] MATCHED [AND condition] THEN action}. */
public record MergeClause(boolean isMatched, @Nullable Term condition, Action action) {
  /** What happens to a row for which the clause is the first to apply. */
  public sealed interface Action {}

  /** UPDATE. */
  public record Update(List<Statement.SetClause> assignments) implements Action {}

  /** INSERT. {@code values} is empty for DEFAULT VALUES. */
  public record Insert(Overriding overriding, List<String> columnNames, List<Term> values)
      implements Action {}

  /** DELETE. */
  public record Delete() implements Action {}

  /** DO NOTHING. */
  public record DoNothing() implements Action {}
}
