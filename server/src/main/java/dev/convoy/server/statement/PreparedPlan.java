package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.planner.PlanGuards;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.plan.template.PlanInstance;
import dev.convoy.plan.template.PlanTemplate;
import dev.convoy.plan.template.ValueHider;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one search with some values hidden. The values of a query determine the
 * optimizer's <em>parameters</em>, and those the <em>arguments</em> of the template. Thread-safe.
 */
final class PreparedPlan {
  private static final int MAX_GUARD_RESULT_COUNT = 128;
  private static final int GUARD_BYTES = 16 << 10;
  // The template, and its only instance or the templates of its fetches.
  private static final int COPY_COUNT = 2;

  private final List<Expression> parameterDefinitions;
  private final PlanGuards guards;
  private final int[] guardedIndexes;
  // By the guarded values, which repeat if they are days.
  private final Map<List<Object>, Boolean> guardResults = new ConcurrentHashMap<>();
  private final @Nullable Body body;

  /** {@code plan} has the root of {@code template}, or is the only instance of that. */
  private record Body(
      ExecutablePlan plan,
      PlanTemplate template,
      List<Expression> argumentDefinitions,
      ResultColumns columns) {}

  private PreparedPlan(
      List<Expression> parameterDefinitions, PlanGuards guards, @Nullable Body body) {
    this.parameterDefinitions = parameterDefinitions;
    this.guards = guards;
    this.body = body;
    guardedIndexes = guards.listParameterIndexes();
  }

  /** {@code plan} has a parameter for each of {@code parameterDefinitions}. */
  static PreparedPlan create(
      ExecutablePlan plan,
      ResultColumns columns,
      List<Expression> parameterDefinitions,
      PlanGuards guards) {
    PlanNode root = plan.executable().root();
    if (parameterDefinitions.isEmpty()) {
      PlanInstance instance = PlanInstance.extract(root);
      return new PreparedPlan(
          List.of(),
          guards,
          new Body(plan.withRoot(root, instance), instance.template(), List.of(), columns));
    }
    // The remaining constants become arguments too, so that more plans share the digest.
    ValueHider hider = new ValueHider();
    PlanTemplate template =
        new PlanTemplate(hider.hideConstants(hider.hideValues(root, ValueHider::isComputedValue)));
    return new PreparedPlan(
        parameterDefinitions,
        guards,
        new Body(
            plan.withRoot(template.getRoot(), null), template, hider.getDefinitions(), columns));
  }

  /** Returns the record that the values which pass {@code guards} must not be hidden. */
  static PreparedPlan createRejection(List<Expression> parameterDefinitions, PlanGuards guards) {
    return new PreparedPlan(parameterDefinitions, guards, null);
  }

  /** Returns null if one of the parameters would be NULL, or raises an error. */
  static @Nullable List<Constant> evaluateParameters(
      List<Expression> definitions, List<Constant> values, EvaluationContext evaluation) {
    List<Constant> parameters = ParameterValues.tryEvaluateAll(definitions, values, evaluation);
    return parameters != null && parameters.stream().allMatch(value -> value.value() != null)
        ? parameters
        : null;
  }

  PreparedPlan toRejection() {
    return createRejection(parameterDefinitions, guards);
  }

  /** Returns the parameters for {@code values}, or null if this outcome does not apply to them. */
  @Nullable List<Constant> matchValues(
      List<Constant> values, Catalog catalog, EvaluationContext evaluation) {
    List<Constant> parameters = evaluateParameters(parameterDefinitions, values, evaluation);
    return parameters != null && passesGuards(parameters, catalog, evaluation) ? parameters : null;
  }

  /** Returns null for a rejection, or if an argument raises an error. */
  @Nullable SelectedPlan instantiate(List<Constant> parameters, EvaluationContext evaluation) {
    if (body == null) {
      return null;
    }
    if (parameters.isEmpty()) {
      return new SelectedPlan(body.plan(), body.columns());
    }
    List<Constant> arguments =
        ParameterValues.tryEvaluateAll(body.argumentDefinitions(), parameters, evaluation);
    if (arguments == null) {
      return null;
    }
    PlanInstance instance = PlanInstance.create(body.template(), arguments);
    return new SelectedPlan(body.plan().withRoot(instance.root(), instance), body.columns());
  }

  long estimateBytes() {
    return (guardedIndexes.length == 0 ? 0 : GUARD_BYTES)
        + (body == null
            ? 0
            : COPY_COUNT * PlanTemplate.estimateHeapBytes(body.template().getEncoding())
                + QueryFamily.estimateBytes(body.argumentDefinitions()));
  }

  private boolean passesGuards(
      List<Constant> parameters, Catalog catalog, EvaluationContext evaluation) {
    if (guardedIndexes.length == 0) {
      return true;
    }
    List<Object> guardedValues = new ArrayList<>(guardedIndexes.length);
    for (int index : guardedIndexes) {
      Object value = requireNonNull(parameters.get(index).value());
      if (BoxedValues.estimateBytes(value) > GUARD_BYTES / MAX_GUARD_RESULT_COUNT) {
        return guards.holdFor(parameters, catalog, evaluation);
      }
      guardedValues.add(value);
    }
    Boolean result = guardResults.get(guardedValues);
    if (result == null) {
      result = guards.holdFor(parameters, catalog, evaluation);
      if (guardResults.size() >= MAX_GUARD_RESULT_COUNT) {
        guardResults.clear();
      }
      guardResults.put(guardedValues, result);
    }
    return result;
  }
}
