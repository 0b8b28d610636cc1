package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.local.LocalPlan;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A write that is bound and compiled as a local plan once, for all values of its parameters. */
public final class PreparedWrite {
  private static final long MAX_RETAINED_ARGUMENT_BYTES = 16 << 10;

  private final BoundStatement.Write write;
  private final LocalPlan plan;

  /**
   * What the plan's parameters stand for: parameters of the statement, their casts, and readings of
   * the clock.
   */
  private final List<Expression> arguments;

  private boolean hasHadLargeArguments;

  private PreparedWrite(BoundStatement.Write write, LocalPlan plan, List<Expression> arguments) {
    this.write = write;
    this.plan = plan;
    this.arguments = arguments;
  }

  /**
   * Returns null unless {@code statement} has a local plan that reads only its target, and depends
   * on no property of the session but the search path and the time zone. Checks no privileges.
   */
  public static @Nullable PreparedWrite tryCreate(
      Statement.Bindable statement, List<SqlType> parameterTypes, StatementContext context) {
    EvaluationContext evaluation = context.evaluation().withoutClock();
    AtomicBoolean isReusable = new AtomicBoolean(true);
    SqlFunctionProvider functions =
        new ObservedFunctions(context.getSystemFunctions(), () -> isReusable.set(false));
    try {
      BoundStatement bound =
          new Binder(context.getCatalog(), context.getSearchPath(), evaluation, functions)
              .bindGeneric(statement, parameterTypes, (_, _, _) -> isReusable.set(false));
      if (!isReusable.get()
          || !(bound instanceof BoundStatement.Write write)
          || TemporarySchema.isTemporary(write.table().schema())) {
        return null;
      }
      Map<Expression, Column> columnsByArgument = new LinkedHashMap<>();
      PlanNode generic =
          replaceArguments(
              write.query().plan(),
              node -> {
                if (node.type().hasObjectNames()
                    || node.type().getScalarType().kind() == TypeKind.NAME) {
                  isReusable.set(false);
                }
                return isArgument(node)
                    ? columnsByArgument.computeIfAbsent(
                        node, _ -> write.query().ids().createColumn("argument", node.type()))
                    : null;
              });
      LocalPlan plan =
          isReusable.get()
              ? LocalPlan.tryCompile(generic, List.copyOf(columnsByArgument.values()), evaluation)
              : null;
      return plan == null
          ? null
          : new PreparedWrite(write, plan, List.copyOf(columnsByArgument.keySet()));
    } catch (SqlException | EvaluationContext.MissingClockException _) {
      Cancellation.checkCancellation();
      return null;
    }
  }

  private static boolean isArgument(Expression expression) {
    return switch (expression) {
      case Column column -> column.id() < 0;
      case Cast cast -> isArgument(cast.operand());
      case Call call -> call.arguments().isEmpty() && !call.function().isVolatile();
      default -> false;
    };
  }

  private static PlanNode replaceArguments(
      PlanNode plan, Function<Expression, @Nullable Column> replacer) {
    return NodeExpressions.mapExpressions(
        plan.withInputs(
            plan.getInputs().stream().map(input -> replaceArguments(input, replacer)).toList()),
        expression -> replaceArguments(expression, replacer));
  }

  private static Expression replaceArguments(
      Expression expression, Function<Expression, @Nullable Column> replacer) {
    Column column = replacer.apply(expression);
    return column != null
        ? column
        : expression.withOperands(
            expression.getOperands().stream()
                .map(operand -> replaceArguments(operand, replacer))
                .toList());
  }

  public BoundStatement.Write getWrite() {
    return write;
  }

  boolean hasBindingOf(PreparedWrite other) {
    return write.table().equals(other.write.table())
        && arguments.equals(other.arguments)
        && write.query().plan().equals(other.write.query().plan());
  }

  /** Returns false once the plan's buffers may be large. */
  public boolean isSmall() {
    return !hasHadLargeArguments && plan.isSmall();
  }

  /**
   * Returns null, and has written nothing, if the statement must be bound with these {@code
   * parameters}.
   */
  public @Nullable StatementResult tryRun(List<Constant> parameters, StatementContext context) {
    List<FlatVector> values = new ArrayList<>(arguments.size());
    try {
      long byteCount = 0;
      for (Expression argument : arguments) {
        Object value = evaluateArgument(argument, parameters, context.evaluation());
        byteCount += BoxedValues.estimateBytes(value);
        values.add(FlatVector.of(argument.type(), Collections.singletonList(value)));
      }
      hasHadLargeArguments |= byteCount > MAX_RETAINED_ARGUMENT_BYTES;
    } catch (SqlException _) {
      Cancellation.checkCancellation();
      return null;
    }
    try (BatchSource rows = new KeyLookup(context).tryRunPlan(plan, values)) {
      return rows == null ? null : new RowWriter(context, rows).runWrite(write);
    }
  }

  private static @Nullable Object evaluateArgument(
      Expression argument, List<Constant> parameters, EvaluationContext evaluation) {
    return ConstantEvaluator.evaluate(
        Expressions.rewrite(
            argument,
            node -> node instanceof Column column ? parameters.get(-column.id() - 1) : node),
        evaluation);
  }

  /** Calls {@code listener} for each result that may depend on the session. */
  private record ObservedFunctions(SqlFunctionProvider functions, Runnable listener)
      implements SqlFunctionProvider {
    @Override
    public Optional<SqlFunction> findFunction(String name, int argumentCount) {
      Optional<SqlFunction> function = functions.findFunction(name, argumentCount);
      function.ifPresent(_ -> listener.run());
      return function;
    }

    @Override
    public ObjectNames getObjectNames() {
      listener.run();
      return functions.getObjectNames();
    }
  }
}
