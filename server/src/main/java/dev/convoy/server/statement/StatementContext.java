package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.DefinitionRules;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.local.ResidentTables;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.server.system.SystemContext;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The environment of one attempt of a statement. */
public record StatementContext(
    NodeServices node,
    Transaction transaction,
    Snapshot snapshot,
    Authorizer authorizer,
    SessionActivity session,
    StatementTrace trace,
    Settings settings,
    EvaluationContext evaluation,
    ClientChannel client,
    ResidentTables residentTables,
    SessionSequences sequences) {
  public Catalog getCatalog() {
    return new SystemCatalog(
        snapshot.getCatalog(), session.getTemporarySchema(), residentTables.getResidentRows());
  }

  public SearchPath getSearchPath() {
    return authorizer.resolveSearchPath(settings.getValue(Setting.SEARCH_PATH));
  }

  ObjectNames getObjectNames() {
    return getSystemFunctions().getObjectNames();
  }

  SystemFunctions getSystemFunctions() {
    return new SystemFunctions(session, settings, snapshot, this::getSearchPath);
  }

  public SystemContext getSystemContext() {
    return new SystemContext(
        node.nodeId(),
        node.cluster(),
        authorizer,
        snapshot,
        node.queryLog(),
        node.sessions(),
        session,
        trace,
        settings,
        node.workload(),
        node.subscriptions(),
        () -> PlanningBasis.of(snapshot, node).createEnvironment(settings).settings());
  }

  /** Binds a statement that takes no locks. */
  public BoundStatement bindStatement(Statement.Bindable statement, List<Constant> parameters) {
    Set<CatalogContents.Name> names = new HashSet<>();
    BoundStatement bound = bindStatement(statement, parameters, names);
    if (bound instanceof BoundQuery || bound instanceof BoundStatement.CopyTo) {
      names.forEach(name -> recordRead(name, true));
    }
    return bound;
  }

  /**
   * Adds the relations that the statement reads to {@code readNames}, also if binding then fails.
   */
  public BoundStatement bindStatement(
      Statement.Bindable statement,
      List<Constant> parameters,
      Set<CatalogContents.Name> readNames) {
    if (statement instanceof Statement.Refresh refresh && refresh.withData()) {
      return bindRefresh(refresh, readNames);
    }
    BoundStatement bound = bindReads(statement, parameters, readNames);
    checkChanges(statement, parameters, bound);
    return bound;
  }

  /** The session's role resolves the name and must own the view. The query is the owner's. */
  private BoundStatement bindRefresh(
      Statement.Refresh refresh, Set<CatalogContents.Name> readNames) {
    RelationDescriptor.Table view =
        ((BoundStatement.Refresh)
                bindStatement(
                    new Statement.Refresh(refresh.name(), false, false), List.of(), readNames))
            .object();
    return forOwner(view)
        .bindReads(
            new Statement.Refresh(
                new QualifiedName(view.schema(), view.name()), refresh.isConcurrent(), true),
            List.of(),
            readNames);
  }

  /** Returns the context in which the code of {@code object} runs as its owner. */
  StatementContext forOwner(RelationDescriptor object) {
    Authorizer owner = authorizer.forOwner(Securable.of(object));
    return new StatementContext(
        node,
        transaction,
        snapshot,
        owner,
        session,
        trace,
        settings.withValue(Setting.ROLE, owner.getRoleName()),
        evaluation,
        client,
        residentTables,
        sequences);
  }

  /** Makes the functions with side effects act in this context, and as its role. */
  public void activate() {
    session.setStatementRole(authorizer.getRole());
    sequences.startStatement(this);
  }

  /** Binds {@code statement}, and checks what it reads but not what it changes. */
  private BoundStatement bindReads(
      Statement.Bindable statement,
      List<Constant> parameters,
      Set<CatalogContents.Name> readNames) {
    PrivilegeChecker checker = new PrivilegeChecker(authorizer, getCatalog(), statement, trace);
    DamageChecker damageChecker = new DamageChecker(this);
    ReadListener listener =
        new ReadListener() {
          @Override
          public @Nullable IntConsumer findColumnListener(
              String schema, String name, @Nullable ViewDescriptor enclosingView) {
            return checker.findColumnListener(schema, name, enclosingView);
          }

          @Override
          public void handleRead(
              String schema, String name, @Nullable ViewDescriptor enclosingView) {
            checker.handleRead(schema, name, enclosingView);
            addRead(schema, name, enclosingView);
          }

          @Override
          public void handlePolicyRead(
              String schema, String name, @Nullable ViewDescriptor enclosingView) {
            checker.handlePolicyRead(schema, name, enclosingView);
            addRead(schema, name, enclosingView);
          }

          @Override
          public void handleSchemaUse(String schema) {
            checker.handleSchemaUse(schema);
          }

          private void addRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {
            damageChecker.handleRead(schema, name, enclosingView);
            readNames.add(new CatalogContents.Name(schema, name));
          }
        };
    Binder binder = createBinder();
    BoundStatement bound;
    try {
      bound =
          callBinding(
              () ->
                  binder.bind(
                      statement, parameters, listener, PolicySelector.createFor(this, statement)));
    } catch (SqlException failure) {
      if (settings().isEnabled(Setting.CHECK_FUNCTION_BODIES) || StoredViews.isTransient(failure)) {
        throw failure;
      }
      bound =
          callBinding(() -> binder.bindWithoutBodies(statement, listener, isRestoring()))
              .orElseThrow(() -> failure);
    }
    return bound;
  }

  /** Raises an error unless the session may make the changes of {@code bound}. */
  public void checkChanges(
      Statement.Bindable statement, List<Constant> parameters, BoundStatement bound) {
    new PrivilegeChecker(authorizer, getCatalog(), statement, trace).checkChanges(bound);
    new DamageChecker(this).checkChanges(bound);
    new SubscribedTableGuard(this).checkChanges(bound);
    trace.setParameters(parameters);
  }

  boolean isRestoring() {
    return !settings().getValue(Setting.RESTORE_MODE).equals("off");
  }

  public Binder createBinder() {
    return new Binder(
        getCatalog(),
        getSearchPath(),
        evaluation,
        getSystemFunctions(),
        authorizer::checkUsage,
        new DefinitionRules(settings().isEnabled(Setting.KEEP_ARGUMENT_COLLATION), isRestoring()));
  }

  /** As {@link #callInSlices}, and counts the time as planning. */
  public <T> T callBinding(Supplier<T> binding) {
    return trace.measurePhase(Phase.PLANNING, () -> callInSlices(binding));
  }

  /** See {@link TableLocks#acquireLock}. A cancellation of the statement ends the wait. */
  public TableLocks.Outcome acquireLock(RelationLock lock, boolean isNoWait) {
    return transaction
        .getLocks()
        .acquireLock(lock, isNoWait, session.getCanceller()::checkCancellation);
  }

  /** See {@link Transaction#recordRead}. */
  public void recordRead(CatalogContents.Name name, boolean includesRows) {
    findRelationId(name).ifPresent(relationId -> transaction.recordRead(relationId, includesRows));
  }

  /**
   * Returns nothing for a relation that no other session can change: a system or temporary one. The
   * storage of an index stands for its table.
   */
  Optional<Long> findRelationId(CatalogContents.Name name) {
    if (TemporarySchema.isTemporary(name.schema())) {
      return Optional.empty();
    }
    CatalogContents contents = snapshot.getContents();
    return contents
        .findRelation(name)
        .or(
            () ->
                snapshot
                    .getCatalog()
                    .findTable(name.schema(), name.name())
                    .flatMap(storage -> contents.findIndex(storage.tableId()))
                    .flatMap(index -> contents.findRelationOfTable(index.descriptor().tableId())))
        .map(RelationDescriptor::relationId);
  }

  /**
   * Calls {@code action}, which computes without blocking, and shares the cores with other
   * sessions.
   */
  <T> T callInSlices(Supplier<T> action) {
    return node.sessionScheduler().callInSlices(session.getCanceller()::checkCancellation, action);
  }

  void sendNotice(String message) {
    client.sendNotice(SqlState.SUCCESSFUL_COMPLETION, message);
  }

  /** Waits until the statement's writes so far can no longer fail by themselves. */
  public void finishWrites() {
    if (trace.endsTransaction()) {
      transaction.flush();
    } else {
      transaction.bufferWrites();
    }
    trace.setSnapshotVersion(snapshot.getVersion());
  }

  /** See {@link Transaction#confirmSnapshot}. */
  public void confirmSnapshot() {
    transaction.confirmSnapshot();
    trace.setSnapshotVersion(snapshot.getVersion());
  }
}
