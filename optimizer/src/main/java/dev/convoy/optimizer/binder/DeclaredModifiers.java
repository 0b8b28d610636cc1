package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether the length, precision and scale in the type of a query's column constrain a table
 * that is created from it. As in PostgreSQL they do if every source of the column declares them.
 * Otherwise they are only a bound that the binder derived.
 */
final class DeclaredModifiers {
  private final BindingContext context;
  private final Set<Column> declaredColumns = new HashSet<>();

  DeclaredModifiers(BindingContext context, PlanNode plan) {
    this.context = context;
    collectColumns(plan);
  }

  /** Returns the types of the output of {@code plan}, without derived modifiers. */
  static List<SqlType> getDeclaredTypes(BindingContext context, PlanNode plan) {
    DeclaredModifiers modifiers = new DeclaredModifiers(context, plan);
    return plan.getOutputColumns().stream()
        .map(
            column ->
                !mayBeDerived(column.type()) || modifiers.isDeclared(column)
                    ? column.type()
                    : TypeCoercion.removeModifiers(column.type()))
        .toList();
  }

  boolean isDeclared(Expression value) {
    List<Expression> operands = value.getOperands();
    return context.declaredValues.contains(value)
        || switch (value) {
          case Column column -> declaredColumns.contains(column);
          case Cast cast -> cast.isExplicit();
          case Coalesce _ -> operands.stream().allMatch(this::isDeclaredOperand);
          case Case _ ->
              IntStream.range(0, operands.size() / 2)
                      .allMatch(pair -> isDeclaredOperand(operands.get(2 * pair + 1)))
                  && isDeclaredOperand(operands.getLast());
          case Call call ->
              switch (call.function().name()) {
                case "greatest", "least", "array" ->
                    operands.stream().allMatch(this::isDeclaredOperand);
                case "nullif", "array_element", "array_slice" ->
                    isDeclaredOperand(operands.getFirst());
                default -> false;
              };
          case Constant _, Parameter _, Comparison _, And _, Or _, Not _, IsNull _, InList _ ->
              false;
        };
  }

  /**
   * A whole item keeps its cast instead, because an equal item without one can share its column.
   */
  private boolean isDeclaredOperand(Expression operand) {
    return context.castResults.contains(operand) || isDeclared(operand);
  }

  private void collectColumns(PlanNode node) {
    node.getInputs().forEach(this::collectColumns);
    switch (node) {
      case Scan scan -> declaredColumns.addAll(scan.columns());
      case Project project ->
          addOutputs(node, index -> Stream.of(project.assignments().get(index).expression()));
      case SpoolScan scan ->
          addOutputs(node, index -> Stream.of(scan.producerColumns().get(index)));
      case Values values ->
          addOutputs(node, index -> values.rows().stream().map(row -> row.get(index)));
      case UnionAll union ->
          addOutputs(
              node, index -> union.inputColumns().stream().map(columns -> columns.get(index)));
      case Join join -> {
        List<Column> undeclared =
            join.right().getOutputColumns().stream().filter(column -> !isDeclared(column)).toList();
        join.left().getOutputColumns().stream()
            .filter(
                column ->
                    !Collections.disjoint(
                        undeclared, context.matchedColumns.getOrDefault(column, List.of())))
            .forEach(declaredColumns::remove);
      }
      default -> {}
    }
  }

  private void addOutputs(PlanNode node, IntFunction<Stream<Expression>> getSources) {
    List<Column> outputs = node.getOutputColumns();
    for (int index = 0; index < outputs.size(); index++) {
      if (getSources.apply(index).allMatch(this::isDeclared)) {
        declaredColumns.add(outputs.get(index));
      }
    }
  }

  private static boolean mayBeDerived(SqlType type) {
    return type.kind() == TypeKind.NUMERIC
        || (type.elementType() != null && type.elementType().precision() > 0);
  }
}
