package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.convoy.cluster.Transaction;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.WriteSetBinder;
import dev.convoy.optimizer.binder.WriteSetBinder.Form;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.statement.OutdatedWriteChecker;
import dev.convoy.server.statement.PolicySelector;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.HeapShare;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.ValueMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipelined write together with the writes that follow it, as one {@linkplain WriteSetBinder
 * write set} for each table, and keeps the result of each until its turn. Any error before that
 * turn fails the transaction, so the write of a skipped statement never commits.
 *
 * <p>Statements that repeat a key run in further rounds, so that each key sees its statements in
 * order.
 *
 * <p>A set that fails is rolled back and run in smaller parts, until one statement raises the error
 * by itself.
 */
final class WriteSetRunner {
  private static final int MAX_TABLE_COUNT = 8;
  private static final int SPLIT_FACTOR = 4;

  /** A Bind message of a few bytes can stand for a statement of any size. */
  private static final long MAX_SET_BYTES = HeapShare.POOL.getBytes() / 16;

  /** Each round binds all statements that remain. */
  private static final int MAX_DEFERRED_COUNT = 256;

  /** The classes of SQLSTATE that a single statement, or the size of a set, can cause. */
  private static final Set<String> STATEMENT_ERROR_CLASSES =
      Set.of("0A", "21", "22", "23", "3F", "40", "42", "53", "54");

  /** {@code setIndex} is the index of the statement's form in {@link Candidates#forms}. */
  private record Member(
      int position, ParsedStatement parsed, List<Constant> parameters, int setIndex) {
    Statement.Bindable getStatement() {
      return (Statement.Bindable) parsed.statement();
    }
  }

  private record Candidates(List<Form> forms, List<Member> members) {}

  private record Round(Map<Integer, WriteOutcome> outcomesByPosition, List<Member> deferred) {}

  private final SessionActivity activity;
  private final TransactionState transactions;
  private final StatementContexts contexts;
  private final WriteRetrier retrier;
  private final PreparedStatementRunner preparedRunner;
  private final PreparedWrites preparedWrites;
  private final Deque<WriteOutcome> outcomes = new ArrayDeque<>();
  // These three limit the wasted attempts, until the predicted writes have all run.
  private int maxMemberCount = Integer.MAX_VALUE;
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
    resetLimits();
  }

  private void resetLimits() {
    maxMemberCount = Integer.MAX_VALUE;
    backoffLength = 0;
    remainingBackoffCount = 0;
  }

  private void runLargestSets(Iterable<Portal> portals, StatementTrace trace) {
    for (Candidates candidates = selectCandidates(portals);
        candidates.members().size() > 1;
        candidates = selectCandidates(portals)) {
      contexts.checkNotReadOnly();
      Transaction.Savepoint savepoint = transactions.getTransaction().createSavepoint();
      TemporaryTables.State temporaryState = transactions.getTemporaryTables().getState();
      try {
        runWithRetries(candidates, trace);
        backoffLength = outcomes.isEmpty() ? 2 * backoffLength + 1 : 0;
        remainingBackoffCount = backoffLength / 2;
        return;
      } catch (SqlException failure) {
        outcomes.clear();
        if (!canSplitAfter(failure)
            || (failure.getConflictReason() == ConflictReason.DEADLOCK && savepoint.holdsLocks())) {
          throw failure;
        }
        transactions.getTransaction().rollbackToSavepoint(savepoint);
        transactions.getTransaction().releaseLocksAfter(savepoint);
        transactions.getTemporaryTables().setState(temporaryState);
        maxMemberCount = candidates.members().size() / SPLIT_FACTOR;
      }
    }
  }

  private boolean canSplitAfter(SqlException failure) {
    return activity.getCanceller().getReason() == null
        && STATEMENT_ERROR_CLASSES.contains(failure.getState().getCode().substring(0, 2))
        && failure.getConflictReason() != ConflictReason.TRANSACTION_INVALID;
  }

  /** Returns the longest prefix of {@code portals} that has one form for each table name. */
  private Candidates selectCandidates(Iterable<Portal> portals) {
    List<Form> forms = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (Portal portal : Iterables.limit(portals, maxMemberCount)) {
      ParsedStatement parsed = preparedRunner.getExecutableStatement(portal.getQuery());
      Form form = Form.tryCreate(parsed.statement());
      if (form == null) {
        break;
      }
      int setIndex = forms.indexOf(form);
      if (setIndex < 0) {
        String tableName = form.target().name().name();
        if (forms.size() == MAX_TABLE_COUNT
            || forms.stream().anyMatch(other -> other.target().name().name().equals(tableName))) {
          break;
        }
        setIndex = forms.size();
        forms.add(form);
      }
      members.add(new Member(members.size(), parsed, portal.getParameters(), setIndex));
    }
    return new Candidates(forms, members);
  }

  /** Adds the outcomes of a prefix of {@code candidates}, unless that is one statement. */
  private void runWithRetries(Candidates candidates, StatementTrace trace) {
    SortedMap<Integer, WriteOutcome> outcomesByPosition = new TreeMap<>();
    for (Candidates remaining = candidates; !remaining.members().isEmpty(); ) {
      Candidates current = remaining;
      AtomicReference<Round> round = new AtomicReference<>();
      var _ =
          retrier.runWrite(
              current.members().getFirst().getStatement(),
              trace,
              Successor.STATEMENT,
              context ->
                  StatementResult.runCommand(
                      "",
                      () -> round.set(runAttempt(current, outcomesByPosition.isEmpty(), context))));
      Round finished = requireNonNull(round.get());
      outcomesByPosition.putAll(finished.outcomesByPosition());
      remaining = new Candidates(candidates.forms(), finished.deferred());
    }
    outcomes.addAll(outcomesByPosition.values());
  }

  /** The first statement of each set checks the privileges and takes the locks for all. */
  private Round runAttempt(
      Candidates candidates, boolean isFirstRound, StatementContext firstContext) {
    SortedMap<Integer, LockedStatement> locked = new TreeMap<>();
    try (MemoryReservation memory =
        firstContext.node().sessionMemory().resources().createReservation()) {
      StatementContext context = firstContext;
      for (Member member : candidates.members()) {
        if (!locked.containsKey(member.setIndex())) {
          LockedStatement first =
              LockedStatement.bindAndLock(
                  member.getStatement(),
                  member.parameters(),
                  preparedWrites.createBinder(member.parsed(), member.parameters()),
                  context,
                  () -> contexts.openContext(firstContext.trace()));
          locked.put(member.setIndex(), first);
          context = first.context();
        }
      }
      if (isFirstRound && hasOutdatedMember(candidates, locked, context)) {
        return new Round(Map.of(), List.of());
      }
      return runSets(candidates, isFirstRound, locked, context, memory);
    } finally {
      locked.values().forEach(LockedStatement::close);
    }
  }

  /** Such a statement must run by itself, so that it gets its own 40001. */
  private static boolean hasOutdatedMember(
      Candidates candidates, Map<Integer, LockedStatement> locked, StatementContext context) {
    return context.transaction().getLocks().findSchemaVersions().isPresent()
        && !candidates.members().stream()
            .allMatch(
                member ->
                    new OutdatedWriteChecker(context, member.getStatement(), member.parameters())
                        .isCurrent(requireNonNull(locked.get(member.setIndex())).bound()));
  }

  /** A later statement may propose the key that ON CONFLICT DO UPDATE has assigned. */
  private static boolean changesConflictingKeys(BoundStatement bound) {
    return bound instanceof BoundStatement.Write write
        && write.hasConflictClause()
        && !write.keepsKeys();
  }

  /**
   * Runs the statements that commute. Only the first round may leave statements to run by
   * themselves: a later one has run their successors.
   */
  private Round runSets(
      Candidates candidates,
      boolean isFirstRound,
      SortedMap<Integer, LockedStatement> locked,
      StatementContext context,
      MemoryReservation memory) {
    if (locked.values().stream()
        .anyMatch(
            first ->
                first.bound() instanceof BoundStatement.Write write
                    && new PolicySelector(context).isRestricted(write.table()))) {
      if (isFirstRound) {
        return new Round(Map.of(), List.of());
      }
      throw SqlException.createUnsupported("a write set under row security");
    }
    List<WriteSetBinder> binders =
        candidates.forms().stream().map(context.createBinder()::createWriteSetBinder).toList();
    List<Member> deferred = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    boolean isComplete =
        context.callBinding(
            () ->
                candidates.members().stream()
                    .allMatch(
                        member ->
                            deferred.size() < MAX_DEFERRED_COUNT
                                && tryReserveMemory(binders, memory)
                                && !changesConflictingKeys(
                                    requireNonNull(locked.get(member.setIndex())).bound())
                                && switch (binders
                                    .get(member.setIndex())
                                    .addStatement(member.getStatement(), member.parameters())) {
                                  case ADDED -> members.add(member);
                                  case DEFERRED -> deferred.add(member);
                                  case REFUSED -> false;
                                }));
    SortedMap<Integer, BoundStatement.Write> writes =
        (isFirstRound ? members.size() > 1 : isComplete)
            ? context.callBinding(() -> createWrites(binders, members))
            : Collections.emptySortedMap();
    if (writes.isEmpty()) {
      if (isFirstRound) {
        return new Round(Map.of(), List.of());
      }
      throw SqlException.createUnsupported(
          "a write set whose statements change between its rounds");
    }

    Map<Integer, Iterator<WriteOutcome>> outcomesBySet = new HashMap<>();
    writes.forEach(
        (setIndex, write) -> {
          StatementResult.Rows rows = (StatementResult.Rows) new RowWriter(context).runWrite(write);
          int statementCount = binders.get(setIndex).getStatementCount();
          outcomesBySet.put(setIndex, WriteOutcome.splitRows(rows, statementCount).iterator());
        });
    context.transaction().flush();
    Maps.filterKeys(locked, outcomesBySet::containsKey)
        .values()
        .forEach(LockedStatement::recordReads);
    Map<Integer, WriteOutcome> outcomesByPosition = new HashMap<>();
    members.forEach(
        member ->
            outcomesByPosition.put(
                member.position(), requireNonNull(outcomesBySet.get(member.setIndex())).next()));
    return new Round(outcomesByPosition, deferred);
  }

  /** Returns whether the sets may take another statement. Raises 53200, which splits them. */
  private static boolean tryReserveMemory(List<WriteSetBinder> binders, MemoryReservation memory) {
    long byteCount = 0;
    for (WriteSetBinder binder : binders) {
      byteCount += binder.getByteCount();
    }
    memory.resize(byteCount - byteCount % ValueMemory.MIN_RESERVED_BYTES);
    return byteCount < MAX_SET_BYTES;
  }

  /** Returns the writes by set index, or none if {@code members} must run one at a time. */
  private static SortedMap<Integer, BoundStatement.Write> createWrites(
      List<WriteSetBinder> binders, List<Member> members) {
    SortedMap<Integer, BoundStatement.Write> writes = new TreeMap<>();
    Set<String> sequenceNames = new HashSet<>();
    List<Integer> setsWithSequences = new ArrayList<>();
    for (int setIndex = 0; setIndex < binders.size(); setIndex++) {
      if (binders.get(setIndex).getStatementCount() > 0) {
        int sequenceCount = sequenceNames.size();
        BoundStatement.Write write = binders.get(setIndex).tryCreateWrite(sequenceNames);
        if (write == null) {
          return Collections.emptySortedMap();
        }
        writes.put(setIndex, write);
        if (sequenceNames.size() > sequenceCount) {
          setsWithSequences.add(setIndex);
        }
      }
    }
    // A later lastval returns the value of the set that runs last.
    for (Member member : members.reversed()) {
      if (setsWithSequences.contains(member.setIndex())) {
        return member.setIndex() == setsWithSequences.getLast()
            ? writes
            : Collections.emptySortedMap();
      }
    }
    return writes;
  }
}
