package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ConstraintDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The unique indexes of a table while a statement changes them. An index is its UNIQUE constraint,
 * if it has one.
 */
final class UniqueIndexDraft {
  private final BindingContext context;
  private final List<IndexDescriptor> remaining;
  private final List<IndexDescriptor> created = new ArrayList<>();
  private final List<IndexDescriptor> dropped = new ArrayList<>();
  private final Map<Long, String> predicatesByIndexId = new TreeMap<>();

  UniqueIndexDraft(BindingContext context, List<IndexDescriptor> indexes) {
    this.context = context;
    remaining = new ArrayList<>(indexes);
  }

  BoundStatement.UniqueChanges getChanges() {
    return new BoundStatement.UniqueChanges(created, dropped, predicatesByIndexId);
  }

  Optional<IndexDescriptor> findConstraint(String name) {
    return Stream.concat(remaining.stream(), created.stream())
        .filter(index -> index.belongsToConstraint() && index.storage().name().equals(name))
        .findFirst();
  }

  /** See {@link IndexBinder#isOutdatedByType}. */
  boolean isOutdatedByType(TableDescriptor table, int ordinal, SqlType newType) {
    return remaining.stream()
        .anyMatch(index -> IndexBinder.isOutdatedByType(table, index, ordinal, newType));
  }

  /** {@code index} is any partial index of the table. */
  void rewritePredicate(IndexDescriptor index, UnaryOperator<String> rewrite) {
    if (dropped.contains(index)) {
      return;
    }
    String sql = rewrite.apply(Objects.requireNonNull(index.predicateSql()));
    if (!sql.equals(index.predicateSql())) {
      predicatesByIndexId.put(index.getIndexId(), sql);
    }
  }

  /** As in PostgreSQL, CREATE TABLE omits an unnamed constraint that repeats a key. */
  void addUnlessRedundant(TableDescriptor table, ConstraintDefinition.Unique unique) {
    List<Integer> ordinals = new TargetTable(context, table).getOrdinals(unique.keyNames());
    if (unique.name() != null
        || !unique.isConstraint()
        || !unique.includedNames().isEmpty()
        || (!ordinals.equals(table.primaryKey())
            && created.stream()
                .noneMatch(
                    index ->
                        index.belongsToConstraint() && index.getKeyOrdinals().equals(ordinals)))) {
      addIndex(table, unique);
    }
  }

  void addIndex(TableDescriptor table, ConstraintDefinition.Unique unique) {
    if (unique.isConstraint()) {
      DefinitionBinder.rejectDuplicateNames(unique.keyNames());
    }
    List<String> keyNames = unique.keyNames().stream().distinct().toList();
    Predicate<String> isNameInUse =
        name ->
            name.equals(table.name())
                || table.hasPrimaryKey(name)
                || containsName(created, name)
                || (!containsName(dropped, name)
                    && context
                        .findIndexSchema(new QualifiedName(table.schema(), name))
                        .isPresent());
    String name =
        Objects.requireNonNullElseGet(
            unique.name(),
            () ->
                IndexBinder.generateName(
                    table.name(),
                    ImmutableLists.concatenate(keyNames, unique.includedNames()),
                    unique.isConstraint() ? "_key" : "_idx",
                    isNameInUse));
    if (isNameInUse.test(name)) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    created.add(
        IndexBinder.describeIndex(
                table,
                context.catalog.getDefaultCollation(),
                name,
                keyNames,
                unique.includedNames(),
                IndexDescriptor.formatUniquePredicate(
                    keyNames,
                    unique.predicateSql() == null
                        ? null
                        : removeQualifiers(table, unique.predicateSql())),
                unique.isConstraint())
            .withNonce(ThreadLocalRandom.current().nextLong()));
  }

  private String removeQualifiers(TableDescriptor table, String predicateSql) {
    IndexBinder.requireImmutable(table, context.catalog.getDefaultCollation(), predicateSql);
    return SqlParser.renameColumns(predicateSql, UnaryOperator.identity());
  }

  private static boolean containsName(List<IndexDescriptor> indexes, String name) {
    return indexes.stream().anyMatch(index -> index.storage().name().equals(name));
  }

  void dropIndex(IndexDescriptor index) {
    remaining.remove(index);
    dropped.add(index);
  }

  /** Rewrites the predicates of all indexes of {@code table} that read the column. */
  void renameColumn(TableDescriptor table, String columnName, String newName) {
    for (IndexDescriptor index : context.catalog.getIndexes(table.tableId())) {
      String sql = index.predicateSql();
      if (sql != null && SqlParser.listColumnNames(sql).contains(columnName)) {
        rewritePredicate(
            index,
            text ->
                SqlParser.renameColumns(text, name -> name.equals(columnName) ? newName : name));
      } else if (sql != null
          && !dropped.contains(index)
          && sql.toLowerCase(Locale.ROOT).contains(columnName.toLowerCase(Locale.ROOT))) {
        // The catalog refuses the rename unless the statement replaces this predicate.
        predicatesByIndexId.putIfAbsent(index.getIndexId(), sql);
      }
    }
  }
}
