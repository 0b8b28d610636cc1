package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.plan.template.ValueHider;
import dev.convoy.server.statement.ValueUse.Level;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.time.EvaluationContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the plan of a bound query. Its values are the {@linkplain ValueHider#hideOperands constant
 * operands}, and the encoding of the rest is the key of its family. That covers whatever binding
 * has read: definitions, the search path, policies, the role and settings.
 */
final class BoundQueryLookup implements PlanSelector.ValuedQuery {
  /** A plan with shared inputs has exponentially many paths. */
  private static final int MAX_RECORD_COUNT = 20_000;

  private final BoundQuery query;
  private final Catalog catalog;
  private final EvaluationContext evaluation;
  private final ValueHider hider = new ValueHider();
  private final Set<Long> tableIds = new TreeSet<>();
  private @Nullable QueryFamily family;
  private int recordCount;
  private boolean isCacheable = true;

  record FamilyKey(PlanEnvironment environment, ByteBuffer template)
      implements PlanCache.Key<QueryFamily> {
    @Override
    public Class<QueryFamily> getEntryType() {
      return QueryFamily.class;
    }

    @Override
    public long estimateBytes() {
      return template.capacity();
    }
  }

  BoundQueryLookup(BoundQuery query, Catalog catalog, EvaluationContext evaluation) {
    this.catalog = catalog;
    this.query = query;
    this.evaluation = evaluation;
  }

  /**
   * Returns a cached plan for {@code query}, or else a new one.
   *
   * @param catalog has the statistics of {@code environment}
   * @param needsOwnEstimates whether the estimates must be those of the query's own filters
   */
  static ExecutablePlan getPlan(
      PlanCache cache,
      BoundQuery query,
      Catalog catalog,
      PlanEnvironment environment,
      EvaluationContext evaluation,
      boolean needsOwnEstimates) {
    BoundQueryLookup lookup = new BoundQueryLookup(query, catalog, evaluation);
    FamilyKey key = isPlainScan(query.plan()) ? null : lookup.tryCreateKey(environment);
    if (key == null) {
      return ExecutablePlan.search(
          cache.createOptimizer(query, catalog, environment, evaluation), environment);
    }
    QueryFamily family = cache.findEntry(key);
    if (family == null || !family.isValidFor(catalog, lookup::listIndexes)) {
      List<Constant> values = lookup.getValues();
      family = new QueryFamily(lookup.listIndexes(catalog), values.size(), values);
      cache.putEntry(key, family);
    }
    lookup.family = family;
    return requireNonNull(
            new PlanSelector(cache, family, lookup, catalog, environment, evaluation)
                .selectPlan(
                    needsOwnEstimates
                        ? List.of(Level.OPERAND, Level.NONE)
                        : List.of(Level.BOUND, Level.KEY, Level.OPERAND, Level.NONE)))
        .plan();
  }

  @Override
  public List<Constant> getValues() {
    return hider.getDefinitions().stream().map(Constant.class::cast).toList();
  }

  @Override
  public List<ValueUse> getUses() {
    return requireNonNull(family).getUses(this::createTemplate, catalog);
  }

  @Override
  public BoundQuery bindValues(List<Expression> substitutes) {
    return substitutes.stream().allMatch(Constant.class::isInstance)
        ? query
        : query.withPlan(
            NodeExpressions.mapAllExpressions(
                createTemplate(),
                expression ->
                    ParameterValues.replaceParameters(
                        expression, parameter -> substitutes.get(parameter.index()))));
  }

  @Override
  public EvaluationContext getPlanningContext() {
    return evaluation;
  }

  private PlanNode createTemplate() {
    return hider.hideConstants(query.plan());
  }

  /** Optimizing such a plan takes little longer than computing its key. */
  private static boolean isPlainScan(PlanNode plan) {
    return plan instanceof Scan
        || ((plan instanceof Project || plan instanceof Filter)
            && isPlainScan(plan.getInputs().getFirst()));
  }

  /** Returns null if the plan is very large, or the optimizer may fold the time into it. */
  @Nullable FamilyKey tryCreateKey(PlanEnvironment environment) {
    ByteWriter bytes = new ByteWriter();
    RecordCodec.writeSubstituting(query.plan(), this::visitRecord, bytes);
    return isCacheable ? new FamilyKey(environment, ByteBuffer.wrap(bytes.toByteArray())) : null;
  }

  /** Once the plan is not cacheable, a null ends the traversal. */
  private @Nullable Object visitRecord(Object record) {
    isCacheable &=
        ++recordCount <= MAX_RECORD_COUNT
            && !(record instanceof Expression node && Repeatability.variesByStatement(node));
    if (!isCacheable) {
      return null;
    }
    if (record instanceof Scan scan) {
      tableIds.add(scan.table().tableId());
    }
    return record instanceof Expression node ? hider.hideOperands(node) : record;
  }

  private List<Object> listIndexes(Catalog current) {
    List<Object> indexes = new ArrayList<>();
    tableIds.forEach(tableId -> indexes.addAll(current.getIndexes(tableId)));
    return indexes;
  }
}
