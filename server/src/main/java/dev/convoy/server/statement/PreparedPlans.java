package dev.convoy.server.statement;

import com.google.common.base.Ascii;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Placeholders;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.server.statement.ParameterUses.Use;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fetch plans of a node's parameterized queries, by their text. A hit is neither bound nor
 * optimized. A plan is right for all values of its <em>hidden</em> parameters, because it was bound
 * with {@link Placeholders} for them. The other values are part of its key. A frequent key is never
 * hidden, so it gets a plan of its own. Thread-safe.
 */
public final class PreparedPlans {
  private static final int MAX_KEY_BYTES = 16 << 10;
  private static final int STATEMENT_BYTES = 4096;
  private static final List<String> CLOCK_FUNCTIONS =
      List.of("now", "current_timestamp", "current_date", "localtimestamp", "localtime");

  private final Cache<Key, Analysis> analyses;
  private final Cache<Key, Optional<CachedPlan>> plans;
  // The hashes of recent texts: true if the last execution had a plan from here.
  private final Cache<Integer, Boolean> recentTexts =
      CacheBuilder.newBuilder().maximumSize(4096).build();

  /** {@code parameters} are constants and placeholders. */
  private record Key(
      String sql,
      SearchPath searchPath,
      PlanCache.Environment environment,
      Map<RemotePlan.RelationRead, List<RowPolicy>> policies,
      List<Expression> parameters) {
    Key withParameters(List<Expression> newParameters) {
      return new Key(sql, searchPath, environment, policies, newParameters);
    }

    Key withPolicies(Map<RemotePlan.RelationRead, List<RowPolicy>> newPolicies) {
      return new Key(sql, searchPath, environment, newPolicies, parameters);
    }
  }

  /**
   * What is known about a text for all values. {@code uses} is empty if it has no reusable plan.
   */
  private static final class Analysis {
    final List<ParameterUses.Parameter> uses;
    final Set<RemotePlan.RelationRead> reads;
    final SessionInputs inputs;
    // Null until the plans with and without hidden bounds have been compared.
    volatile @Nullable Use maxHiddenUse;

    Analysis(
        List<ParameterUses.Parameter> uses,
        Set<RemotePlan.RelationRead> reads,
        SessionInputs inputs) {
      this.reads = reads;
      this.inputs = inputs;
      this.uses = uses;
    }
  }

  /** The catalog version does not cover the spread keys and the readiness of indexes. */
  private static final class CachedPlan {
    final RemotePlan plan;
    private volatile WeakReference<Catalog> checkedCatalog = new WeakReference<>(null);
    // Each commit creates a catalog, but keeps these instances, which compare without a digest.
    private volatile @Nullable List<Object> checkedDefinitions;

    CachedPlan(RemotePlan plan) {
      this.plan = plan;
    }

    boolean isValidFor(Catalog catalog) {
      if (checkedCatalog.refersTo(catalog)) {
        return true;
      }
      List<Object> definitions = RemotePlan.listDefinitions(plan.reads(), catalog);
      boolean isValid = definitions.equals(checkedDefinitions) || plan.isValidFor(catalog);
      if (isValid) {
        checkedDefinitions = definitions;
        checkedCatalog = new WeakReference<>(catalog);
      }
      return isValid;
    }
  }

  PreparedPlans(long capacityBytes) {
    analyses =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes / 8)
            .<Key, Analysis>weigher((key, _) -> STATEMENT_BYTES + key.sql().length())
            .build();
    plans =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes - capacityBytes / 8)
            .<Key, Optional<CachedPlan>>weigher(
                (key, cached) ->
                    Ints.saturatedCast(
                        STATEMENT_BYTES
                            + estimateBytes(key.sql(), key.parameters())
                            + cached.map(found -> found.plan.entry().estimateBytes()).orElse(0L)))
            .build();
  }

  /** Returns whether the next execution of {@code sql} will probably need no planner. */
  public boolean expectsPlan(String sql) {
    return Boolean.TRUE.equals(recentTexts.getIfPresent(sql.hashCode()));
  }

  /**
   * Returns an executable plan, from the second execution of {@code parsed} on. A session with
   * temporary tables resolves names differently, and gets none.
   */
  Optional<RemotePlan> findPlan(
      ParsedStatement parsed,
      List<Constant> values,
      StatementContext context,
      PlanningBasis basis) {
    int textHash = parsed.sql().hashCode();
    if ((values.isEmpty() && context.settings().getCustomValues().isEmpty())
        || basis.catalogVersion() < 0
        || estimateBytes(parsed.sql(), values) > MAX_KEY_BYTES
        || !context
            .snapshot()
            .getCatalog()
            .listTables(context.session().getTemporarySchema())
            .isEmpty()) {
      return Optional.empty();
    }
    Boolean hadPlan = recentTexts.getIfPresent(textHash);
    Optional<RemotePlan> plan =
        hadPlan == null
            ? Optional.empty()
            : context.callBinding(
                () ->
                    new Lookup(parsed, values, context, basis.createEnvironment(context.settings()))
                        .findPlan());
    if (hadPlan == null || hadPlan != plan.isPresent()) {
      recentTexts.put(textHash, plan.isPresent());
    }
    return plan;
  }

  private static long estimateBytes(String sql, List<? extends Expression> parameters) {
    long byteCount = sql.length();
    for (Expression parameter : parameters) {
      byteCount +=
          parameter instanceof Constant constant
              ? BoxedValues.estimateBytes(constant.value())
              : Long.BYTES;
    }
    return byteCount;
  }

  /**
   * Returns whether {@code generic} has the operators of {@code specific}, and its scans restrict
   * the same columns of the same tables.
   */
  private static boolean hasSameShape(PlanNode generic, PlanNode specific) {
    if (generic instanceof Scan first && specific instanceof Scan second) {
      return first.table().equals(second.table())
          && listFilteredOrdinals(first).equals(listFilteredOrdinals(second));
    }
    return generic.getClass() == specific.getClass()
        && generic.getInputs().size() == specific.getInputs().size()
        && Streams.zip(
                generic.getInputs().stream(),
                specific.getInputs().stream(),
                PreparedPlans::hasSameShape)
            .allMatch(Boolean::booleanValue);
  }

  private static List<Integer> listFilteredOrdinals(Scan scan) {
    return Expressions.getConjuncts(scan.filter()).stream()
        .flatMap(conjunct -> Expressions.getColumns(conjunct).stream())
        .map(column -> scan.ordinals().get(scan.columns().indexOf(column)))
        .sorted()
        .toList();
  }

  /** One execution's use of the caches. */
  private final class Lookup {
    private final Statement.Select statement;
    // The values of these functions follow the parameters, and are treated like them.
    private final List<String> clockFunctions;
    private final int parameterCount;
    // The values of the session inputs are appended once the analysis has found them.
    private List<Constant> values;
    private final StatementContext context;
    private Key textKey;

    Lookup(
        ParsedStatement parsed,
        List<Constant> values,
        StatementContext context,
        PlanCache.Environment environment) {
      statement = (Statement.Select) parsed.statement();
      String lowerCaseSql = Ascii.toLowerCase(parsed.sql());
      clockFunctions = CLOCK_FUNCTIONS.stream().filter(lowerCaseSql::contains).toList();
      ExpressionFactory factory = new ExpressionFactory(context.evaluation());
      this.values =
          Stream.concat(
                  values.stream(),
                  clockFunctions.stream()
                      .map(name -> (Constant) factory.createCall(name, List.of())))
              .toList();
      this.context = context;
      parameterCount = values.size();
      // The context decides the type of an untyped value, but only that of a constant.
      textKey =
          new Key(
              parsed.sql(),
              context.getSearchPath(),
              environment,
              Map.of(),
              mapValues(
                  (index, value) ->
                      value.type().kind() == TypeKind.UNKNOWN
                          ? new Constant(value.type(), null)
                          : Placeholders.create(index, value.type())));
    }

    private Analysis getAnalysis() {
      Analysis analysis = analyses.getIfPresent(textKey);
      if (analysis == null) {
        Set<RemotePlan.RelationRead> reads = new HashSet<>();
        SessionInputs inputs = new SessionInputs(mapClockValues(textKey));
        Optional<List<ParameterUses.Parameter>> uses =
            tryPlanning(
                () -> {
                  PlanNode plan = bindQuery(textKey, inputs, reads).plan();
                  return Optional.of(
                      ParameterUses.analyzePlan(
                          plan, values.size() + inputs.getInputCount(), getCatalog()));
                });
        analysis =
            new Analysis(uses.orElse(List.of()), uses.isPresent() ? reads : Set.of(), inputs);
        analyses.put(textKey, analysis);
      }
      return analysis;
    }

    /** Returns false if an input has no value. */
    private boolean tryAddInputs(SessionInputs inputs) {
      List<Constant> inputValues = tryPlanning(() -> inputs.evaluateInputs(context)).orElse(null);
      if (inputValues != null && !inputValues.isEmpty()) {
        List<Expression> parameters = textKey.parameters();
        values = ImmutableLists.concatenate(values, inputValues);
        textKey =
            textKey.withParameters(
                mapValues(
                    (index, value) ->
                        index < parameters.size()
                            ? parameters.get(index)
                            : Placeholders.create(index, value.type())));
      }
      return inputValues != null;
    }

    Optional<RemotePlan> findPlan() {
      Analysis analysis = getAnalysis();
      // The subqueries of policies read further relations, which can have policies too.
      for (var policies = RemotePlan.mapPolicies(analysis.reads, context);
          policies.size() > textKey.policies().size();
          policies = RemotePlan.mapPolicies(analysis.reads, context)) {
        textKey = textKey.withPolicies(policies);
        analysis = getAnalysis();
      }
      if (analysis.uses.isEmpty() || !tryAddInputs(analysis.inputs)) {
        return Optional.empty();
      }
      Use maxUse = analysis.maxHiddenUse;
      Optional<RemotePlan> plan = getPlan(analysis, Objects.requireNonNullElse(maxUse, Use.KEY));
      if (maxUse == null && plan.isPresent()) {
        // Without its bounds, a query may lose a partial index or a derived filter.
        PlanNode root = plan.get().entry().executable().root();
        analysis.maxHiddenUse =
            getPlan(analysis, Use.BOUND)
                    .filter(generic -> hasSameShape(generic.entry().executable().root(), root))
                    .isPresent()
                ? Use.BOUND
                : Use.KEY;
      }
      return plan;
    }

    private List<Expression> mapValues(BiFunction<Integer, Constant, Expression> mapper) {
      return IntStream.range(0, values.size())
          .mapToObj(index -> mapper.apply(index, values.get(index)))
          .toList();
    }

    private Optional<RemotePlan> getPlan(Analysis analysis, Use maxUse) {
      Key key =
          textKey.withParameters(
              mapValues(
                  (index, value) ->
                      analysis.uses.get(index).canHide(value, maxUse)
                          ? textKey.parameters().get(index)
                          : value));
      Optional<CachedPlan> cached = plans.getIfPresent(key);
      if (cached == null
          || (cached.isPresent() && !cached.get().isValidFor(context.snapshot().getCatalog()))) {
        cached = tryPlanning(() -> createPlan(key, analysis)).map(CachedPlan::new);
        plans.put(key, cached);
      }
      return cached.map(
          found ->
              found.plan.withEntry(
                  found.plan.entry().withRoot(fillNode(found.plan.entry().executable().root()))));
    }

    private Catalog getCatalog() {
      return textKey.environment().falseStatistics().applyTo(context.getCatalog());
    }

    private Map<String, Expression> mapClockValues(Key key) {
      Map<String, Expression> valuesByFunction = new HashMap<>();
      clockFunctions.forEach(
          name ->
              valuesByFunction.put(
                  name, key.parameters().get(parameterCount + valuesByFunction.size())));
      return valuesByFunction;
    }

    /** An input that {@code key} lacks becomes a placeholder. */
    private BoundQuery bindQuery(
        Key key, SessionInputs inputs, Set<RemotePlan.RelationRead> reads) {
      BoundQuery query =
          RemotePlan.bindWithoutSession(
              statement,
              key.parameters().subList(0, parameterCount),
              inputs,
              key.policies(),
              getCatalog(),
              key.searchPath(),
              context.evaluation().withoutClock(),
              reads);
      int offset = parameterCount + clockFunctions.size();
      PlanNode plan =
          inputs.replaceInputs(
              query.plan(),
              (index, type) ->
                  offset + index < key.parameters().size()
                      ? key.parameters().get(offset + index)
                      : Placeholders.create(offset + index, type));
      return query.withPlan(plan);
    }

    private Optional<RemotePlan> createPlan(Key key, Analysis analysis) {
      Set<RemotePlan.RelationRead> reads = new LinkedHashSet<>();
      BoundQuery query =
          ErrorConfirmation.prepareQuery(
              bindQuery(key, new SessionInputs(mapClockValues(key), analysis.inputs), reads),
              context.evaluation().withoutClock());
      if (!analysis.reads.containsAll(reads)) {
        // The key lacks the policies of the other relations.
        return Optional.empty();
      }
      Optimizer optimizer =
          new Optimizer(
              query.plan(),
              query.ids(),
              getCatalog(),
              key.environment().settings(),
              context.evaluation().withoutClock());
      return optimizer
          .findFetchPlan()
          .map(
              found ->
                  RemotePlan.create(
                      query,
                      reads,
                      context.snapshot().getCatalog(),
                      new PlanCache.Entry(
                          found, optimizer.addLimits(found, key.environment().replanRowCount()))));
    }

    /**
     * Returns nothing if {@code planning} needs a hidden value, the clock or the session. A real
     * error recurs when the caller binds the query.
     */
    private <T> Optional<T> tryPlanning(Supplier<Optional<T>> planning) {
      try {
        return planning.get();
      } catch (SqlException | EvaluationContext.MissingClockException _) {
        Cancellation.checkCancellation();
        return Optional.empty();
      }
    }

    private PlanNode fillNode(PlanNode node) {
      return NodeExpressions.mapExpressions(
          node.withInputs(node.getInputs().stream().map(this::fillNode).toList()),
          this::fillExpression);
    }

    private Expression fillExpression(Expression expression) {
      return !Expressions.containsMatch(expression, Placeholders::isPlaceholder)
          ? expression
          : ConstantEvaluator.foldConstants(
              Expressions.rewrite(
                  expression,
                  part ->
                      Placeholders.isPlaceholder(part)
                          ? values.get(Placeholders.getIndex((Call) part))
                          : part),
              context.evaluation());
    }
  }
}
