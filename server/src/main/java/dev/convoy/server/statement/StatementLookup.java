package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.server.statement.ValueUse.Level;
import dev.convoy.types.Cancellation;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fetch plan of a parameterized SELECT by its text, so that it is not even bound. Its
 * values are its parameters, followed by its {@link SessionInputs}. The statement is bound without
 * its session, so a plan depends on nothing but the key and the definitions that it reads.
 */
final class StatementLookup implements PlanSelector.ValuedQuery {
  private static final int MAX_KEY_BYTES = 16 << 10;

  private final Statement.Select statement;
  private final List<Constant> parameters;
  private final StatementContext context;
  private final PlanCache cache;
  private final Catalog catalog;
  private TextKey key;
  private List<Constant> values;
  private @Nullable Analysis analysis;

  /** The caller must check the privileges for {@code reads}. */
  record Hit(SelectedPlan selected, List<RelationRead> reads) {}

  /** Roles share a key if the same {@code policies} apply to them. */
  private record TextKey(
      String sql,
      List<SqlType> parameterTypes,
      SearchPath searchPath,
      PlanEnvironment environment,
      Map<RelationRead, List<RowPolicy>> policies)
      implements PlanCache.Key<Analysis> {
    TextKey withPolicies(Map<RelationRead, List<RowPolicy>> newPolicies) {
      return new TextKey(sql, parameterTypes, searchPath, environment, newPolicies);
    }

    @Override
    public Class<Analysis> getEntryType() {
      return Analysis.class;
    }

    @Override
    public long estimateBytes() {
      return (long) Character.BYTES * sql.length();
    }
  }

  /** What is known about a text. {@code inputs} is null if it has no plan for all sessions. */
  private record Analysis(
      List<RelationRead> reads,
      @Nullable SessionInputs inputs,
      List<ValueUse> uses,
      QueryFamily family)
      implements PlanCache.Sized {
    @Override
    public long estimateBytes() {
      return family.estimateBytes();
    }
  }

  private StatementLookup(
      ParsedStatement parsed,
      List<Constant> parameters,
      StatementContext context,
      PlanEnvironment environment) {
    statement = (Statement.Select) parsed.statement();
    this.parameters = parameters;
    this.context = context;
    cache = context.node().planCache();
    catalog = environment.falseStatistics().applyTo(context.getCatalog());
    values = parameters;
    key =
        new TextKey(
            parsed.sql(),
            parameters.stream().map(Constant::type).toList(),
            context.getSearchPath(),
            environment,
            Map.of());
  }

  /**
   * Returns a plan from the second execution of {@code parsed} on. A session with temporary tables
   * resolves names differently, and gets none.
   */
  static Optional<Hit> findPlan(
      ParsedStatement parsed,
      List<Constant> parameters,
      StatementContext context,
      PlanningBasis basis) {
    Snapshot snapshot = context.snapshot();
    if ((parameters.isEmpty() && context.settings().getCustomValues().isEmpty())
        || basis.catalogVersion() < 0
        || parsed.sql().length() + QueryFamily.estimateBytes(parameters) > MAX_KEY_BYTES
        || !snapshot.getRepeatedKeyTableIds().isEmpty()
        || !snapshot.getCatalog().listTables(context.session().getTemporarySchema()).isEmpty()) {
      return Optional.empty();
    }
    PlanCache cache = context.node().planCache();
    Optional<Hit> hit =
        cache.isRecent(parsed.sql())
            ? context.callBinding(
                () ->
                    new StatementLookup(
                            parsed,
                            parameters,
                            context,
                            basis.createEnvironment(context.settings()))
                        .selectPlan())
            : Optional.empty();
    cache.recordExecution(parsed.sql(), hit.isPresent());
    return hit;
  }

  @Override
  public List<Constant> getValues() {
    return values;
  }

  @Override
  public List<ValueUse> getUses() {
    return requireNonNull(analysis).uses();
  }

  @Override
  public BoundQuery bindValues(List<Expression> substitutes) {
    Set<RelationRead> reads = new HashSet<>();
    BoundQuery query =
        bindStatement(
            substitutes.subList(0, parameters.size()),
            getInputs().createFunctions(context.evaluation()),
            reads);
    if (!reads.equals(new HashSet<>(requireNonNull(analysis).reads()))) {
      // The key lacks the policies of other relations.
      throw SqlException.createUnsupported("reusing a plan whose relations depend on a parameter");
    }
    List<Expression> inputs = substitutes.subList(parameters.size(), substitutes.size());
    return ErrorConfirmation.prepareQuery(
        query.withPlan(getInputs().replaceInputs(query.plan(), inputs)), getPlanningContext());
  }

  @Override
  public EvaluationContext getPlanningContext() {
    return context.evaluation().withoutClock();
  }

  private Optional<Hit> selectPlan() {
    Analysis current = getAnalysis();
    // The subqueries of policies read further relations, which can have policies too.
    for (var policies = mapPolicies(current.reads());
        policies.size() > key.policies().size();
        policies = mapPolicies(current.reads())) {
      key = key.withPolicies(policies);
      current = getAnalysis();
    }
    analysis = current;
    List<Constant> inputs = current.inputs() == null ? null : getInputs().evaluateInputs(context);
    if (inputs == null) {
      return Optional.empty();
    }
    values = ImmutableLists.concatenate(parameters, inputs);
    SelectedPlan selected =
        new PlanSelector(
                cache, current.family(), this, catalog, key.environment(), context.evaluation())
            .selectPlan(List.of(Level.BOUND, Level.KEY));
    return selected == null ? Optional.empty() : Optional.of(new Hit(selected, current.reads()));
  }

  private SessionInputs getInputs() {
    return requireNonNull(requireNonNull(analysis).inputs());
  }

  private Analysis getAnalysis() {
    Analysis known = cache.findEntry(key);
    if (known != null
        && known
            .family()
            .isValidFor(
                context.snapshot().getCatalog(),
                stored -> RelationRead.listDefinitions(known.reads(), stored))) {
      return known;
    }
    Analysis created = analyzeStatement();
    cache.putEntry(key, created);
    return created;
  }

  private Analysis analyzeStatement() {
    Set<RelationRead> reads = new LinkedHashSet<>();
    try {
      SessionInputs.Functions functions = new SessionInputs.Functions(context.evaluation());
      PlanNode bound = bindStatement(createParameters(), functions, reads).plan();
      SessionInputs inputs = functions.findInputs(bound);
      List<Expression> inputParameters = inputs.createParameters(parameters.size());
      List<ValueUse> uses =
          ValueUseAnalyzer.analyzePlan(
              inputs.replaceInputs(bound, inputParameters),
              parameters.size() + inputParameters.size(),
              catalog);
      boolean hasKey = uses.stream().anyMatch(use -> !use.keys().isEmpty());
      return new Analysis(
          List.copyOf(reads), hasKey ? inputs : null, uses, createFamily(reads, uses.size()));
    } catch (SqlException | EvaluationContext.MissingClockException _) {
      // Binding needs a value or the session. A real error recurs when the caller binds.
      Cancellation.checkCancellation();
      return new Analysis(List.of(), null, List.of(), createFamily(List.of(), 0));
    }
  }

  private QueryFamily createFamily(Collection<RelationRead> reads, int valueCount) {
    return new QueryFamily(
        RelationRead.listDefinitions(reads, context.snapshot().getCatalog()),
        valueCount,
        List.of());
  }

  /** The context decides the type of an untyped value, but only that of a constant. */
  private List<Expression> createParameters() {
    return IntStream.range(0, parameters.size())
        .<Expression>mapToObj(
            index -> {
              SqlType type = parameters.get(index).type();
              return type.kind() == TypeKind.UNKNOWN
                  ? new Constant(type, null)
                  : new Parameter(index, type);
            })
        .toList();
  }

  private BoundQuery bindStatement(
      List<Expression> substitutes, SqlFunctionProvider functions, Set<RelationRead> reads) {
    return SessionlessBinder.bindSelect(
        statement,
        substitutes,
        functions,
        key.policies(),
        catalog,
        key.searchPath(),
        getPlanningContext(),
        reads);
  }

  /** Returns the policies of those {@code reads} to which row security applies. */
  private Map<RelationRead, List<RowPolicy>> mapPolicies(List<RelationRead> reads) {
    Map<RelationRead, List<RowPolicy>> policies = new HashMap<>();
    for (RelationRead read : reads) {
      new PolicySelector(context)
          .findPolicies(read.schema(), read.name(), read.enclosingView())
          .ifPresent(found -> policies.put(read, found));
    }
    return policies;
  }
}
