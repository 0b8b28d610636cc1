package dev.convoy.plan.catalog;

import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row policy. Its conditions have the current names. Without {@code dependencies}, they have no
 * qualifiers and follow renames.
 *
 * @param usingSql the condition for existing rows
 * @param checkSql the condition for new rows
 */
@Tag("RowPolicy")
public record RowPolicy(
    String name,
    boolean isPermissive,
    Command command,
    List<String> roleNames,
    @Nullable String usingSql,
    @Nullable String checkSql,
    List<Dependency> dependencies) {
  /**
   * What a condition with a subquery requires of a relation that it names, or of its own table.
   *
   * @param names every name in the condition that may denote a column
   * @param columnIds the column of each name, or 0
   * @param columnTypes their types, if the relation is a table
   */
  @Tag("PolicyDependency")
  public record Dependency(
      long relationId,
      String schema,
      String name,
      List<String> names,
      List<Integer> columnIds,
      List<SqlType> columnTypes) {
    public static Dependency of(RelationDescriptor relation, List<String> names) {
      List<Integer> ordinals = names.stream().map(relation.columnNames()::indexOf).toList();
      return new Dependency(
          relation.relationId(),
          relation.schema(),
          relation.name(),
          names,
          ordinals.stream()
              .map(ordinal -> ordinal < 0 ? 0 : relation.columnIds().get(ordinal))
              .toList(),
          relation instanceof RelationDescriptor.Table table
              ? ordinals.stream()
                  .filter(ordinal -> ordinal >= 0)
                  .map(table.descriptor().getColumnTypes()::get)
                  .toList()
              : List.of());
    }

    public boolean isSatisfiedBy(RelationDescriptor relation) {
      return equals(of(relation, names));
    }
  }

  public boolean dependsOn(long relationId) {
    return dependencies.stream().anyMatch(dependency -> dependency.relationId() == relationId);
  }

  /** The kind of access to which a policy applies. */
  @Tag("PolicyCommand")
  public enum Command {
    ALL,
    SELECT,
    INSERT,
    UPDATE,
    DELETE
  }

  /** Returns null if the policy says nothing about the new or existing rows of {@code access}. */
  public @Nullable String findCondition(Command access, boolean isNewRow) {
    if (command != Command.ALL && command != access) {
      return null;
    }
    return isNewRow && checkSql != null ? checkSql : usingSql;
  }

  public RowPolicy withRoleNames(List<String> newRoleNames) {
    return new RowPolicy(
        name, isPermissive, command, newRoleNames, usingSql, checkSql, dependencies);
  }
}
