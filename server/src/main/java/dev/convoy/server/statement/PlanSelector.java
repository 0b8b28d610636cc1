package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.optimizer.planner.PlanGuards;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.plan.template.ValueHider;
import dev.convoy.server.statement.ValueUse.Level;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds or makes the plan for one query of a {@link QueryFamily}. A value is either <em>hidden</em>
 * from the optimizer as a parameter, or part of the plan's key. A plan is therefore right for all
 * hidden values that pass its {@link PlanGuards}. Only values that have varied are hidden.
 *
 * <p>Each {@link Level} also hides the values of the lower ones. Keys are hidden only in a fetch
 * plan, which finds their shards when it runs, and is about as cheap as a plan that knows them.
 * Operands and bounds are hidden from their second miss on, if that gives a plan as good as that of
 * the next lower level.
 */
final class PlanSelector {
  private static final int MAX_VARIANT_COUNT = 6;

  private final PlanCache cache;
  private final QueryFamily family;
  private final ValuedQuery query;
  private final List<Constant> values;
  private final Catalog catalog;
  private final PlanEnvironment environment;
  private final EvaluationContext evaluation;
  private List<ValueUse> uses = List.of();
  private final BitSet hideableIndexes = new BitSet();

  /** A query whose values can be replaced. */
  interface ValuedQuery {
    List<Constant> getValues();

    /** Returns the use of each value. */
    List<ValueUse> getUses();

    /** Returns the query with {@code substitutes}, constants and parameters, for its values. */
    BoundQuery bindValues(List<Expression> substitutes);

    /** Returns the context in which the optimizer may fold constants. */
    EvaluationContext getPlanningContext();
  }

  private record VariantKey(long familyId, Level level, List<Expression> substitutes)
      implements PlanCache.Key<Variants> {
    private static final int BYTES_PER_VALUE = 48;

    @Override
    public Class<Variants> getEntryType() {
      return Variants.class;
    }

    @Override
    public long estimateBytes() {
      return (long) BYTES_PER_VALUE * substitutes.size() + QueryFamily.estimateBytes(substitutes);
    }
  }

  /** The outcomes for one key, which differ in their guards. There is none after one miss. */
  private record Variants(List<PreparedPlan> outcomes) implements PlanCache.Sized {
    @Override
    public long estimateBytes() {
      return outcomes.stream().mapToLong(PreparedPlan::estimateBytes).sum();
    }
  }

  /** {@code catalog} has the statistics of {@code environment}. */
  PlanSelector(
      PlanCache cache,
      QueryFamily family,
      ValuedQuery query,
      Catalog catalog,
      PlanEnvironment environment,
      EvaluationContext evaluation) {
    this.cache = cache;
    this.family = family;
    this.query = query;
    this.catalog = catalog;
    this.environment = environment;
    this.evaluation = evaluation;
    values = query.getValues();
  }

  /**
   * Returns the plan of the highest of {@code levels} that has one. These are in descending order.
   * {@link Level#NONE} always has a plan, and raises the errors of its search.
   */
  @Nullable SelectedPlan selectPlan(List<Level> levels) {
    findHideableValues();
    List<VariantKey> missingKeys = new ArrayList<>();
    for (Level level : levels) {
      if (!isApplicable(level)) {
        continue;
      }
      VariantKey key = new VariantKey(family.getId(), level, listSubstitutes(level));
      Variants variants = cache.findEntry(key);
      boolean isDecided = variants != null && variants.outcomes().size() >= MAX_VARIANT_COUNT;
      for (PreparedPlan outcome :
          variants == null ? List.<PreparedPlan>of() : variants.outcomes()) {
        List<Constant> parameters = outcome.matchValues(values, catalog, evaluation);
        if (parameters != null) {
          SelectedPlan plan = outcome.instantiate(parameters, evaluation);
          if (plan != null) {
            return plan;
          }
          isDecided = true;
          break;
        }
      }
      if (!isDecided) {
        missingKeys.add(key);
      }
    }
    return createPlan(missingKeys);
  }

  private void findHideableValues() {
    for (int index = 0; index < values.size(); index++) {
      if (family.recordValue(index, values.get(index)) || environment.forcesParameters()) {
        uses = query.getUses();
        hideableIndexes.set(index, uses.get(index).canHide(values.get(index), values, evaluation));
      }
    }
  }

  private boolean isApplicable(Level level) {
    return switch (level) {
      case NONE -> true;
      case KEY -> uses.stream().anyMatch(use -> !use.keys().isEmpty());
      case BOUND -> environment.forcesParameters() || hidesValue(use -> use.level() == level);
      case OPERAND -> hidesValue(use -> use.level() == level);
      case OTHER -> false;
    };
  }

  private boolean hidesKey() {
    return hidesValue(use -> !use.keys().isEmpty());
  }

  private boolean hidesValue(Predicate<ValueUse> predicate) {
    return hideableIndexes.stream().anyMatch(index -> predicate.test(uses.get(index)));
  }

  /** Equal values share a parameter, so that the optimizer still finds equal expressions. */
  private List<Expression> listSubstitutes(Level level) {
    List<Expression> substitutes = new ArrayList<>(values);
    Map<Constant, Parameter> parameters = new HashMap<>();
    for (int index = hideableIndexes.nextSetBit(0);
        index >= 0 && level != Level.NONE;
        index = hideableIndexes.nextSetBit(index + 1)) {
      if (uses.get(index).level().compareTo(level) <= 0) {
        Parameter own = new Parameter(index, values.get(index).type());
        substitutes.set(index, parameters.computeIfAbsent(values.get(index), _ -> own));
      }
    }
    return substitutes;
  }

  /** Makes the plan for the first of {@code keys} that can have one. */
  private @Nullable SelectedPlan createPlan(List<VariantKey> keys) {
    if (keys.isEmpty()) {
      return null;
    }
    VariantKey key = keys.getFirst();
    List<VariantKey> lowerKeys = keys.subList(1, keys.size());
    if (key.level() == Level.NONE) {
      return searchSpecificPlan(key);
    }
    if (key.level() == Level.KEY
        || (key.level() == Level.BOUND && environment.forcesParameters())) {
      Supplier<Optional<SelectedPlan>> lower =
          Suppliers.memoize(() -> Optional.ofNullable(createPlan(lowerKeys)));
      SelectedPlan plan =
          searchPlan(
              key,
              generic ->
                  key.level() == Level.BOUND
                      || !hidesKey()
                      || lower.get().stream()
                          .allMatch(known -> PlanComparator.isCheapEnough(generic, known.plan())));
      return plan != null ? plan : lower.get().orElse(null);
    }
    SelectedPlan reference = createPlan(lowerKeys);
    if (reference != null && cache.findEntry(key) == null) {
      cache.putEntry(key, new Variants(List.of()));
    } else if (reference != null) {
      var _ = searchPlan(key, generic -> PlanComparator.isEquivalent(generic, reference.plan()));
    }
    return reference;
  }

  private SelectedPlan searchSpecificPlan(VariantKey key) {
    BoundQuery bound = query.bindValues(key.substitutes());
    ExecutablePlan plan =
        ExecutablePlan.search(
            cache.createOptimizer(bound, catalog, environment, query.getPlanningContext()),
            environment);
    // For a short query that may not recur, the template would be a notable part of its cost.
    if (!family.recordRepetition()
        && plan.found().cost() < SchedulingConfig.MAX_SHORT_COST_MILLIS) {
      return new SelectedPlan(plan, ResultColumns.of(bound));
    }
    PreparedPlan prepared =
        PreparedPlan.create(plan, ResultColumns.of(bound), List.of(), PlanGuards.NONE);
    addOutcome(key, prepared);
    return requireNonNull(prepared.instantiate(List.of(), evaluation));
  }

  /** Caches the outcome for {@code key}. Returns null if that is a rejection. */
  private @Nullable SelectedPlan searchPlan(VariantKey key, Predicate<ExecutablePlan> isAccepted) {
    try {
      BoundQuery bound = query.bindValues(key.substitutes());
      ValueHider hider = new ValueHider();
      PlanNode hidden = hider.hideValues(bound.plan(), ValueHider::isComputedValue);
      List<Expression> definitions = hider.getDefinitions();
      List<Constant> parameters = PreparedPlan.evaluateParameters(definitions, values, evaluation);
      if (parameters == null) {
        return null;
      }
      Optimizer optimizer =
          cache.createOptimizer(
              bound.withPlan(addSamples(hidden, definitions, parameters)),
              catalog,
              environment,
              query.getPlanningContext());
      optimizer.assumeValues(parameters);
      Optional<ExecutablePlan> found =
          requiresFetchPlan(key.level())
              ? ExecutablePlan.tryFetchSearch(optimizer, environment)
              : Optional.of(ExecutablePlan.search(optimizer, environment));
      PlanGuards guards =
          parameters.isEmpty()
              ? PlanGuards.NONE
              : optimizer.createGuards(found.filter(ExecutablePlan::isFetchPlan).isPresent());
      PreparedPlan outcome =
          found
              .map(plan -> PreparedPlan.create(plan, ResultColumns.of(bound), definitions, guards))
              .orElseGet(() -> PreparedPlan.createRejection(definitions, guards));
      SelectedPlan plan = outcome.instantiate(parameters, evaluation);
      boolean isRejected = plan != null && !isAccepted.test(plan.plan());
      addOutcome(key, isRejected ? outcome.toRejection() : outcome);
      return isRejected ? null : plan;
    } catch (SqlException | EvaluationContext.MissingClockException _) {
      // The search needs a hidden value, the clock or the session. A real error recurs later.
      Cancellation.checkCancellation();

      addOutcome(key, PreparedPlan.createRejection(List.of(), PlanGuards.NONE));
      return null;
    }
  }

  private boolean requiresFetchPlan(Level level) {
    return level == Level.KEY
        || (level == Level.BOUND && !environment.forcesParameters() && hidesKey());
  }

  /** Bounds are estimated by their present values. Keys and operands get general estimates. */
  private PlanNode addSamples(
      PlanNode plan, List<Expression> definitions, List<Constant> parameters) {
    List<Expression> sampled = new ArrayList<>();
    for (int index = 0; index < parameters.size(); index++) {
      Constant value = parameters.get(index);
      boolean isBound =
          ParameterValues.listIndexes(definitions.get(index))
              .anyMatch(source -> isBound(values.get(source)));
      sampled.add(new Parameter(index, value.type(), isBound ? value.value() : null));
    }
    return NodeExpressions.mapAllExpressions(
        plan,
        expression ->
            ParameterValues.replaceParameters(
                expression, parameter -> sampled.get(parameter.index())));
  }

  private boolean isBound(Constant value) {
    return hideableIndexes.stream()
        .anyMatch(
            index -> uses.get(index).level() == Level.BOUND && values.get(index).equals(value));
  }

  /** Of two concurrent additions one can be lost, which only causes another search. */
  private void addOutcome(VariantKey key, PreparedPlan outcome) {
    Variants known = cache.findEntry(key);
    List<PreparedPlan> outcomes = new ArrayList<>(known == null ? List.of() : known.outcomes());
    // A concurrent search may have added the outcome for these values.
    if (outcomes.stream()
        .allMatch(other -> other.matchValues(values, catalog, evaluation) == null)) {
      outcomes.add(outcome);
      cache.putEntry(key, new Variants(outcomes));
    }
  }
}
