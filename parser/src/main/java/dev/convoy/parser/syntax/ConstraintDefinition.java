package dev.convoy.parser.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constraint of CREATE TABLE or ALTER TABLE, written with a column or by itself. */
public sealed interface ConstraintDefinition {
  /** Returns null without CONSTRAINT. */
  @Nullable String name();

  /** PRIMARY KEY. */
  record PrimaryKey(@Nullable String name, List<String> columnNames)
      implements ConstraintDefinition {}

  /** CHECK. {@code isValidated} is false with NOT VALID. */
  record Check(@Nullable String name, String conditionSql, boolean isValidated)
      implements ConstraintDefinition {}

  /** UNIQUE, or CREATE UNIQUE INDEX unless {@code isConstraint}. */
  record Unique(
      @Nullable String name,
      List<String> keyNames,
      List<String> includedNames,
      @Nullable String predicateSql,
      boolean isConstraint)
      implements ConstraintDefinition {}

  /** FOREIGN KEY with NOT ENFORCED. Empty {@code referencedNames} stand for the primary key. */
  record ForeignKey(
      @Nullable String name,
      List<String> columnNames,
      QualifiedName referencedTable,
      List<String> referencedNames)
      implements ConstraintDefinition {}
}
