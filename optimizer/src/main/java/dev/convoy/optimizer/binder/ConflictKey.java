package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A key whose duplicates ON CONFLICT handles. {@code indexName} is null for the primary key. */
public record ConflictKey(@Nullable String indexName, List<Integer> ordinals) {
  /** Returns all keys of the table, if {@code onConflict} names none. */
  static List<ConflictKey> listKeys(TargetTable target, Statement.OnConflict onConflict) {
    TableDescriptor table = target.descriptor();
    String name = onConflict.constraintName();
    boolean hasTarget = name != null || !onConflict.columnNames().isEmpty();
    if (!hasTarget && !onConflict.assignments().isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "ON CONFLICT DO UPDATE requires a list of key columns");
    }
    Set<Integer> namedOrdinals =
        onConflict.columnNames().isEmpty()
            ? Set.of()
            : Set.copyOf(target.getOrdinals(onConflict.columnNames().stream().distinct().toList()));
    List<ConflictKey> keys = new ArrayList<>();
    if (!table.primaryKey().isEmpty()
        && (!hasTarget
            || table.getPrimaryKeyName().equals(name)
            || namedOrdinals.equals(Set.copyOf(table.primaryKey())))) {
      keys.add(new ConflictKey(null, table.primaryKey()));
    }
    for (IndexDescriptor index : target.context().catalog.listUniqueIndexes(table.tableId())) {
      String indexName = index.storage().name();
      boolean isPartial = index.getWrittenPredicate() != null;
      if (!hasTarget && isPartial) {
        throw SqlException.createUnsupported(
            "ON CONFLICT with the partial index \"" + indexName + "\"");
      }
      if (!hasTarget
          || (index.belongsToConstraint() && indexName.equals(name))
          || (!isPartial && namedOrdinals.equals(Set.copyOf(index.getKeyOrdinals())))) {
        keys.add(new ConflictKey(indexName, index.getKeyOrdinals()));
      }
    }
    if (hasTarget && keys.isEmpty()) {
      throw createMissingKeyFailure(target, name);
    }
    if (hasTarget) {
      keys.forEach(key -> key.reportReads(target));
    }
    return keys;
  }

  /** A statement that names a key reads its columns. */
  private void reportReads(TargetTable target) {
    TableDescriptor table = target.descriptor();
    IntConsumer listener =
        target.context().readListener.findColumnListener(table.schema(), table.name(), null);
    if (listener != null) {
      ordinals.forEach(listener::accept);
    }
  }

  private static SqlException createMissingKeyFailure(TargetTable target, @Nullable String name) {
    if (name == null) {
      return new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    String description =
        "constraint \"%s\" for table \"%s\"".formatted(name, target.descriptor().name());
    return target
            .context()
            .catalog
            .listConstraints(target.descriptor(), TableConstraint.class)
            .stream()
            .anyMatch(constraint -> constraint.name().equals(name))
        ? new SqlException(SqlState.WRONG_OBJECT_TYPE, description + " is not a key")
        : new SqlException(SqlState.UNDEFINED_OBJECT, description + " does not exist");
  }

  List<Column> selectColumns(List<Column> row) {
    return ordinals.stream().map(row::get).toList();
  }

  Expression createMatch(List<Column> proposedRow, List<Column> existingRow) {
    return Expressions.createConjunction(
        ordinals.stream()
            .map(
                ordinal ->
                    new Comparison(
                        ComparisonOperator.EQUAL,
                        proposedRow.get(ordinal),
                        existingRow.get(ordinal)))
            .toList());
  }
}
