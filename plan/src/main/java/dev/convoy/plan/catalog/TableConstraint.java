package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /**
   * The row security of a table, which has at most one. No statement can name it. {@code policies}
   * are ordered by name.
   */
  @Tag("RowSecurity")
  record RowSecurity(boolean isEnabled, boolean isForced, List<RowPolicy> policies)
      implements TableConstraint {
    public static final RowSecurity NONE = new RowSecurity(false, false, List.of());

    public static RowSecurity of(List<TableConstraint> constraints) {
      for (TableConstraint constraint : constraints) {
        if (constraint instanceof RowSecurity security) {
          return security;
        }
      }
      return NONE;
    }

    public static RowSecurity of(RelationDescriptor relation) {
      return relation instanceof RelationDescriptor.Table table ? of(table.constraints()) : NONE;
    }

    /** Returns {@code constraints} with this as their row security. */
    public List<TableConstraint> replaceIn(List<TableConstraint> constraints) {
      return Stream.concat(
              equals(NONE) ? Stream.empty() : Stream.of(this),
              constraints.stream().filter(constraint -> !(constraint instanceof RowSecurity)))
          .toList();
    }

    public RowSecurity withPolicies(Stream<RowPolicy> newPolicies) {
      return new RowSecurity(
          isEnabled, isForced, newPolicies.sorted(Comparator.comparing(RowPolicy::name)).toList());
    }

    @Override
    public long constraintId() {
      return 0;
    }

    @Override
    public String name() {
      return "";
    }

    @Override
    public RowSecurity withName(String newName) {
      throw new UnsupportedOperationException("row security has no name");
    }
  }

  /**
   * A foreign key that is not enforced, and that the optimizer ignores. It counts as dropped once
   * the referenced key is gone.
   *
   * @param referencedId the relation id of the referenced table; null for the constraint's own
   *     table
   */
  @Tag("ForeignKey")
  record ForeignKey(
      long constraintId,
      String name,
      List<String> columnNames,
      @Nullable Long referencedId,
      List<Integer> referencedColumnIds)
      implements TableConstraint {
    @Override
    public ForeignKey withName(String newName) {
      return new ForeignKey(constraintId, newName, columnNames, referencedId, referencedColumnIds);
    }

    /**
     * Returns nothing if the referenced table has no primary or unique key on exactly those
     * columns.
     */
    public Optional<RelationDescriptor.Table> findReferencedTable(
        Catalog catalog, RelationDescriptor.Table ownTable) {
      return (referencedId == null
              ? Optional.of(ownTable)
              : catalog.findRelation(referencedId).map(RelationDescriptor.Table.class::cast))
          .filter(
              table ->
                  matchesKey(table, table.descriptor().primaryKey())
                      || catalog.listUniqueIndexes(table.descriptor().tableId()).stream()
                          .anyMatch(index -> matchesIndex(table, index)));
    }

    public boolean matchesIndex(RelationDescriptor.Table table, IndexDescriptor index) {
      return index.isUnique()
          && index.getWrittenPredicate() == null
          && matchesKey(table, index.getKeyOrdinals());
    }

    public boolean matchesKey(RelationDescriptor.Table table, List<Integer> keyOrdinals) {
      return keyOrdinals.stream()
          .map(table.columnIds()::get)
          .sorted()
          .toList()
          .equals(referencedColumnIds.stream().sorted().toList());
    }
  }
}
