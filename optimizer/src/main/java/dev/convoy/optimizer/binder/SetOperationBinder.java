package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.SelectItem;
import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds UNION, INTERSECT and EXCEPT. */
final class SetOperationBinder {
  private SetOperationBinder() {}

  static Relation bindOperation(Scope scope, Query.SetOperation operation) {
    return combineOperands(
        scope.context(),
        operation,
        operation.operands().stream()
            .map(operand -> QueryBinder.bindQuery(scope, operand))
            .toList());
  }

  static List<SqlType> getCommonTypes(
      BindingContext context, Query.SetOperation operation, List<Relation> operands) {
    String operatorName = operation.operator().name();
    int columnCount = operands.getFirst().names().size();
    if (operands.stream().anyMatch(operand -> operand.names().size() != columnCount)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "each " + operatorName + " query must have the same number of columns");
    }
    return IntStream.range(0, columnCount)
        .mapToObj(
            index ->
                context.collations.unifyBranches(
                    operation.operands().stream().flatMap(operand -> streamTerms(operand, index)),
                    context.factory.getCommonType(
                        operatorName,
                        operands.stream().map(operand -> operand.values().get(index)).toList())))
        .toList();
  }

  /** Returns the terms of the column {@code index} of {@code query}, unless a star precedes it. */
  private static Stream<Term> streamTerms(Query query, int index) {
    return switch (query.body()) {
      case Query.Select select ->
          select.items().stream()
              .map(SelectItem::term)
              .takeWhile(term -> !(term instanceof Term.Star))
              .skip(index)
              .limit(1);
      case Query.ValueRows _, Query.SetOperation _ -> Stream.empty();
    };
  }

  static List<PlanNode> coerceOperands(
      BindingContext context, List<Relation> operands, List<SqlType> types) {
    return operands.stream()
        .map(
            operand ->
                operand
                    .withValues(CallBinder.coerceArguments(context, operand.values(), types))
                    .createUnorderedPlan(context))
        .toList();
  }

  static Relation combineOperands(
      BindingContext context, Query.SetOperation operation, List<Relation> operands) {
    List<String> names = operands.getFirst().names();
    List<SqlType> types = getCommonTypes(context, operation, operands);
    if (operation.operator() != Query.SetOperator.UNION || !operation.isAll()) {
      types.forEach(BoxedValues::checkComparable);
    }
    List<PlanNode> plans = coerceOperands(context, coerceToPrefixTypes(context, operands), types);
    DomainValues domains = new DomainValues(context);
    List<List<Expression>> operandValues = operands.stream().map(Relation::values).toList();
    if (operation.operator() != Query.SetOperator.UNION) {
      return new Relation(
          createJoin(context, operation, plans.getFirst(), plans.getLast()),
          names,
          domains.withCommonDomains(plans.getFirst().getOutputColumns(), operandValues),
          List.of());
    }
    List<Column> columns =
        IntStream.range(0, names.size())
            .mapToObj(index -> context.ids.createColumn(names.get(index), types.get(index)))
            .toList();
    PlanBuilder builder =
        new PlanBuilder(
            context,
            new UnionAll(plans, columns, plans.stream().map(PlanNode::getOutputColumns).toList()));
    if (!operation.isAll()) {
      builder.addDistinct(columns);
    }
    return Relation.create(builder.getPlan(), names)
        .withValues(domains.withCommonDomains(columns, operandValues));
  }

  /**
   * A run of UNION is nested to the left, so its first operands pass through their own common type.
   * This applies the steps that can change a value, as from numeric through real to double
   * precision.
   */
  private static List<Relation> coerceToPrefixTypes(
      BindingContext context, List<Relation> operands) {
    List<List<Expression>> rows =
        operands.stream()
            .<List<Expression>>map(operand -> new ArrayList<>(operand.values()))
            .toList();
    for (int columnIndex = 0; columnIndex < rows.getFirst().size(); columnIndex++) {
      SqlType prefixType = rows.getFirst().get(columnIndex).type();
      for (int prefixLength = 1; prefixLength < rows.size(); prefixLength++) {
        SqlType operandType = rows.get(prefixLength).get(columnIndex).type();
        if (operandType.kind() == TypeKind.UNKNOWN) {
          continue;
        }
        SqlType nextType =
            TypeCoercion.removeModifiers(
                context.factory.mergeTypes("UNION", List.of(prefixType, operandType)));
        if (prefixLength > 1 && !nextType.equals(TypeCoercion.removeModifiers(prefixType))) {
          for (List<Expression> row : rows.subList(0, prefixLength)) {
            row.set(columnIndex, coerceIfLossy(context, row.get(columnIndex), prefixType));
          }
        }
        prefixType = nextType;
      }
    }
    return IntStream.range(0, rows.size())
        .mapToObj(index -> operands.get(index).withValues(List.copyOf(rows.get(index))))
        .toList();
  }

  private static Expression coerceIfLossy(BindingContext context, Expression value, SqlType type) {
    boolean isLossy =
        switch (Objects.requireNonNullElse(type.elementType(), type).kind()) {
          case REAL, CHAR -> true;
          case DATE, TIMESTAMP -> value.type().kind() == TypeKind.UNKNOWN;
          default -> false;
        };
    return isLossy ? context.coerce(value, TypeCoercion.removeModifiers(type)) : value;
  }

  /**
   * With ALL, equal rows are numbered on each side, which makes the n-th copy on the left match
   * only the n-th on the right.
   */
  private static PlanNode createJoin(
      BindingContext context,
      Query.SetOperation operation,
      PlanNode leftInput,
      PlanNode rightInput) {
    for (int index = 0; index < leftInput.getOutputColumns().size(); index++) {
      context
          .matchedColumns
          .computeIfAbsent(leftInput.getOutputColumns().get(index), _ -> new ArrayList<>())
          .add(rightInput.getOutputColumns().get(index));
    }
    PlanBuilder distinctLeft = new PlanBuilder(context, leftInput);
    distinctLeft.addDistinct(leftInput.getOutputColumns());
    PlanNode left =
        operation.isAll() ? numberDuplicates(context, leftInput) : distinctLeft.getPlan();
    PlanNode right = operation.isAll() ? numberDuplicates(context, rightInput) : rightInput;
    List<Column> leftColumns = left.getOutputColumns();
    List<Column> rightColumns = right.getOutputColumns();
    Expression condition =
        Expressions.createConjunction(
            IntStream.range(0, leftColumns.size())
                .mapToObj(
                    index ->
                        new Comparison(
                            ComparisonOperator.NOT_DISTINCT,
                            leftColumns.get(index),
                            rightColumns.get(index)))
                .toList());
    return new Join(
        operation.operator() == Query.SetOperator.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI,
        left,
        right,
        condition,
        null);
  }

  private static PlanNode numberDuplicates(BindingContext context, PlanNode input) {
    WindowCall call =
        new WindowCall(
            context.ids.createColumn("row_number", SqlType.BIGINT),
            "row_number",
            List.of(),
            null,
            WindowFrame.DEFAULT);
    return new Window(input, input.getOutputColumns(), List.of(), List.of(call));
  }
}
