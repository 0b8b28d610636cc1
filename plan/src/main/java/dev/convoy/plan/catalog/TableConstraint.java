package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;

/**
 * A rule for the rows of a table that shards need not know, and that is therefore not in the {@link
 * TableDescriptor}.
 */
@Tag("TableConstraint")
public sealed interface TableConstraint {
  /** Returns a random number that identifies the constraint across renames. */
  long constraintId();

  String name();

  TableConstraint withName(String newName);

  /**
   * No written row makes the condition FALSE.
   *
   * @param conditionSql has the current column names, without qualifiers
   * @param isValidated whether the rows that are older than the constraint have been checked
   */
  @Tag("Check")
  record Check(long constraintId, String name, String conditionSql, boolean isValidated)
      implements TableConstraint {
    @Override
    public Check withName(String newName) {
      return new Check(constraintId, newName, conditionSql, isValidated);
    }
  }
}
