package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Placeholders;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Binds the custom settings and the current role as placeholders, so that one plan serves all
 * sessions. An <em>input</em> is a largest expression of only those and constants, such as {@code
 * current_setting('app.customer_id')::integer}. Each input becomes a parameter of the plan.
 */
final class SessionInputs implements SqlFunctionProvider {
  /** Exceeds the index of every parameter. */
  private static final int FIRST_SOURCE_INDEX = 1 << 20;

  private static final String CURRENT_USER = "current_user";

  private final Map<String, Expression> valuesByFunction;

  /** Names of custom settings, or {@link #CURRENT_USER}. */
  private final List<String> sources;

  private final List<Expression> inputs;
  private final boolean mayAddInputs;

  SessionInputs(Map<String, Expression> valuesByFunction) {
    this.valuesByFunction = valuesByFunction;
    sources = new ArrayList<>();
    inputs = new ArrayList<>();
    mayAddInputs = true;
  }

  /**
   * For another binding of the statement in which {@code analyzed} found its inputs. Other
   * constants make other expressions the largest, so this replaces only those that equal an
   * analyzed input.
   */
  SessionInputs(Map<String, Expression> valuesByFunction, SessionInputs analyzed) {
    this.valuesByFunction = valuesByFunction;
    sources = new ArrayList<>(analyzed.sources);
    inputs = List.copyOf(analyzed.inputs);
    mayAddInputs = false;
  }

  @Override
  public Optional<SqlFunction> findFunction(String name, int argumentCount) {
    return SystemFunctions.findSessionlessFunction(name, argumentCount);
  }

  @Override
  public @Nullable Expression findValue(String name) {
    return name.equals(CURRENT_USER) ? addSource(name, SqlType.NAME) : valuesByFunction.get(name);
  }

  @Override
  public @Nullable Expression findSetting(String name) {
    return Settings.isCustomName(name) ? addSource(name, SqlType.TEXT) : null;
  }

  int getInputCount() {
    return inputs.size();
  }

  /** {@code replacer} receives the index and the type of each input of {@code plan}. */
  PlanNode replaceInputs(PlanNode plan, BiFunction<Integer, SqlType, Expression> replacer) {
    return sources.isEmpty() ? plan : replaceInNode(plan, replacer, new IdentityHashMap<>());
  }

  /** Returns the value of each input, or nothing if a setting is undefined. */
  Optional<List<Constant>> evaluateInputs(StatementContext context) {
    List<String> texts = new ArrayList<>();
    for (String source : sources) {
      Optional<String> text =
          source.equals(CURRENT_USER)
              ? Optional.of(context.authorizer().getRoleName())
              : context.settings().findCustomValue(source);
      if (text.isEmpty()) {
        return Optional.empty();
      }
      texts.add(text.get());
    }
    List<Constant> values = new ArrayList<>();
    for (Expression input : inputs) {
      Expression filled =
          Expressions.rewrite(
              input,
              node ->
                  isSource(node)
                      ? new Constant(
                          node.type(),
                          texts.get(Placeholders.getIndex((Call) node) - FIRST_SOURCE_INDEX))
                      : node);
      values.add(
          new Constant(input.type(), ConstantEvaluator.evaluate(filled, context.evaluation())));
    }
    return Optional.of(values);
  }

  private Expression addSource(String name, SqlType type) {
    return Placeholders.create(FIRST_SOURCE_INDEX + addIfAbsent(sources, name), type);
  }

  private static <T> int addIfAbsent(List<T> items, T item) {
    if (!items.contains(item)) {
      items.add(item);
    }
    return items.indexOf(item);
  }

  private static boolean isSource(Expression node) {
    return Placeholders.isPlaceholder(node)
        && Placeholders.getIndex((Call) node) >= FIRST_SOURCE_INDEX;
  }

  private PlanNode replaceInNode(
      PlanNode node,
      BiFunction<Integer, SqlType, Expression> replacer,
      IdentityHashMap<PlanNode, PlanNode> results) {
    PlanNode result = results.get(node);
    if (result == null) {
      result =
          NodeExpressions.mapExpressions(
              node.withInputs(
                  node.getInputs().stream()
                      .map(input -> replaceInNode(input, replacer, results))
                      .toList()),
              expression -> replaceInExpression(expression, replacer));
      results.put(node, result);
    }
    return result;
  }

  private Expression replaceInExpression(
      Expression expression, BiFunction<Integer, SqlType, Expression> replacer) {
    if (!Expressions.containsMatch(expression, SessionInputs::isSource)) {
      return expression;
    }
    if (mayAddInputs && isInput(expression)) {
      var _ = addIfAbsent(inputs, expression);
    }
    int index = inputs.indexOf(expression);
    if (index >= 0) {
      return replacer.apply(index, expression.type());
    }
    if (isSource(expression)) {
      throw SqlException.createUnsupported("reusing a plan whose inputs depend on a parameter");
    }
    return expression.withOperands(
        expression.getOperands().stream()
            .map(operand -> replaceInExpression(operand, replacer))
            .toList());
  }

  private static boolean isInput(Expression expression) {
    return !Expressions.isVolatile(expression)
        && !Expressions.containsMatch(
            expression,
            node ->
                node instanceof Column || (Placeholders.isPlaceholder(node) && !isSource(node)));
  }
}
