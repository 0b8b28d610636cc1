package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.convoy.optimizer.binder.WriteSetBinder.Form;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Values;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds INSERT ... VALUES statements as one that has all their rows. With ON CONFLICT, their keys
 * must differ.
 */
final class InsertSetBinder extends WriteSetBinder {
  private final InsertBinder inserts = new InsertBinder(writes);
  // Each row ends with the index of its statement.
  private final List<List<Expression>> rows = new ArrayList<>();
  private List<Integer> ordinals = List.of();

  private int[] generatedIndexes = {};
  private final boolean hasActionParameter;
  private final boolean hasUniqueIndex;
  // If so, the action of each row. It reads the next two in place of the columns of the join.
  private final List<ConflictBinder.Action> actions = new ArrayList<>();
  private final List<Column> existingRow;
  private final List<Column> proposedRow;

  InsertSetBinder(BindingContext context, Form form) {
    super(context, form);
    hasActionParameter = hasParameter(form.onConflict());
    hasUniqueIndex = !context.catalog.listUniqueIndexes(writes.table.tableId()).isEmpty();
    List<Integer> allOrdinals = writes.target.getOrdinals(List.of());
    existingRow = writes.createValueColumns(allOrdinals);
    proposedRow = writes.createValueColumns(allOrdinals);
  }

  /** Returns null unless the source of {@code insert} is VALUES without further clauses. */
  static Query.@Nullable ValueRows findValueRows(Statement.Insert insert) {
    Query query = insert.source();
    return query != null
            && query.body() instanceof Query.ValueRows values
            && query.equals(new Query(values))
        ? values
        : null;
  }

  @Override
  Membership bindStatement(Statement statement) {
    Query.ValueRows values = requireNonNull(findValueRows((Statement.Insert) statement));
    int columnCount = QueryBinder.getColumnCount(values);
    if (rows.isEmpty()) {
      ordinals =
          InsertBinder.selectOrdinals(
              form.columnNames(), writes.target.getOrdinals(form.columnNames()), columnCount);
      generatedIndexes =
          IntStream.range(0, columnCount)
              .filter(
                  index -> writes.target.getIdentity(ordinals.get(index)) == IdentityKind.ALWAYS)
              .toArray();
    } else if (columnCount != ordinals.size()) {
      return Membership.REFUSED;
    }
    List<List<Expression>> newRows = new ArrayList<>();
    for (List<Term> terms : values.rows()) {
      for (int index : generatedIndexes) {
        if (!(terms.get(index) instanceof Term.DefaultValue)) {
          return Membership.REFUSED;
        }
      }
      List<Expression> row = inserts.bindValueRow(terms, ordinals);
      if (!isSelfContained(row)) {
        return Membership.REFUSED;
      }
      row.add(StatementValues.createIndexConstant(getStatementCount()));
      newRows.add(List.copyOf(row));
    }
    Membership membership = form.onConflict() == null ? Membership.ADDED : addKeys(newRows);
    if (membership == Membership.REFUSED
        || (hasActionParameter
            && !tryAddAction(membership == Membership.ADDED ? newRows.size() : 0))) {
      return Membership.REFUSED;
    }
    if (membership == Membership.ADDED) {
      rows.addAll(newRows);
    }
    return membership;
  }

  private boolean tryAddAction(int rowCount) {
    ConflictBinder.Action action =
        ConflictBinder.bindAction(
            writes, requireNonNull(form.onConflict()), existingRow, proposedRow);
    boolean isValid =
        isSelfContained(action.updatedRow()) && isSelfContained(List.of(action.condition()));
    if (isValid) {
      actions.addAll(Collections.nCopies(rowCount, action));
    }
    return isValid;
  }

  private Membership addKeys(List<List<Expression>> newRows) {
    List<Integer> keyOrdinals = writes.table.primaryKey();
    if (hasUniqueIndex || !ordinals.containsAll(keyOrdinals)) {
      return Membership.REFUSED;
    }
    PrimaryKeySet ownKeys = new PrimaryKeySet(context, writes.table);
    boolean areKeysNew = true;
    for (List<Expression> row : newRows) {
      List<Expression> key =
          Lists.transform(keyOrdinals, ordinal -> row.get(ordinals.indexOf(ordinal)));
      if (!ownKeys.tryAddKey(key)) {
        return Membership.REFUSED;
      }
      areKeysNew &= keys.tryAddKey(key);
    }
    return areKeysNew ? Membership.ADDED : Membership.DEFERRED;
  }

  private BiFunction<List<Column>, List<Column>, ConflictBinder.Action> mergeActions(
      StatementValues values) {
    List<Expression> updatedRow =
        values.mergeRows(actions.stream().map(ConflictBinder.Action::updatedRow).toList());
    Expression condition =
        values.mergeExpressions(actions.stream().map(ConflictBinder.Action::condition).toList());
    return (joinedExistingRow, joinedProposedRow) -> {
      Map<Column, Expression> joinedColumns = new HashMap<>();
      for (int ordinal = 0; ordinal < existingRow.size(); ordinal++) {
        joinedColumns.put(existingRow.get(ordinal), joinedExistingRow.get(ordinal));
        joinedColumns.put(proposedRow.get(ordinal), joinedProposedRow.get(ordinal));
      }
      return new ConflictBinder.Action(
          updatedRow.stream().map(value -> Expressions.substitute(value, joinedColumns)).toList(),
          Expressions.substitute(condition, joinedColumns));
    };
  }

  @Override
  BoundStatement.Write createWrite() {
    List<Column> columns = writes.createValueColumns(ordinals);
    StatementValues values = new StatementValues(context, rows.size());
    List<Column> sourceColumns =
        ImmutableLists.concatenate(columns, List.of(writes.createStatementIndex()));
    IntStream.range(0, sourceColumns.size())
        .forEach(
            index -> values.addColumn(sourceColumns.get(index), row -> rows.get(row).get(index)));
    var actionBinder = hasActionParameter ? mergeActions(values) : null;
    Values source = values.createPlan();
    return inserts.bindInsert(
        new Relation(
            source,
            List.of(),
            writes.target.completeRow(ordinals, List.copyOf(columns)),
            List.of()),
        form.onConflict(),
        form.returning(),
        actionBinder);
  }
}
