package dev.convoy.server.statement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.settings.Setting;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs one SELECT statement, with a plan from another node if there is one. */
public final class SelectRunner {
  private static final int MIN_REMOTE_SCAN_COUNT = 2;
  private static final int MAX_RETAINED_NODE_COUNT = 32;
  private static final int MAX_VISITED_NODE_COUNT = 200;

  private final ParsedStatement parsed;
  private final Statement.Select statement;
  private final List<Constant> parameters;
  private final Supplier<Optional<RemotePlanning.PendingPlan>> planRequester;
  private Optional<RemotePlanning.PendingPlan> pendingPlan;

  /**
   * Call it before reading the snapshot. If the text shows several tables, the plan is requested at
   * once, so that the two round trips overlap.
   */
  public SelectRunner(
      ParsedStatement parsed,
      List<Constant> parameters,
      Supplier<Optional<RemotePlanning.PendingPlan>> planRequester) {
    this.parsed = parsed;
    statement = (Statement.Select) parsed.statement();
    this.parameters = parameters;
    this.planRequester = planRequester;
    pendingPlan =
        parsed.fromAndJoinCount() >= MIN_REMOTE_SCAN_COUNT ? planRequester.get() : Optional.empty();
  }

  public StatementResult.Rows runSelect(StatementContext context) {
    if (context.node().planCache().expectsPlan(parsed.sql())) {
      context.node().coordinator().checkShortQueryAdmission();
    }
    Supplier<BoundQuery> query =
        Suppliers.memoize(() -> (BoundQuery) context.bindStatement(statement, parameters));
    return context.settings().isEnabled(Setting.VERIFY_PLANS)
        ? PlanVerifier.verifySelect(context, query, () -> runAnyPlan(context, query))
        : runAnyPlan(context, query);
  }

  private StatementResult.Rows runAnyPlan(StatementContext context, Supplier<BoundQuery> query) {
    QueryRunner runner = new QueryRunner(context);
    Optional<StatementLookup.Hit> prepared =
        StatementLookup.findPlan(parsed, parameters, context, runner.getBasis())
            .filter(plan -> !needsColumnChecks(plan, context) && mayUseSchemas(plan, context));
    if (prepared.isPresent()) {
      checkReads(prepared.get(), context);
      if (prepared.get().selected().plan().found().estimates().size() <= MAX_RETAINED_NODE_COUNT) {
        context.trace().retainPlan();
      }
      return runner.runSelect(prepared.get().selected(), query);
    }
    if (pendingPlan.isEmpty()
        && runner.getBasis().mayPlanRemotely(context.settings())
        && hasSeveralScans(query.get().plan())) {
      pendingPlan = planRequester.get();
    }
    // Binding checks the privileges, and overlaps with the request.
    BoundQuery bound = query.get();
    return pendingPlan
        .flatMap(
            pending -> {
              runner.countPlanningRequest();
              return context
                  .trace()
                  .measurePhase(
                      Phase.PLANNING,
                      () ->
                          pending.awaitPlan(
                              bound,
                              context.snapshot().getCatalog(),
                              runner.getBasis().shardCount()));
            })
        .map(
            remote ->
                runner.runSelect(
                    new SelectedPlan(remote.toExecutablePlan(), ResultColumns.of(bound)), query))
        .orElseGet(() -> runner.runSelect(bound));
  }

  /** A plan does not record the columns that its statement names. */
  private boolean needsColumnChecks(StatementLookup.Hit plan, StatementContext context) {
    PrivilegeChecker checker =
        new PrivilegeChecker(
            context.authorizer(), context.getCatalog(), statement, context.trace());
    return plan.reads().stream()
        .anyMatch(
            read ->
                checker.findColumnListener(read.schema(), read.name(), read.enclosingView())
                    != null);
  }

  /** A plan does not record which of its names are in a policy, where they need no USAGE. */
  private static boolean mayUseSchemas(StatementLookup.Hit plan, StatementContext context) {
    return plan.reads().stream()
        .allMatch(
            read ->
                read.enclosingView() != null || context.authorizer().mayUseSchema(read.schema()));
  }

  /** Does what binding the statement in this session would. */
  private void checkReads(StatementLookup.Hit plan, StatementContext context) {
    context.trace().setParameters(parameters);
    List<ReadListener> listeners =
        List.of(
            new PrivilegeChecker(
                context.authorizer(), context.getCatalog(), statement, context.trace()),
            (schema, name, _) -> context.recordRead(new CatalogContents.Name(schema, name), true),
            new DamageChecker(context));
    listeners.forEach(listener -> plan.reads().forEach(read -> read.reportTo(listener)));
  }

  /** Visits few nodes, because a plan with shared inputs has exponentially many paths. */
  private static boolean hasSeveralScans(PlanNode plan) {
    return Streams.stream(Traverser.forTree(PlanNode::getInputs).breadthFirst(plan))
            .limit(MAX_VISITED_NODE_COUNT)
            .filter(Scan.class::isInstance)
            .count()
        >= MIN_REMOTE_SCAN_COUNT;
  }
}
