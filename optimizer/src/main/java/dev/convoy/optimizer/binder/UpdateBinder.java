package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.FromItem;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds UPDATE and DELETE, which select existing rows of their table. */
final class UpdateBinder {
  private static final int MIN_JOINED_KEY_COUNT = 2;

  private final WriteBinder writes;
  private final BindingContext context;
  private final TableDescriptor table;

  UpdateBinder(WriteBinder writes) {
    this.writes = writes;
    context = writes.context;
    table = writes.table;
  }

  BoundStatement.Write bindUpdate(Statement.Update update) {
    Scan scan = FromBinder.createScan(context, table, true);
    List<Command> commands =
        writes.policies.listCommands(
            Command.UPDATE,
            update.assignments(),
            update.from(),
            update.where(),
            update.returning());
    FromBinder.Source source = selectRows(scan, commands, update.from(), update.where());
    if (context.parameters.isOrderedInference()) {
      writes.scope.block().clause = Clause.RETURNING;
      // A parameter that is a whole item becomes text before SET can give it another type.
      new SelectList(writes.scope.withNamespace(source.namespace()), update.returning())
          .bindValues(true)
          .forEach(value -> context.parameters.inferTypes(context.resolveUnknown(value)));
    }
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    List<Column> newRow =
        writes.computeRow(
            builder,
            writes.target.bindAssignments(
                writes.scope.withNamespace(source.namespace()),
                update.assignments(),
                writes.getRow(scan)));
    Map<String, List<Namespace.Field>> otherTables = new HashMap<>(source.namespace().tables());
    otherTables.remove(writes.targetName);
    Namespace others =
        new Namespace(
            source.namespace().fields().stream().skip(newRow.size()).toList(), otherTables);
    List<Column> checkedRow = writes.checkNewRow(builder, newRow, commands);
    return writes.createWrite(
        BoundStatement.WriteKind.UPDATE,
        builder,
        writes.getRowAddress(scan, true),
        checkedRow,
        writes.createNamespace(writes.targetName, checkedRow).concatenate(others),
        update.returning(),
        null,
        writes.keepsKeys(scan, newRow));
  }

  BoundStatement.Write bindDelete(Statement.Delete delete) {
    Scan scan = FromBinder.createScan(context, table, true);
    FromBinder.Source source =
        selectRows(
            scan,
            writes.policies.listCommands(
                Command.DELETE, delete.using(), delete.where(), delete.returning()),
            delete.using(),
            delete.where());
    return writes.createWrite(
        BoundStatement.WriteKind.DELETE,
        new PlanBuilder(context, source.plan()),
        writes.getRowAddress(scan, false),
        List.of(),
        source.namespace(),
        delete.returning(),
        null,
        false);
  }

  /**
   * Returns each selected row of {@code scan} once, with one of the rows of {@code from} that it
   * joins.
   */
  private FromBinder.Source selectRows(
      Scan scan, List<Command> commands, List<FromItem> from, @Nullable Term where) {
    FromBinder.Source source =
        new FromBinder(writes.scope)
            .bindItems(
                new FromBinder.Source(
                    writes.policies.filterRows(scan, commands),
                    writes.createNamespace(writes.targetName, writes.getRow(scan)),
                    List.of()),
                from);
    PlanBuilder builder = new PlanBuilder(context, source.plan());
    addCondition(
        builder,
        scan,
        writes
            .scope
            .withNamespace(source.namespace())
            .enterClause(Clause.WHERE)
            .bindCondition("WHERE", where));
    if (!from.isEmpty()) {
      builder.setPlan(
          new TopNPerKey(builder.getPlan(), writes.getRowKeyColumns(scan), List.of(), 1));
    }
    return new FromBinder.Source(builder.getPlan(), source.namespace(), List.of());
  }

  /**
   * A long list of composite keys becomes a join, whose cost per row does not grow with the list.
   */
  private void addCondition(PlanBuilder builder, Scan scan, Expression condition) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(condition)) {
      PrimaryKeySet keys = new PrimaryKeySet(context, table);
      List<List<Expression>> keyRows =
          conjunct instanceof Or(List<Expression> matches)
                  && matches.size() >= MIN_JOINED_KEY_COUNT
                  && !Expressions.hasSideEffect(condition)
              ? keys.extractKeyList(matches, writes.getRow(scan))
              : List.of();
      if (keyRows.isEmpty()) {
        conjuncts.add(conjunct);
      } else {
        List<Column> key = writes.createValueColumns(table.primaryKey());
        builder.setPlan(
            new Join(
                JoinKind.INNER,
                builder.getPlan(),
                new Values(key, keyRows),
                keys.createMatch(key, writes.getRow(scan)),
                null));
      }
    }
    if (!conjuncts.isEmpty()) {
      builder.addFilter(Expressions.createConjunction(conjuncts));
    }
  }
}
