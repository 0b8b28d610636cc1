package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.ErrorRelation.NO_ERROR;
import static dev.convoy.optimizer.rewrite.ErrorRelation.mergeErrors;
import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rewrites a bound plan so that errors are values. The optimizer moves expressions as if they could
 * not fail, so a plan can raise an error for a row that the query does not read. In the rewritten
 * plan, a failed expression is NULL, and its error is in a column that follows the value through
 * all operators. Only the root raises errors, and only those on which a returned row depends.
 */
public final class ErrorColumns {
  private final RewriteContext context;

  private final Map<Integer, ErrorRelation> producers = new HashMap<>();

  private ErrorColumns(RewriteContext context) {
    this.context = context;
  }

  /**
   * Returns a plan with the result of {@code boundPlan}, in which at least the errors with {@code
   * observedStates} are values.
   */
  public static PlanNode rewrite(
      PlanNode boundPlan,
      Set<SqlState> observedStates,
      IdAllocator ids,
      EvaluationContext evaluation) {
    RewriteContext context = new RewriteContext(ids, evaluation);
    List<Column> columns = boundPlan.getOutputColumns();
    ErrorRelation result =
        new ErrorColumns(context)
            .rewriteNode(
                Plans.rewriteBottomUp(
                    ColumnPruning.pruneColumns(boundPlan, columns, context),
                    node -> WindowChecks.rewrite(node, observedStates, context)),
                new ErrorScope(Map.of(), Set.copyOf(observedStates)));

    Expression error = mergeErrors(result.rowError(), result.getFirstError(columns));
    if (columns.isEmpty() || error.equals(NO_ERROR)) {
      return result.raiseErrors(columns);
    }
    // Only a projection keeps the order of a Sort below it.
    List<Assignment> items = new ArrayList<>(Plans.passThrough(columns));
    Column first = columns.getFirst();
    items.set(
        0, new Assignment(context.copyColumn(first), DeferredErrors.createChecked(error, first)));
    return new Project(result.plan(), List.copyOf(items));
  }

  private ErrorRelation rewriteNode(PlanNode node, ErrorScope scope) {
    return switch (node) {
      case Scan _, WorkTableScan _ -> new ErrorRelation(node);
      case Values values -> rewriteValues(values, scope);
      case SpoolScan scan -> rewriteSpoolScan(scan);
      case UnionAll union -> rewriteUnion(union, scope);
      default -> rewriteAbove(node, rewriteNode(node.getInputs().getFirst(), scope), scope);
    };
  }

  /** {@code input} is the rewritten first input of {@code node}. */
  private ErrorRelation rewriteAbove(PlanNode node, ErrorRelation input, ErrorScope outerScope) {
    ErrorScope scope = outerScope.addColumns(input);
    ErrorGroups groups = new ErrorGroups(input, scope, context);
    return switch (node) {
      case Filter filter -> filterRows(input, filter.predicate(), outerScope, context);
      case Project project -> rewriteProject(project, input, scope);
      case Join _, Apply _ ->
          new ErrorJoins(
                  node, input, rewriteNode(node.getInputs().getLast(), scope), outerScope, context)
              .rewrite();
      case Aggregate aggregate -> groups.rewriteAggregate(aggregate);
      case Window window -> groups.rewriteWindow(window);
      case Sort sort -> groups.rewriteSort(sort);
      case Limit limit -> groups.rewriteLimit(limit);
      case TopNPerKey top -> groups.rewriteTopN(top);
      case With with -> {
        ErrorRelation rows =
            context.properties.isVolatile(input.plan())
                ? failWholeRows(input, with.producer().getOutputColumns())
                : input;
        ErrorRelation producer = rows.storeRowError(context);
        producers.put(with.spoolId(), producer);
        ErrorRelation body = rewriteNode(with.body(), outerScope);
        yield body.withPlan(new With(with.spoolId(), producer.plan(), body.plan()));
      }
      case Expand expand -> new ErrorSets(input, scope, context).rewriteExpand(expand);
      // A row whose stop condition has failed would recur forever.
      case RecursiveUnion union ->
          new ErrorRelation(
              union.withInputs(
                  List.of(
                      input.raiseErrors(union.initial().getOutputColumns()),
                      rewriteNode(union.step(), outerScope)
                          .raiseErrors(union.step().getOutputColumns()))));
      default ->
          throw new IllegalArgumentException(
              "not a bound node: " + node.getClass().getSimpleName());
    };
  }

  /**
   * A volatile WITH query is not merged into its readers, so one that reads a row reads all of it.
   */
  private ErrorRelation failWholeRows(ErrorRelation rows, List<Column> columns) {
    Expression error = mergeErrors(rows.rowError(), rows.getFirstError(columns));
    return ErrorRelation.create(rows.plan(), rows.addError(columns, error), error, context);
  }

  /** Also keeps the rows for which a conjunct fails, unless another conjunct rejects them. */
  static ErrorRelation filterRows(
      ErrorRelation input, Expression predicate, ErrorScope outerScope, RewriteContext context) {
    ErrorScope scope = outerScope.addColumns(input);
    return ErrorRelation.create(
        new Filter(input.plan(), scope.createTrueOrFailed(predicate)),
        input.valueErrors(),
        mergeErrors(input.rowError(), scope.createConditionError(predicate)),
        context);
  }

  private ErrorRelation rewriteProject(Project project, ErrorRelation input, ErrorScope scope) {
    List<Assignment> items = new ArrayList<>();
    Set<Assignment> errorItems = new LinkedHashSet<>();
    Map<Column, Column> errors = new HashMap<>();
    for (Assignment item : project.assignments()) {
      Expression expression = item.expression();
      Expression value = expression instanceof Column ? expression : scope.createValue(expression);
      if (Expressions.setsSequence(expression) && !input.rowError().equals(NO_ERROR)) {
        // A row whose condition has failed only carries its error.
        value = Predicates.createGuarded(new IsNull(input.rowError()), value);
      }
      items.add(new Assignment(item.column(), value));
      Expression error = scope.createError(expression);
      if (!error.equals(NO_ERROR)) {
        Column errorColumn =
            error instanceof Column column && context.isComputable(column, input.plan())
                ? column
                : createErrorColumn();
        errorItems.add(new Assignment(errorColumn, error));
        errors.put(item.column(), errorColumn);
      }
    }
    for (Column column : Expressions.getColumns(input.rowError())) {
      if (context.isComputable(column, input.plan())) {
        errorItems.add(new Assignment(column, column));
      }
    }
    return new ErrorRelation(
        new Project(input.plan(), ImmutableLists.concatenate(items, errorItems)),
        errors,
        input.rowError());
  }

  private ErrorRelation rewriteValues(Values values, ErrorScope scope) {
    if (NodeExpressions.getExpressions(values).stream().noneMatch(scope::isCaught)) {
      return new ErrorRelation(NodeExpressions.mapExpressions(values, scope::createRaising));
    }
    Map<Column, Column> errors = new LinkedHashMap<>();
    values.columns().forEach(column -> errors.put(column, createErrorColumn()));
    List<List<Expression>> rows = new ArrayList<>();
    for (List<Expression> row : values.rows()) {
      rows.add(
          Stream.concat(row.stream().map(scope::createValue), row.stream().map(scope::createError))
              .toList());
    }
    return new ErrorRelation(
        new Values(ImmutableLists.concatenate(values.columns(), errors.values()), rows),
        errors,
        NO_ERROR);
  }

  private ErrorRelation rewriteSpoolScan(SpoolScan scan) {
    ErrorRelation producer = requireNonNull(producers.get(scan.spoolId()));
    Map<Column, Column> copies = new LinkedHashMap<>();
    Map<Column, Column> errors = new HashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      if (producer.getError(scan.producerColumns().get(index)) instanceof Column error) {
        errors.put(
            scan.columns().get(index), copies.computeIfAbsent(error, _ -> createErrorColumn()));
      }
    }
    Expression rowError =
        producer.rowError() instanceof Column error
            ? copies.computeIfAbsent(error, _ -> createErrorColumn())
            : NO_ERROR;
    return new ErrorRelation(
        new SpoolScan(
            scan.spoolId(),
            ImmutableLists.concatenate(scan.columns(), copies.values()),
            ImmutableLists.concatenate(scan.producerColumns(), copies.keySet())),
        errors,
        rowError);
  }

  private ErrorRelation rewriteUnion(UnionAll union, ErrorScope scope) {
    List<ErrorRelation> branches =
        union.inputs().stream().map(input -> rewriteNode(input, scope)).toList();
    Map<Column, Column> errors = new LinkedHashMap<>();
    for (int index = 0; index < union.columns().size(); index++) {
      for (int branchIndex = 0; branchIndex < branches.size(); branchIndex++) {
        Column source = union.inputColumns().get(branchIndex).get(index);
        if (branches.get(branchIndex).valueErrors().containsKey(source)) {
          errors.computeIfAbsent(union.columns().get(index), _ -> createErrorColumn());
        }
      }
    }
    List<Column> columns =
        new ArrayList<>(ImmutableLists.concatenate(union.columns(), errors.values()));
    Expression rowError = NO_ERROR;
    if (branches.stream().anyMatch(branch -> !branch.rowError().equals(NO_ERROR))) {
      columns.add(createErrorColumn());
      rowError = columns.getLast();
    }
    List<PlanNode> inputs = new ArrayList<>();
    List<List<Column>> inputColumns = new ArrayList<>();
    for (int branchIndex = 0; branchIndex < branches.size(); branchIndex++) {
      ErrorRelation branch = branches.get(branchIndex);
      Projection rows = context.createProjection(branch.plan());
      Map<Column, Column> sourcesByColumn = Plans.getBranchColumns(union, branchIndex);
      List<Column> sources = new ArrayList<>(union.inputColumns().get(branchIndex));
      for (Column column : errors.keySet()) {
        sources.add(rows.addColumn("error", branch.getError(sourcesByColumn.get(column))));
      }
      if (!rowError.equals(NO_ERROR)) {
        sources.add(rows.addColumn("row_error", branch.rowError()));
      }
      inputs.add(rows.build());
      inputColumns.add(List.copyOf(sources));
    }
    return new ErrorRelation(new UnionAll(inputs, columns, inputColumns), errors, rowError);
  }

  private Column createErrorColumn() {
    return context.ids.createColumn("error", SqlType.TEXT);
  }
}
