package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.RowPolicy.Command;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the row policies of one table to a plan: a filter on its scan, and checks of written rows.
 */
final class PolicyBinder {
  private final BindingContext context;
  private final TableDescriptor table;
  private final @Nullable List<RowPolicy> policies;

  PolicyBinder(BindingContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
    policies =
        context
            .policies
            .findPolicies(table.schema(), table.name(), context.readingView)
            .orElse(null);
  }

  boolean isActive() {
    return policies != null;
  }

  /**
   * A write that names a column in one of {@code clauses} is also bound by the policies for SELECT.
   */
  List<Command> listCommands(Command write, @Nullable Object... clauses) {
    return isActive()
            && SyntaxTrees.streamNodes(Arrays.asList(clauses), Term.class)
                .anyMatch(term -> term instanceof Term.Name || term instanceof Term.Star)
        ? List.of(write, Command.SELECT)
        : List.of(write);
  }

  /** Returns the rows of {@code scan} that all {@code commands} may access. */
  PlanNode filterRows(Scan scan, List<Command> commands) {
    if (!isActive()) {
      return scan;
    }
    Expression condition =
        bindCondition(scan.columns().subList(0, table.columns().size()), commands, false);
    PlanBuilder builder = new PlanBuilder(context, scan);
    builder.addFilter(condition);
    return Limit.createBarrier(builder.getPlan());
  }

  /** Returns a condition that is TRUE if all {@code commands} allow {@code row}. */
  Expression bindCondition(List<Column> row, List<Command> commands, boolean isNewRow) {
    RowExpressions expressions = new RowExpressions(context, table, row);
    List<Expression> conjuncts = new ArrayList<>();
    for (Command command : commands) {
      boolean usesCheck = isNewRow && command != Command.SELECT;
      List<Expression> permissive = bindPolicies(expressions, command, usesCheck, true);
      if (permissive.isEmpty()) {
        return Constant.FALSE;
      }
      conjuncts.add(permissive.size() == 1 ? permissive.getFirst() : new Or(permissive));
      conjuncts.addAll(bindPolicies(expressions, command, usesCheck, false));
    }
    return Expressions.createConjunction(conjuncts.stream().distinct().toList());
  }

  private List<Expression> bindPolicies(
      RowExpressions expressions, Command command, boolean usesCheck, boolean isPermissive) {
    return Objects.requireNonNull(policies).stream()
        .filter(policy -> policy.isPermissive() == isPermissive)
        .map(policy -> policy.findCondition(command, usesCheck))
        .filter(Objects::nonNull)
        .map(sql -> bindStoredCondition(expressions, sql))
        .toList();
  }

  /**
   * The names in {@code sql} are current ones, and its subqueries run as the role that reads the
   * table.
   */
  private Expression bindStoredCondition(RowExpressions expressions, String sql) {
    if (!context.expandedPolicies.add(table.tableId() + " " + sql)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "infinite recursion detected in policy for relation \"" + table.name() + "\"");
    }
    ViewDescriptor outerView = context.enclosingView;
    ViewDependencies dependencies = context.viewDependencies;
    context.enclosingView = null;
    context.viewDependencies = null;
    // A policy needs no privilege on the columns of its own row.
    List<Column> unusedColumns =
        expressions.row().stream().filter(column -> !context.usedColumns.contains(column)).toList();
    Expression condition = context.textNormalizer.bindOtherText(() -> expressions.bindPolicy(sql));
    unusedColumns.forEach(context.usedColumns::remove);
    context.enclosingView = outerView;
    context.viewDependencies = dependencies;
    context.expandedPolicies.remove(table.tableId() + " " + sql);
    return condition;
  }

  /**
   * Returns a value that raises 42501 if {@code isChecked} is TRUE and {@code commands} do not
   * allow {@code row}, and is NULL otherwise.
   */
  Expression bindCheck(
      Expression isChecked, List<Column> row, List<Command> commands, boolean isNewRow) {
    return DeferredErrors.createRaise(
        PlanBuilder.createGuarded(
            isChecked, PlanBuilder.createNotTrue(bindCondition(row, commands, isNewRow))),
        SqlState.INSUFFICIENT_PRIVILEGE,
        "%s row violates row-level security policy%s for table \"%s\""
            .formatted(
                isNewRow ? "new" : "target", isNewRow ? "" : " (USING expression)", table.name()));
  }

  /**
   * Returns the values of {@code row}, of which the first evaluates the results of {@link
   * #bindCheck}.
   */
  static List<Expression> attachChecks(List<Column> row, List<Expression> checks) {
    List<Expression> values = new ArrayList<>(row);
    values.set(
        0,
        new Case(
            List.of(
                new IsNull(checks.size() == 1 ? checks.getFirst() : new Coalesce(checks)),
                row.getFirst(),
                new Constant(row.getFirst().type(), null))));
    return values;
  }
}
