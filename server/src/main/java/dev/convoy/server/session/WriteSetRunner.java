package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.convoy.cluster.Transaction;
import dev.convoy.optimizer.binder.WriteSetBinder.Form;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.session.WriteSetAttempt.Candidates;
import dev.convoy.server.session.WriteSetAttempt.Member;
import dev.convoy.server.session.WriteSetAttempt.Result;
import dev.convoy.server.statement.SessionSequences;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipelined write together with the writes that follow it, as one {@linkplain
 * WriteSetAttempt write set} for each table, and keeps the result of each until its turn. Any error
 * before that turn fails the transaction, so the write of a skipped statement never commits.
 *
 * <p>Once statements that ran out of order have met another transaction, they and their successors
 * run in order: each set then has consecutive statements with one table and distinct keys.
 *
 * <p>A set that fails is rolled back and run in smaller parts, until one statement raises the error
 * by itself.
 */
final class WriteSetRunner {
  private static final int MAX_TABLE_COUNT = 8;
  private static final int SPLIT_FACTOR = 4;

  /**
   * The classes of SQLSTATE for an unavailable node, which a smaller set would only await again.
   */
  private static final Set<String> UNAVAILABILITY_CLASSES = Set.of("08", "57", "58");

  private final SessionActivity activity;
  private final TransactionState transactions;
  private final StatementContexts contexts;
  private final WriteRetrier retrier;
  private final PreparedStatementRunner preparedRunner;
  private final PreparedWrites preparedWrites;
  private final Deque<WriteOutcome> outcomes = new ArrayDeque<>();
  // These four limit the wasted attempts, until the predicted writes have all run.
  private int maxMemberCount = Integer.MAX_VALUE;
  private boolean mayReorder = true;
  private int backoffLength;
  private int remainingBackoffCount;

  WriteSetRunner(
      SessionActivity activity,
      TransactionState transactions,
      StatementContexts contexts,
      WriteRetrier retrier,
      PreparedStatementRunner preparedRunner,
      PreparedWrites preparedWrites) {
    this.preparedWrites = preparedWrites;
    this.activity = activity;
    this.transactions = transactions;
    this.contexts = contexts;
    this.retrier = retrier;
    this.preparedRunner = preparedRunner;
  }

  /** Returns the result of {@code portal}, or null if its statement must run by itself. */
  @Nullable StatementResult tryRunInSet(Portal portal, StatementTrace trace) {
    List<Portal> followingWrites = portal.removeFollowingWrites();
    if (followingWrites.isEmpty()) {
      resetLimits();
    } else if (outcomes.isEmpty() && remainingBackoffCount-- <= 0) {

      runLargestSets(Iterables.concat(List.of(portal), followingWrites), trace);
    }
    WriteOutcome outcome = outcomes.pollFirst();
    if (outcome == null) {
      return null;
    }
    trace.setRowCount(outcome.rowCount());
    return outcome.result();
  }

  /** Returns the result of the next statement, if that has run in a set. */
  @Nullable StatementResult peekResult() {
    return outcomes.isEmpty() ? null : outcomes.getFirst().result();
  }

  /** Call when the transaction fails. */
  void discardResults() {
    outcomes.clear();
    transactions.getSequences().discardReturnedValues();
    resetLimits();
  }

  private void resetLimits() {
    maxMemberCount = Integer.MAX_VALUE;
    mayReorder = true;
    backoffLength = 0;
    remainingBackoffCount = 0;
  }

  private void runLargestSets(Iterable<Portal> portals, StatementTrace trace) {
    Candidates candidates = selectCandidates(portals, maxMemberCount);
    while (candidates.members().size() > 1) {
      candidates = selectCandidates(portals, runCandidates(candidates, trace));
    }
  }

  /**
   * Adds the outcomes of a prefix of {@code candidates}, or leaves no write and no further lock.
   * Returns the most statements for another attempt, or 0.
   */
  private int runCandidates(Candidates candidates, StatementTrace trace) {
    contexts.checkNotReadOnly();
    Transaction.Savepoint savepoint = transactions.getTransaction().createSavepoint();
    TemporaryTables.State temporaryState = transactions.getTemporaryTables().getState();
    try (SessionSequences.Attempt sequences = transactions.getSequences().startAttempt()) {
      try {
        return switch (runWithRetries(candidates, trace, sequences)) {
          case WriteSetAttempt.Finished(List<WriteOutcome> finished) -> {
            outcomes.addAll(finished);
            backoffLength = 0;
            yield 0;
          }
          case WriteSetAttempt.Shortened(int memberCount) -> {
            transactions.getTransaction().releaseLocksAfter(savepoint);
            if (memberCount <= 1) {
              backoffLength = 2 * backoffLength + 1;
              remainingBackoffCount = backoffLength / 2;
            }
            yield memberCount;
          }
        };
      } catch (WriteSetAttempt.ReorderingException _) {
        mayReorder = false;
      } catch (SqlException failure) {
        if (!canSplitAfter(failure)
            || (failure.getConflictReason() == ConflictReason.DEADLOCK && savepoint.holdsLocks())) {
          throw failure;
        }
        maxMemberCount = candidates.members().size() / SPLIT_FACTOR;
      }
      activity.getCanceller().checkCancellation();
      transactions.getTransaction().rollbackToSavepoint(savepoint);
      transactions.getTransaction().releaseLocksAfter(savepoint);
      transactions.getTemporaryTables().setState(temporaryState);
      sequences.returnValues();
      return maxMemberCount;
    }
  }

  /** Any error may be that of a later statement, unless it is about the time or the transaction. */
  private static boolean canSplitAfter(SqlException failure) {
    return !UNAVAILABILITY_CLASSES.contains(failure.getState().getCode().substring(0, 2))
        && failure.getState() != SqlState.LOCK_NOT_AVAILABLE
        && failure.getConflictReason() != ConflictReason.TRANSACTION_INVALID;
  }

  /** Returns the longest prefix of {@code portals} that has one form for each table name. */
  private Candidates selectCandidates(Iterable<Portal> portals, int maxCount) {
    List<Form> forms = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (Portal portal : Iterables.limit(portals, maxCount)) {
      ParsedStatement parsed = preparedRunner.getExecutableStatement(portal.getQuery());
      Form form = Form.tryCreate(parsed.statement());
      if (form == null) {
        break;
      }
      int setIndex = forms.indexOf(form);
      if (setIndex < 0) {
        String tableName = form.target().name().name();
        if (forms.size() == (mayReorder ? MAX_TABLE_COUNT : 1)
            || forms.stream().anyMatch(other -> other.target().name().name().equals(tableName))) {
          break;
        }
        setIndex = forms.size();
        forms.add(form);
      }
      members.add(new Member(members.size(), parsed, portal.getParameters(), setIndex));
    }
    return new Candidates(forms, members, mayReorder);
  }

  private Result runWithRetries(
      Candidates candidates, StatementTrace trace, SessionSequences.Attempt sequences) {
    AtomicReference<Result> result = new AtomicReference<>();
    var _ =
        retrier.runWrite(
            candidates.members().getFirst().getStatement(),
            trace,
            Successor.STATEMENT,
            context -> {
              sequences.returnValues();
              result.set(
                  new WriteSetAttempt(
                          contexts, preparedWrites, candidates, transactions.isRepeatableRead())
                      .runSets(context));
              return new StatementResult.Command("");
            });
    return requireNonNull(result.get());
  }
}
