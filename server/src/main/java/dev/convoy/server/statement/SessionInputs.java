package dev.convoy.server.statement;

import com.google.common.collect.Lists;
import dev.convoy.optimizer.binder.SqlFunction;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.plan.template.ValueHider;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds what a statement reads from its session as parameters: custom settings, the current role
 * and the clock. An <em>input</em> is a largest expression of only those and constants, such as
 * {@code current_setting('app.customer_id')::integer}. The inputs follow the statement's parameters
 * among the values of the query, so one plan serves all sessions.
 */
final class SessionInputs {
  /** Exceeds the index of every value. */
  private static final int FIRST_SOURCE_INDEX = 1 << 20;

  private static final String CURRENT_USER = "current_user";
  private static final Set<String> CLOCK_FUNCTIONS =
      Set.of("now", "current_timestamp", "current_date", "localtimestamp", "localtime");

  /** Names of custom settings, which contain a dot, or of functions. */
  private final List<String> sources;

  private final List<Expression> definitions;

  /** The functions of one binding. */
  static final class Functions implements SqlFunctionProvider {
    private final List<String> sources;
    private final EvaluationContext evaluation;

    Functions(EvaluationContext evaluation) {
      this(List.of(), evaluation);
    }

    private Functions(List<String> knownSources, EvaluationContext evaluation) {
      sources = new ArrayList<>(knownSources);
      this.evaluation = evaluation;
    }

    @Override
    public Optional<SqlFunction> findFunction(String name, int argumentCount) {
      return SystemFunctions.findSessionlessFunction(name, argumentCount);
    }

    @Override
    public @Nullable Expression findValue(String name) {
      if (CLOCK_FUNCTIONS.contains(name)) {
        return addSource(name, readClock(name, evaluation).type());
      }
      return name.equals(CURRENT_USER) ? addSource(name, SqlType.NAME) : null;
    }

    @Override
    public @Nullable Expression findSetting(String name) {
      return Settings.isCustomName(name) ? addSource(name, SqlType.TEXT) : null;
    }

    /** Returns the inputs of {@code plan}, which was bound with these functions. */
    SessionInputs findInputs(PlanNode plan) {
      ValueHider hider = new ValueHider();
      var _ = hider.hideValues(plan, SessionInputs::isInput);
      return new SessionInputs(List.copyOf(sources), hider.getDefinitions());
    }

    private Expression addSource(String name, SqlType type) {
      if (!sources.contains(name)) {
        sources.add(name);
      }
      return new Parameter(FIRST_SOURCE_INDEX + sources.indexOf(name), type);
    }
  }

  private SessionInputs(List<String> sources, List<Expression> definitions) {
    this.sources = sources;
    this.definitions = definitions;
  }

  /** Returns the functions for another binding of the same statement. */
  Functions createFunctions(EvaluationContext evaluation) {
    return new Functions(sources, evaluation);
  }

  /** Returns a parameter for each input, from {@code firstIndex} on. */
  List<Expression> createParameters(int firstIndex) {
    return IntStream.range(0, definitions.size())
        .<Expression>mapToObj(
            index -> new Parameter(firstIndex + index, definitions.get(index).type()))
        .toList();
  }

  /** Replaces each input in {@code plan} by its element of {@code substitutes}. */
  PlanNode replaceInputs(PlanNode plan, List<Expression> substitutes) {
    return NodeExpressions.mapAllExpressions(
        plan,
        expression ->
            Expressions.containsMatch(expression, SessionInputs::isSource)
                ? Expressions.replaceLargest(expression, node -> findSubstitute(node, substitutes))
                : expression);
  }

  /** Returns the value of each input, or null if a setting is undefined or an input fails. */
  @Nullable List<Constant> evaluateInputs(StatementContext context) {
    List<Constant> sourceValues = new ArrayList<>();
    for (String source : sources) {
      Constant value = readSource(source, context);
      if (value == null) {
        return null;
      }
      sourceValues.add(value);
    }
    return ParameterValues.tryEvaluateAll(
        Lists.transform(
            definitions,
            definition ->
                ParameterValues.replaceParameters(
                    definition,
                    source -> new Parameter(source.index() - FIRST_SOURCE_INDEX, source.type()))),
        sourceValues,
        context.evaluation());
  }

  private @Nullable Expression findSubstitute(Expression node, List<Expression> substitutes) {
    int index = definitions.indexOf(node);
    // The constants of another binding can make other expressions the largest.
    if (index < 0 && isSource(node)) {
      throw SqlException.createUnsupported("reusing a plan whose inputs depend on a parameter");
    }
    return index < 0 ? null : substitutes.get(index);
  }

  private static @Nullable Constant readSource(String name, StatementContext context) {
    if (CLOCK_FUNCTIONS.contains(name)) {
      return readClock(name, context.evaluation());
    }
    return name.equals(CURRENT_USER)
        ? new Constant(SqlType.NAME, context.authorizer().getRoleName())
        : context
            .settings()
            .findCustomValue(name)
            .map(text -> new Constant(SqlType.TEXT, text))
            .orElse(null);
  }

  private static Constant readClock(String functionName, EvaluationContext evaluation) {
    return (Constant) new ExpressionFactory(evaluation).createCall(functionName, List.of());
  }

  private static boolean isSource(Expression node) {
    return node instanceof Parameter parameter && parameter.index() >= FIRST_SOURCE_INDEX;
  }

  private static boolean isInput(Expression expression) {
    return ValueHider.isComputedValue(expression)
        && ParameterValues.listIndexes(expression).allMatch(index -> index >= FIRST_SOURCE_INDEX);
  }
}
