package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The constraints of a table, other than its keys, while a statement changes them. Each parameter
 * {@code table} is the draft of that table.
 */
final class ConstraintDraft {
  private final BindingContext context;
  private final UniqueIndexDraft indexes;
  private final List<TableConstraint> constraints;

  /** The constraints against which the existing rows must be checked. */
  private final Set<Long> uncheckedIds = new HashSet<>();

  ConstraintDraft(
      BindingContext context, List<TableConstraint> constraints, UniqueIndexDraft indexes) {
    this.indexes = indexes;
    this.context = context;
    this.constraints = new ArrayList<>(constraints);
  }

  /** Returns them by name, which is the order in which PostgreSQL tests checks. */
  List<TableConstraint> getConstraints() {
    return constraints.stream().sorted(Comparator.comparing(TableConstraint::name)).toList();
  }

  List<TableConstraint.Check> listPendingChecks() {
    return listChecks().stream()
        .filter(check -> uncheckedIds.contains(check.constraintId()))
        .toList();
  }

  List<TableConstraint.Check> listChecks() {
    return getConstraints().stream()
        .filter(TableConstraint.Check.class::isInstance)
        .map(TableConstraint.Check.class::cast)
        .toList();
  }

  Optional<TableConstraint> findConstraint(String name) {
    return constraints.stream().filter(constraint -> constraint.name().equals(name)).findFirst();
  }

  TableConstraint getConstraint(TableDescriptor table, String name) {
    return findConstraint(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    describeConstraint(table, name) + " does not exist"));
  }

  void requireUnusedName(TableDescriptor table, @Nullable String name) {
    if (name != null && isNameInUse(table, name)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, describeConstraint(table, name) + " already exists");
    }
  }

  /** The name of another key is reported as that of a relation. */
  void rejectCheckName(TableDescriptor table, @Nullable String keyName) {
    if (keyName != null && findConstraint(keyName).isPresent()) {
      requireUnusedName(table, keyName);
    }
  }

  private boolean isNameInUse(TableDescriptor table, String name) {
    return isKeyName(table, name) || findConstraint(name).isPresent();
  }

  private boolean isKeyName(TableDescriptor table, String name) {
    return table.hasPrimaryKey(name) || indexes.findConstraint(name).isPresent();
  }

  private static String describeConstraint(TableDescriptor table, String name) {
    return "constraint \"%s\" of relation \"%s\"".formatted(name, table.name());
  }

  void addCheck(TableDescriptor table, ConstraintDefinition.Check check) {
    String sql =
        new RowExpressions(context, table)
            .normalizeCondition(
                check.conditionSql(),
                "check constraint",
                expressions ->
                    expressions.bindCheck(SqlParser.parseExpression(check.conditionSql())));
    Set<String> columnNames = SqlParser.listColumnNames(sql);
    String name =
        Objects.requireNonNullElseGet(
            check.name(),
            () ->
                IndexBinder.generateName(
                    table.name(),
                    columnNames.size() == 1 ? List.copyOf(columnNames) : List.of(),
                    "_check",
                    candidate -> isNameInUse(table, candidate)));
    requireUnusedName(table, name);
    long constraintId = ThreadLocalRandom.current().nextLong();
    constraints.add(new TableConstraint.Check(constraintId, name, sql, check.isValidated()));
    if (check.isValidated()) {
      uncheckedIds.add(constraintId);
    }
  }

  void addForeignKey(RelationDescriptor.Table table, ConstraintDefinition.ForeignKey key) {
    String name =
        Objects.requireNonNullElseGet(
            key.name(),
            () ->
                IndexBinder.generateName(
                    table.name(),
                    key.columnNames(),
                    "_fkey",
                    candidate -> isNameInUse(table.descriptor(), candidate)));
    requireUnusedName(table.descriptor(), name);
    constraints.add(
        new ForeignKeyBinder(context).bindKey(table, indexes.getChanges().created(), name, key));
  }

  void dropConstraint(TableConstraint constraint) {
    constraints.remove(constraint);
  }

  void renameConstraint(TableDescriptor table, String name, String newName) {
    TableConstraint constraint = getConstraint(table, name);
    requireUnusedName(table, newName);
    replaceConstraint(constraint.withName(newName));
  }

  void validateConstraint(TableDescriptor table, String name) {
    if (isKeyName(table, name)
        || !(getConstraint(table, name) instanceof TableConstraint.Check check)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          describeConstraint(table, name) + " is not a check constraint");
    }
    if (!check.isValidated()) {
      uncheckedIds.add(check.constraintId());
      replaceConstraint(
          new TableConstraint.Check(check.constraintId(), name, check.conditionSql(), true));
    }
  }

  void dropColumn(String columnName) {
    constraints.removeAll(listChecksOf(columnName));
    constraints.removeIf(
        constraint ->
            constraint instanceof TableConstraint.ForeignKey key
                && key.columnNames().contains(columnName));
  }

  void renameColumn(String columnName, String newName) {
    constraints.replaceAll(
        constraint ->
            constraint instanceof TableConstraint.ForeignKey key
                ? new TableConstraint.ForeignKey(
                    key.constraintId(),
                    key.name(),
                    key.columnNames().stream()
                        .map(name -> name.equals(columnName) ? newName : name)
                        .toList(),
                    key.referencedId(),
                    key.referencedColumnIds())
                : constraint);
    for (TableConstraint.Check check : listChecksOf(columnName)) {
      replaceConstraint(
          new TableConstraint.Check(
              check.constraintId(),
              check.name(),
              SqlParser.renameColumns(
                  check.conditionSql(), name -> name.equals(columnName) ? newName : name),
              check.isValidated()));
    }
  }

  /**
   * Applies {@code rewrite} to each of {@code oldConstraints} that reads one of the columns. Raises
   * an error if a check has no meaning with their new types.
   */
  void changeColumnTypes(
      TableDescriptor table,
      Set<String> columnNames,
      List<TableConstraint> oldConstraints,
      UnaryOperator<String> rewrite) {
    for (TableConstraint.Check check :
        columnNames.stream().flatMap(name -> listChecksOf(name).stream()).distinct().toList()) {
      boolean isOld =
          oldConstraints.stream().anyMatch(old -> old.constraintId() == check.constraintId());
      TableConstraint.Check changed =
          new TableConstraint.Check(
              check.constraintId(),
              check.name(),
              isOld ? rewrite.apply(check.conditionSql()) : check.conditionSql(),
              check.isValidated());
      var _ = new RowExpressions(context, table).bindViolation(changed);
      replaceConstraint(changed);
      if (check.isValidated()) {
        uncheckedIds.add(check.constraintId());
      }
    }
  }

  private List<TableConstraint.Check> listChecksOf(String columnName) {
    return listChecks().stream()
        .filter(check -> SqlParser.listColumnNames(check.conditionSql()).contains(columnName))
        .toList();
  }

  private void replaceConstraint(TableConstraint changed) {
    constraints.replaceAll(
        constraint -> constraint.constraintId() == changed.constraintId() ? changed : constraint);
  }
}
