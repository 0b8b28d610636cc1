package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Makes the outer operand of a correlation, as in {@code p.k = 100 / s.x}, raise its error only if
 * an inner row reaches the comparison. The operand becomes NULL where it fails, so it is still a
 * key, and the outer rows for which it fails are tested with EXISTS beforehand.
 */
final class OuterOperandErrors {
  /** Bounds the copies of subqueries that contain subqueries, which double with each level. */
  private static final int MAX_COPIED_NODE_COUNT = 100;

  private final RewriteContext context;
  private final boolean copiesComplexRows;

  /** The WITH queries of the subquery that enclose the current node, innermost first. */
  private final Deque<With> enclosingSpools = new ArrayDeque<>();

  private final Set<Column> outerColumns;
  private final Predicate<Expression> isSuspect;
  private final Set<Integer> innerSpoolIds = new HashSet<>();
  private final Expression guard;

  /** The outer rows, with a column for each operand that has been replaced. */
  private PlanNode left;

  private OuterOperandErrors(
      RewriteContext context,
      Apply apply,
      Set<Column> outerColumns,
      Predicate<Expression> isSuspect,
      boolean copiesComplexRows) {
    this.copiesComplexRows = copiesComplexRows;
    left = apply.left();
    guard = apply.guard();
    this.isSuspect = isSuspect;
    this.context = context;
    this.outerColumns = outerColumns;
  }

  /**
   * Defers the errors of {@code node}, if it is a subquery.
   *
   * @param isSuspect selects the expressions that can raise the error that has occurred
   * @param copiesComplexRows whether a test may repeat stored WITH queries and nested subqueries
   */
  static PlanNode deferErrors(
      PlanNode node,
      Predicate<Expression> isSuspect,
      boolean copiesComplexRows,
      RewriteContext context) {
    if (!(node instanceof Apply apply)) {
      return node;
    }
    Set<Column> outerColumns = new HashSet<>(context.properties.getFreeColumns(apply));
    outerColumns.addAll(apply.left().getOutputColumns());
    OuterOperandErrors errors =
        new OuterOperandErrors(context, apply, outerColumns, isSuspect, copiesComplexRows);
    PlanNode right = errors.catchErrors(apply.right(), List.of());
    Mark mark = apply.mark();
    if (mark != null && errors.canCopy(right)) {
      mark = new Mark(mark.output(), errors.catchErrors(mark.test(), right));
    }
    PlanNode left = errors.left;
    return left.getOutputColumns().equals(apply.left().getOutputColumns())
        ? node
        : Plans.selectColumns(
            new Apply(apply.kind(), left, right, apply.condition(), mark, apply.guard()),
            apply.getOutputColumns());
  }

  /**
   * Makes a residual of each comparison of {@code node} that still has a suspect outer operand
   * after {@link #deferErrors}. An equality stays if it may be the only key.
   */
  static PlanNode hideComparisons(
      PlanNode node, Predicate<Expression> isSuspect, RewriteContext context) {
    if (!(node instanceof Filter || node instanceof Join)) {
      return node;
    }
    Set<Column> outerColumns = context.properties.getFreeColumns(node);
    return NodeExpressions.mapExpressions(
        node,
        predicate ->
            Expressions.rewrite(
                predicate,
                part ->
                    part instanceof Comparison
                            && (!isEquality(part) || hasSafeKey(predicate, outerColumns))
                            && part.getOperands().stream()
                                .anyMatch(
                                    operand ->
                                        readsOnly(operand, outerColumns) && isSuspect.test(operand))
                        ? StrictPlans.createOpaque(part)
                        : part));
  }

  private static boolean isEquality(Expression expression) {
    return expression instanceof Comparison comparison
        && Predicates.isEquality(comparison.operator());
  }

  private static boolean hasSafeKey(Expression predicate, Set<Column> outerColumns) {
    return listPureConjuncts(predicate).stream()
        .anyMatch(
            conjunct ->
                isEquality(conjunct)
                    && Predicates.readsAny(conjunct, outerColumns)
                    && !readsOnly(conjunct, outerColumns));
  }

  private static boolean readsOnly(Expression operand, Set<Column> outerColumns) {
    Set<Column> columns = Expressions.getColumns(operand);
    return !columns.isEmpty() && outerColumns.containsAll(columns);
  }

  /**
   * Skips the subtrees that read columns or a work table which do not exist outside the subquery.
   *
   * @param enclosing pure conjuncts that later remove rows of {@code node}. PostgreSQL applies them
   *     first, so those rows reach no operand.
   */
  private PlanNode catchErrors(PlanNode node, List<Expression> enclosing) {
    return switch (node) {
      case With with -> {
        innerSpoolIds.add(with.spoolId());
        PlanNode producer = catchErrors(with.producer(), List.of());
        enclosingSpools.push(new With(with.spoolId(), producer, with.body()));
        PlanNode body = catchErrors(with.body(), List.of());
        enclosingSpools.pop();
        yield new With(with.spoolId(), producer, body);
      }
      case RecursiveUnion _ -> node;
      case Apply nested ->
          Plans.replaceFirstInput(
              nested, catchErrors(nested.left(), selectComputable(enclosing, nested.left())));
      case Project project -> {
        Map<Column, Expression> definitions = Plans.getDefinitions(project);
        List<Expression> inlined =
            enclosing.stream()
                .map(conjunct -> Expressions.substitute(conjunct, definitions))
                .filter(conjunct -> Expressions.isSmall(conjunct) && Predicates.isPure(conjunct))
                .toList();
        yield Plans.replaceFirstInput(project, catchErrors(project.input(), inlined));
      }
      case Filter filter -> catchFilterErrors(filter, enclosing);
      case Join join -> catchJoinErrors(join, join.kind() == JoinKind.FULL ? List.of() : enclosing);
      default -> Plans.mapInputs(node, input -> catchErrors(input, List.of()));
    };
  }

  private PlanNode catchFilterErrors(Filter original, List<Expression> enclosing) {
    List<Expression> conjuncts =
        ImmutableLists.concatenate(listPureConjuncts(original.predicate()), enclosing);
    Filter filter = new Filter(catchErrors(original.input(), conjuncts), original.predicate());
    return canCopy(filter)
        ? new Filter(
            filter.input(),
            catchErrors(filter.predicate(), Plans.createFilter(filter.input(), conjuncts)))
        : filter;
  }

  private PlanNode catchJoinErrors(Join original, List<Expression> enclosing) {
    boolean isInner = original.kind() == JoinKind.INNER;
    List<Expression> leftConjuncts = selectComputable(enclosing, original.left());
    PlanNode leftRows = catchErrors(original.left(), leftConjuncts);
    PlanNode rightRows =
        catchErrors(
            original.right(), isInner ? selectComputable(enclosing, original.right()) : List.of());
    Join join =
        new Join(original.kind(), leftRows, rightRows, original.condition(), original.mark());
    if (!canCopy(join)) {
      return join;
    }
    PlanNode reached =
        Plans.createJoin(
            JoinKind.SEMI,
            leftRows,
            rightRows,
            ImmutableLists.concatenate(
                listPureConjuncts(join.condition()), isInner ? enclosing : leftConjuncts));
    return new Join(
        join.kind(), leftRows, rightRows, catchErrors(join.condition(), reached), join.mark());
  }

  private List<Expression> selectComputable(List<Expression> conjuncts, PlanNode rows) {
    Set<Column> available = new HashSet<>(outerColumns);
    available.addAll(rows.getOutputColumns());
    return conjuncts.stream()
        .filter(conjunct -> available.containsAll(Expressions.getColumns(conjunct)))
        .toList();
  }

  /** Copies of subqueries that contain subqueries would grow exponentially with the depth. */
  private boolean canCopy(PlanNode rows) {
    if (copiesComplexRows) {
      PlanNode copied = addProducers(rows);
      return !context.properties.isVolatile(copied) && countNodes(copied) <= MAX_COPIED_NODE_COUNT;
    }
    return !context.properties.isVolatile(rows)
        && !Plans.containsMatch(
            rows,
            node ->
                (node instanceof SpoolScan scan && innerSpoolIds.contains(scan.spoolId()))
                    || (node instanceof Apply apply
                        && Plans.containsMatch(apply.right(), Apply.class::isInstance)));
  }

  private PlanNode addProducers(PlanNode rows) {
    PlanNode plan = rows;
    for (With with : enclosingSpools) {
      if (Plans.countScans(plan, with.spoolId()) > 0) {
        plan = new With(with.spoolId(), with.producer(), plan);
      }
    }
    return plan;
  }

  private static int countNodes(PlanNode plan) {
    return 1 + plan.getInputs().stream().mapToInt(OuterOperandErrors::countNodes).sum();
  }

  private static List<Expression> listPureConjuncts(Expression predicate) {
    return Expressions.getConjuncts(predicate).stream().filter(Predicates::isPure).toList();
  }

  private Expression catchErrors(Expression predicate, PlanNode rows) {
    if (Expressions.isVolatile(predicate) || !isSuspect.test(predicate)) {
      return predicate;
    }
    return Expressions.createConjunction(
        Expressions.getConjuncts(predicate).stream()
            .map(
                conjunct ->
                    conjunct instanceof Comparison
                        ? conjunct.withOperands(
                            conjunct.getOperands().stream()
                                .map(operand -> catchError(operand, rows))
                                .toList())
                        : conjunct)
            .toList());
  }

  private Expression catchError(Expression operand, PlanNode rows) {
    if (!readsOnly(operand, outerColumns) || !isSuspect.test(operand)) {
      return operand;
    }
    Projection checked = context.createProjection(left);
    Column error =
        checked.addColumn(
            "error", Predicates.createGuarded(guard, DeferredErrors.createErrorOf(operand)));
    Column isReached = context.ids.createColumn("reached", SqlType.BOOLEAN);
    Projection computed =
        context.createProjection(
            new Apply(
                JoinKind.MARK,
                checked.build(),
                PlanCopier.copy(addProducers(rows), context.ids).plan(),
                Constant.TRUE,
                new Mark(isReached, Constant.TRUE),
                Predicates.createIsNotNull(error)));
    // The value depends on the check, so that no join can remove the row before it is checked.
    Expression check =
        new Coalesce(
            List.of(
                DeferredErrors.createRaise(Predicates.createGuarded(isReached, error)),
                Constant.TRUE));
    Column value =
        computed.addColumn(
            "operand", Predicates.createGuarded(check, DeferredErrors.createTry(operand)));
    left = computed.build();
    return value;
  }
}
