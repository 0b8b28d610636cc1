package dev.convoy.optimizer.binder;

import static java.util.Objects.requireNonNull;

import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Values;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds INSERT ... VALUES statements as one that has all their rows. With ON CONFLICT, their keys
 * must differ.
 */
final class InsertSetBinder extends WriteSetBinder {
  // Each row ends with the index of its statement.
  private final List<List<Expression>> rows = new ArrayList<>();
  private List<Integer> ordinals = List.of();

  InsertSetBinder(BindingContext context, Form form) {
    super(context, form);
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
  boolean tryBindStatement(Statement statement) {
    Query.ValueRows values = requireNonNull(findValueRows((Statement.Insert) statement));
    int columnCount = QueryBinder.getColumnCount(values);
    if (rows.isEmpty()) {
      ordinals =
          WriteBinder.selectOrdinals(
              form.columnNames(), writes.target.getOrdinals(form.columnNames()), columnCount);
    } else if (columnCount != ordinals.size()) {
      return false;
    }
    List<List<Expression>> newRows = new ArrayList<>();
    for (List<Term> terms : values.rows()) {
      List<Expression> row = writes.bindValueRow(terms, ordinals);
      if (!isSelfContained(row) || (form.onConflict() != null && !tryAddKey(row))) {
        return false;
      }
      row.add(StatementValues.createIndexConstant(getStatementCount()));
      newRows.add(List.copyOf(row));
    }
    rows.addAll(newRows);
    return true;
  }

  private boolean tryAddKey(List<Expression> row) {
    List<Integer> keyOrdinals = writes.table.primaryKey();
    return ordinals.containsAll(keyOrdinals)
        && keys.tryAddKey(
            keyOrdinals.stream().map(ordinal -> row.get(ordinals.indexOf(ordinal))).toList());
  }

  @Override
  public BoundStatement.Write createWrite() {
    List<Column> columns = writes.createValueColumns(ordinals);
    Values source =
        new Values(
            ImmutableLists.concatenate(columns, List.of(writes.createStatementIndex())),
            List.copyOf(rows));
    return writes.bindInsert(
        new Relation(
            source,
            List.of(),
            writes.target.completeRow(ordinals, List.copyOf(columns)),
            List.of()),
        form.onConflict(),
        form.returning());
  }
}
