package dev.convoy.server.session;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.SubscriptionStatement;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.server.subscription.SubscriberSession;
import dev.convoy.server.subscription.SubscriptionStatements;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The session of a subscription. It is in {@code pg_stat_activity}, but its statements are in no
 * history.
 */
public final class InternalSession implements SubscriberSession, ClientChannel {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** How long a cancelled statement may take to drop its slot before the client is answered. */
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(10);

  private final Session session;
  private final StatementContexts contexts;
  private final TransactionState transactions;

  /** Whichever of the first commit and a cancellation comes first excludes the other. */
  private final AtomicReference<@Nullable Outcome> outcome = new AtomicReference<>();

  private enum Outcome {
    COMMITTING,
    CANCELLED
  }

  public InternalSession(NodeServices node, Role role, String subscriptionName) {
    String applicationName = "subscription " + subscriptionName;
    SessionActivity activity = node.sessions().registerInternal(role);
    activity.setIdleStatus("active", applicationName);
    session =
        new Session(node, activity, Settings.DEFAULTS.withValue(Setting.ENABLE_CACHE, "off"), this);
    contexts = session.getContexts();
    transactions = contexts.transactions();
    beginTransaction();
  }

  /** Runs the statement of a client's session in a transaction of its own. */
  static StatementResult runStatement(StatementContexts caller, SubscriptionStatement statement) {
    if (statement.action() != SubscriptionStatement.Action.WAIT) {
      caller.checkNotReadOnly();
      if (caller.transactions().getStatus() != TransactionStatus.IDLE
          || caller.transactions().hasWrites()) {
        throw new SqlException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            statement.getCommandTag() + " cannot run inside a transaction block");
      }
    }
    try {
      return runAttempt(caller, statement);
    } catch (SqlException failure) {
      if (statement.action() != SubscriptionStatement.Action.REFRESH
          || failure.getState() != SqlState.SERIALIZATION_FAILURE) {
        throw failure;
      }
      // The subscriber may have committed its failure at the change that the refresh is to follow.
      return runAttempt(caller, statement);
    }
  }

  private static StatementResult runAttempt(
      StatementContexts caller, SubscriptionStatement statement) {
    List<String> notices = new ArrayList<>();
    InternalSession internal =
        new InternalSession(caller.node(), caller.readCurrentRole(), statement.name());
    internal.runCancellably(
        caller.activity().getCanceller(),
        () ->
            new SubscriptionStatements(
                    caller.node().cluster(), caller.node().subscriptions(), internal, notices::add)
                .runStatement(statement));
    notices.forEach(notice -> caller.client().sendNotice(SqlState.SUCCESSFUL_COMPLETION, notice));
    return new StatementResult.Command(statement.getCommandTag());
  }

  /** Runs {@code action} on a thread that a cancellation can interrupt, and closes this session. */
  private void runCancellably(Canceller canceller, Runnable action) {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              try (var _ = this) {
                action.run();
              }
            },
            true);
    Thread thread = Thread.startVirtualThread(task);
    while (!task.isDone()) {
      try {
        canceller.checkCancellation();
      } catch (SqlException reason) {
        if (outcome.compareAndSet(null, Outcome.CANCELLED)) {
          session.getActivity().getCanceller().cancel(reason);
          thread.interrupt();
          Uninterruptibles.joinUninterruptibly(thread, CLEANUP_TIMEOUT);
          throw reason;
        }
      }
      Uninterruptibles.joinUninterruptibly(thread, POLL_INTERVAL);
    }
    if (task.state() == Future.State.FAILED) {
      throw SqlException.from(task.exceptionNow());
    }
  }

  private void beginTransaction() {
    session.startCommand();
    transactions.startStatement(SessionActivity.toMicroseconds(Instant.now()));
    transactions.beginBlock();
  }

  @Override
  public @Nullable Batch executeSql(String sql) {
    try (Portal portal = new Portal(prepareQuery(sql), List.of(), List.of())) {
      if (!(session.startPortal(portal, Successor.UNKNOWN) instanceof StatementResult.Rows)) {
        return null;
      }
      Batch batch = portal.fetchRows(Long.MAX_VALUE, true).readBatch();
      return batch == null ? null : batch.copy();
    }
  }

  private PreparedQuery prepareQuery(String sql) {
    return new PreparedQuery(Iterables.getOnlyElement(session.parseStatements(sql)), List.of());
  }

  @Override
  public Optional<SqlType> findType(String typeName) {
    return callInStatement(
        context -> {
          try {
            Statement.Bindable create =
                (Statement.Bindable)
                    SqlParser.parseStatements(
                            "CREATE TEMPORARY TABLE probe (value " + typeName + ")")
                        .getFirst()
                        .statement();
            return Optional.of(
                ((BoundStatement.CreateTable) context.bindStatement(create, List.of()))
                    .table()
                    .columns()
                    .getFirst()
                    .type());
          } catch (SqlException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public <T> T callInStatement(Function<StatementContext, T> action) {
    StatementContext context = startWrite(List.of());
    try (var _ = context.snapshot()) {
      return action.apply(context);
    }
  }

  @Override
  public StatementContext startWrite(Collection<Long> relationIds) {
    transactions.markWrites();
    StatementTrace trace = session.getActivity().startTrace("");
    session.getActivity().finishTrace(trace);
    while (true) {
      StatementContext context = contexts.openContext(trace);
      boolean isCurrent = false;
      try {
        isCurrent =
            relationIds.stream()
                .noneMatch(
                    relationId ->
                        context.acquireLock(
                                new RelationLock(relationId, LockMode.ROW_EXCLUSIVE), false)
                            == TableLocks.Outcome.ACQUIRED_AFTER_SNAPSHOT);
        if (isCurrent) {
          context.transaction().enableSmallSegments();
          return context;
        }
      } finally {
        if (!isCurrent) {
          context.snapshot().close();
        }
      }
    }
  }

  @Override
  public void commit() {
    if (outcome.compareAndExchange(null, Outcome.COMMITTING) == Outcome.CANCELLED) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement was cancelled");
    }
    var _ = transactions.commit();
    session.finishCommand();
    beginTransaction();
  }

  @Override
  public void rollBack() {
    transactions.rollBack();
    session.finishCommand();
    beginTransaction();
  }

  @Override
  public boolean isSubscriber() {
    return true;
  }

  @Override
  public void sendNotice(SqlState state, String message) {}

  @Override
  public InputStream openCopyInput(int columnCount, boolean isBinary) {
    return InputStream.nullInputStream();
  }

  @Override
  public void close() {
    session.finishCommand();
    session.close();
  }
}
