package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE. */
public sealed interface TableChange {
  /** ADD COLUMN. If the column is skipped, so are its constraints. */
  record AddColumn(
      ColumnDefinition column, boolean ifNotExists, List<ConstraintDefinition> constraints)
      implements TableChange {}

  /** DROP COLUMN. */
  record DropColumn(String name, boolean ifExists, boolean isCascade) implements TableChange {}

  /** ADD CONSTRAINT. */
  record AddConstraint(ConstraintDefinition constraint) implements TableChange {}

  /** DROP CONSTRAINT. */
  record DropConstraint(String name, boolean ifExists, boolean isCascade) implements TableChange {}

  /** RENAME CONSTRAINT. */
  record RenameConstraint(String name, String newName) implements TableChange {}

  /** VALIDATE CONSTRAINT. */
  record ValidateConstraint(String name) implements TableChange {}

  /** ALTER COLUMN TYPE. {@code conversion} is the expression of USING. */
  record SetType(String columnName, TypeName type, @Nullable Term conversion)
      implements TableChange {}

  /** RENAME COLUMN. */
  record RenameColumn(String name, String newName) implements TableChange {}

  /** SET DEFAULT, or DROP DEFAULT if {@code defaultSql} is null. */
  record SetDefault(String columnName, @Nullable String defaultSql) implements TableChange {}

  /** SET NOT NULL or DROP NOT NULL. */
  record SetNullable(String columnName, boolean isNullable) implements TableChange {}

  /** ADD GENERATED AS IDENTITY. */
  record AddIdentity(String columnName, IdentityDefinition identity) implements TableChange {}

  /**
   * SET GENERATED, RESTART or SET of a sequence option. The kind NONE stands for the current one.
   */
  record SetIdentity(String columnName, IdentityDefinition identity) implements TableChange {}

  /** DROP IDENTITY. */
  record DropIdentity(String columnName, boolean ifExists) implements TableChange {}

  /**
   * A change of row security. The policy statements are parsed as ALTER TABLE with one such action.
   */
  sealed interface SecurityChange extends TableChange {}

  /** ENABLE or DISABLE ROW LEVEL SECURITY. */
  record EnableRowSecurity(boolean isEnabled) implements SecurityChange {}

  /** FORCE or NO FORCE ROW LEVEL SECURITY. */
  record ForceRowSecurity(boolean isForced) implements SecurityChange {}

  /** TO, USING and WITH CHECK. An absent clause is null. */
  record PolicyClauses(
      @Nullable List<String> roleNames, @Nullable String usingSql, @Nullable String checkSql) {}

  /** CREATE POLICY. {@code command} is the key word after FOR, in upper case. */
  record CreatePolicy(String name, boolean isPermissive, String command, PolicyClauses clauses)
      implements SecurityChange {}

  /** ALTER POLICY. */
  record AlterPolicy(String name, @Nullable String newName, PolicyClauses clauses)
      implements SecurityChange {}

  /** DROP POLICY. */
  record DropPolicy(String name, boolean ifExists) implements SecurityChange {}
}
