package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.WriteSetBinder;
import dev.convoy.optimizer.binder.WriteSetBinder.Form;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.statement.OutdatedWriteChecker;
import dev.convoy.server.statement.PolicySelector;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.HeapShare;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.ValueMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One attempt to run a prefix of pipelined writes as {@linkplain WriteSetBinder write sets}.
 *
 * <p>One set of distinct keys is like one statement. Several sets, and the further <em>rounds</em>
 * for repeated keys, <em>reorder</em> the statements. That has the results of their order only if
 * all read one snapshot and none waits for a row, so such an attempt ends when it meets another
 * transaction. See journal/decisions/transactions/batch_order.md.
 */
final class WriteSetAttempt {
  /** A Bind message of a few bytes can stand for a statement of any size. */
  private static final long MAX_SET_BYTES = HeapShare.POOL.getBytes() / 16;

  /** Each round binds all statements that remain. */
  private static final int MAX_DEFERRED_COUNT = 256;

  /** {@code setIndex} is the index of the statement's form in {@link Candidates#forms}. */
  record Member(int position, ParsedStatement parsed, List<Constant> parameters, int setIndex) {
    Statement.Bindable getStatement() {
      return (Statement.Bindable) parsed.statement();
    }
  }

  /** Without {@code mayReorder}, there is one form, and a repeated key ends the prefix. */
  record Candidates(List<Form> forms, List<Member> members, boolean mayReorder) {}

  sealed interface Result {}

  /** The outcomes of a prefix of at least two statements. */
  record Finished(List<WriteOutcome> outcomes) implements Result {}

  /** Nothing is written. The attempt has locked tables that the usable prefix does not write. */
  record Shortened(int memberCount) implements Result {}

  /** Reordered statements have met another transaction. The caller must roll them back. */
  static final class ReorderingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ReorderingException(SqlException conflict) {
      super(conflict);
    }
  }

  /** {@code writes} is by set index, and empty if {@code members} cannot run together. */
  private record Round(
      List<Member> members,
      List<Member> deferred,
      SortedMap<Integer, BoundStatement.Write> writes) {}

  private final StatementContexts contexts;
  private final PreparedWrites preparedWrites;
  private final Candidates candidates;
  private final boolean isRepeatableRead;
  private final SortedMap<Integer, LockedStatement> locked = new TreeMap<>();
  private final SortedMap<Integer, WriteOutcome> outcomesByPosition = new TreeMap<>();

  WriteSetAttempt(
      StatementContexts contexts,
      PreparedWrites preparedWrites,
      Candidates candidates,
      boolean isRepeatableRead) {
    this.contexts = contexts;
    this.preparedWrites = preparedWrites;
    this.candidates = candidates;
    this.isRepeatableRead = isRepeatableRead;
  }

  Result runSets(StatementContext firstContext) {
    try (MemoryReservation memory =
        firstContext.node().sessionMemory().resources().createReservation()) {
      StatementContext context = lockTables(firstContext);
      if (hasOutdatedMember(context) || hasRowSecurity(context)) {
        return new Shortened(0);
      }
      Round first = bindRound(candidates.members(), context, memory);
      if (first.writes().isEmpty()) {
        return new Shortened(0);
      }
      if (first.writes().size() < locked.size()) {
        return new Shortened(first.members().size() + first.deferred().size());
      }
      if (first.writes().size() == 1 && first.deferred().isEmpty()) {
        runWrites(first, context, _ -> true);
      } else {
        runReordered(first, context, memory);
      }
      locked.values().forEach(LockedStatement::recordReads);
      return new Finished(List.copyOf(outcomesByPosition.values()));
    } finally {
      locked.values().forEach(LockedStatement::close);
    }
  }

  /** The first statement of each set checks the privileges and takes the locks for all. */
  private StatementContext lockTables(StatementContext firstContext) {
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
    return context;
  }

  /** Such a statement must run by itself, so that it gets its own 40001. */
  private boolean hasOutdatedMember(StatementContext context) {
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

  private boolean hasRowSecurity(StatementContext context) {
    return locked.values().stream()
        .anyMatch(
            first ->
                first.bound() instanceof BoundStatement.Write write
                    && new PolicySelector(context).isRestricted(write.table()));
  }

  private void runReordered(Round first, StatementContext context, MemoryReservation memory) {
    context.transaction().setReordering(true);
    try {
      // A plain INSERT reads no snapshot, but its key check observes the latest commits.
      boolean hasInserts = first.writes().values().stream().anyMatch(write -> !write.deletesRows());
      runWrites(first, context, write -> !write.deletesRows());
      if (hasInserts
          && !isRepeatableRead
          && first.writes().values().stream().anyMatch(BoundStatement.Write::deletesRows)) {
        context.transaction().advanceSnapshot(context.snapshot());
      }
      runWrites(first, context, BoundStatement.Write::deletesRows);
      for (List<Member> remaining = first.deferred(); !remaining.isEmpty(); ) {
        remaining = runLaterRound(remaining, contexts.openContext(context.trace()), memory);
      }
    } catch (SqlException failure) {
      throw failure.getState() == SqlState.SERIALIZATION_FAILURE
              && failure.getConflictReason() != ConflictReason.TRANSACTION_INVALID
              && failure.getConflictReason() != ConflictReason.LOCKED_ROW_CHANGED
          ? new ReorderingException(failure)
          : failure;
    } finally {
      context.transaction().setReordering(false);
    }
  }

  /** Returns the deferred statements. None may be left out, since their successors have run. */
  private List<Member> runLaterRound(
      List<Member> remaining, StatementContext context, MemoryReservation memory) {
    try (var _ = context.snapshot()) {
      Round round = bindRound(remaining, context, memory);
      if (round.writes().isEmpty()
          || round.members().size() + round.deferred().size() < remaining.size()) {
        throw SqlException.createUnsupported(
            "a write set whose statements change between its rounds");
      }
      runWrites(round, context, _ -> true);
      return round.deferred();
    }
  }

  /** Binds the longest prefix of {@code remaining} whose statements commute or can be deferred. */
  private Round bindRound(
      List<Member> remaining, StatementContext context, MemoryReservation memory) {
    List<WriteSetBinder> binders =
        candidates.forms().stream().map(context.createBinder()::createWriteSetBinder).toList();
    List<Member> deferred = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    Predicate<Member> tryAdd =
        member ->
            deferred.size() < MAX_DEFERRED_COUNT
                && tryReserveMemory(binders, memory)
                && !changesConflictingKeys(requireNonNull(locked.get(member.setIndex())).bound())
                && switch (binders
                    .get(member.setIndex())
                    .addStatement(member.getStatement(), member.parameters())) {
                  case ADDED -> members.add(member);
                  case DEFERRED -> candidates.mayReorder() && deferred.add(member);
                  case REFUSED -> false;
                };
    var _ = context.callBinding(() -> remaining.stream().allMatch(tryAdd));
    // One statement is faster by itself, unless it is the rest of a larger prefix.
    return new Round(
        members,
        deferred,
        members.size() > 1 || !outcomesByPosition.isEmpty()
            ? context.callBinding(() -> createWrites(binders, members))
            : Collections.emptySortedMap());
  }

  /** Waits for the checks of these writes, so that a later upsert cannot take their errors. */
  private void runWrites(
      Round round, StatementContext context, Predicate<BoundStatement.Write> isIncluded) {
    round
        .writes()
        .forEach(
            (setIndex, write) -> {
              if (isIncluded.test(write)) {
                List<Member> members =
                    round.members().stream()
                        .filter(member -> member.setIndex() == setIndex)
                        .toList();
                StatementResult.Rows rows =
                    (StatementResult.Rows) new RowWriter(context).runWrite(write);
                Iterator<WriteOutcome> outcomes =
                    WriteOutcome.splitRows(rows, members.size()).iterator();
                members.forEach(
                    member -> outcomesByPosition.put(member.position(), outcomes.next()));
              }
            });
    context.finishWrites();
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
