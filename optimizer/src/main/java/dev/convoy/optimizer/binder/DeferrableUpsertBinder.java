package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.UpsertAction;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Values;
import dev.convoy.types.function.Casts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits ON CONFLICT DO UPDATE into the values that its statement computes, and an {@link
 * UpsertAction}. That is possible if every proposed row is written, and if no stored row can cause
 * an error: {@code SET n = n + excluded.n} can overflow, and so locks its rows at once.
 */
final class DeferrableUpsertBinder {
  private static final Set<String> SELECTING_FUNCTIONS = Set.of("greatest", "least");

  private final WriteBinder writes;
  private final BindingContext context;
  private final TableDescriptor table;
  private final List<Column> proposedRow;
  private final List<Column> storedRow;
  private final List<Assignment> inputValues = new ArrayList<>();

  DeferrableUpsertBinder(WriteBinder writes, List<Column> proposedRow, List<Column> storedRow) {
    this.writes = writes;
    this.proposedRow = proposedRow;
    this.storedRow = storedRow;
    context = writes.context;
    table = writes.table;
  }

  /**
   * Returns null unless the upsert can be deferred. It must have no WHERE and no RETURNING, and
   * keep the primary key, which is its conflict key.
   *
   * @param source computes the proposed row
   */
  @Nullable DeferrableUpsert tryBind(PlanNode source, List<Expression> updatedRow) {
    if (hasFewRows(source)
        || table.distribution() != TableDistribution.SHARDED
        || writes.policies.isActive()
        || context.sideEffectCount > 0
        || !context.catalog.listUniqueIndexes(table.tableId()).isEmpty()
        || readsStoredRows(source)
        || !IntStream.range(0, updatedRow.size())
            .allMatch(ordinal -> isDeferrable(ordinal, updatedRow.get(ordinal)))
        || hasCheckOnStoredValue(updatedRow)) {
      return null;
    }
    proposedRow.forEach(this::addInputValue);
    List<Expression> action = updatedRow.stream().map(this::extractInputValues).toList();
    List<Column> inputColumns = inputValues.stream().map(Assignment::column).toList();
    writes.findStatementIndex().ifPresent(this::addInputValue);
    PlanNode input = new Project(source, List.copyOf(inputValues));
    return new DeferrableUpsert(
        context.hasSequenceCall ? SideEffects.enforceCalls(context, input) : input,
        new UpsertAction(inputColumns, storedRow, action));
  }

  /** Spares the statements of a few rows, which are the most frequent, the rest of the analysis. */
  private static boolean hasFewRows(PlanNode plan) {
    return switch (plan) {
      case Values values -> values.rows().size() < UpsertAction.MIN_DEFERRED_ROW_COUNT;
      case Project project -> hasFewRows(project.input());
      default -> false;
    };
  }

  private static boolean readsStoredRows(PlanNode plan) {
    return plan instanceof Scan scan
        ? scan.table().distribution() != TableDistribution.VIRTUAL
        : plan.getInputs().stream().anyMatch(DeferrableUpsertBinder::readsStoredRows);
  }

  /** A volatile value must be computed only for the rows that exist. */
  private boolean isDeferrable(int ordinal, Expression value) {
    if (value.equals(proposedRow.get(ordinal)) || value.equals(storedRow.get(ordinal))) {
      return true;
    }
    ColumnDescriptor column = table.columns().get(ordinal);
    return !Expressions.isVolatile(value)
        && !context.deferredValues.containsDeferredValue(value)
        && (!readsStoredValue(value)
            || (selectsOperands(value)
                && !new UserTypes(context).hasConstraints(column)
                && (column.isNullable() || isNonNull(value))));
  }

  private boolean readsStoredValue(Expression value) {
    return Expressions.containsMatch(value, storedRow::contains);
  }

  /** Returns whether {@code value} only compares stored values, and chooses among its operands. */
  private boolean selectsOperands(Expression value) {
    return !readsStoredValue(value)
        || (switch (value) {
              case Column _, Case _, Coalesce _, Comparison _, IsNull _, And _, Or _, Not _ -> true;
              case Cast cast -> Casts.isIdentity(cast.operand().type(), cast.type());
              case Call call -> SELECTING_FUNCTIONS.contains(call.function().name());
              default -> false;
            }
            && value.getOperands().stream().allMatch(this::selectsOperands));
  }

  private boolean isNonNull(Expression value) {
    Set<Column> nonNullColumns = new HashSet<>();
    for (int ordinal = 0; ordinal < storedRow.size(); ordinal++) {
      if (!table.columns().get(ordinal).isNullable()) {
        nonNullColumns.add(storedRow.get(ordinal));
        nonNullColumns.add(proposedRow.get(ordinal));
      }
    }
    return value instanceof Call call
        ? call.arguments().stream()
            .anyMatch(argument -> Nullability.isNonNull(argument, nonNullColumns))
        : Nullability.isNonNull(value, nonNullColumns);
  }

  /** The stored key equals the proposed one, but may have another scale or sign of zero. */
  private boolean hasCheckOnStoredValue(List<Expression> updatedRow) {
    Set<Column> storedValues = new HashSet<>();
    for (int ordinal = 0; ordinal < storedRow.size(); ordinal++) {
      if (readsStoredValue(updatedRow.get(ordinal))
          && !(table.primaryKey().contains(ordinal)
              && storedRow.get(ordinal).type().isEqualityIdentity())) {
        storedValues.add(storedRow.get(ordinal));
      }
    }
    return !storedValues.isEmpty()
        && context.catalog.listConstraints(table, TableConstraint.Check.class).stream()
            .map(new RowExpressions(context, table, storedRow)::bindViolation)
            .anyMatch(violation -> Expressions.containsMatch(violation, storedValues::contains));
  }

  /** Replaces the largest parts of {@code value} that read no stored value by input columns. */
  private Expression extractInputValues(Expression value) {
    int proposedOrdinal = proposedRow.indexOf(value);
    if (proposedOrdinal >= 0) {
      return inputValues.get(proposedOrdinal).column();
    }
    return readsStoredValue(value)
        ? value.withOperands(value.getOperands().stream().map(this::extractInputValues).toList())
        : addInputValue(value);
  }

  private Column addInputValue(Expression value) {
    Column column = context.ids.createColumn("input", value.type());
    inputValues.add(new Assignment(column, value));
    return column;
  }
}
