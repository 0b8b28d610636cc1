package dev.convoy.simulation.workload;

import static dev.convoy.simulation.workload.Draws.drawBoolean;
import static dev.convoy.simulation.workload.Draws.drawElement;
import static dev.convoy.simulation.workload.Draws.drawScale;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.simulation.history.Effect;
import dev.convoy.simulation.history.Transaction;
import dev.convoy.simulation.history.Transaction.Outcome;
import dev.convoy.simulation.history.Window;
import dev.convoy.simulation.workload.Operation.Write;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws and runs one transaction, and checks that each of its errors has a cause. */
final class TransactionRun {

  /** The longest that a lease, an election or a request's retries outlast a fault. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(30);

  private static final long MAX_TIMEOUT_MILLIS = 200;
  private static final long MAX_IDLE_MILLIS = 2500;

  private final Database database;
  private final Round round;
  private final Profile profile;
  private final Session session;
  private final SplittableRandom random;
  private final String name;
  private final long startNanos = System.nanoTime();
  private final List<Effect> effects = new ArrayList<>();
  private final Set<String> expectedStates = new HashSet<>();
  private boolean isRepeatableRead;
  private Window transactionWindow;
  private String timeoutSetting;

  /** The latest error that its own statement can cause. */
  private SQLException statementFailure;

  private boolean isCommitSent;
  private long commitNanos;
  private long commitMinVersion;

  private record Step(Operation operation, OperationRunner runner) {}

  TransactionRun(Database database, Round round, Session session, SplittableRandom random) {
    this.database = database;
    this.round = round;
    this.session = session;
    this.random = random;
    profile = round.getProfile();
    name = "transaction " + round.startTransaction();
  }

  Transaction run() {
    int stepCount = random.nextInt(1, profile.maxStatementCount() + 1);
    Step first = drawStep();
    boolean isBlock = stepCount > 1 || drawBoolean(random, 0.3) || !canAutocommit(first);
    database.log(name + " begins");
    Transaction transaction;
    try {
      setTimeout(isBlock);
      transaction = isBlock ? runBlock(first, stepCount) : runAutocommit(first);
    } catch (SQLException failure) {
      checkFailure(failure);
      boolean isUnknown =
          isCommitSent
              && (SqlStates.isDisconnection(failure)
                  || SqlStates.UNKNOWN_OUTCOME.equals(failure.getSQLState()));
      transaction = createTransaction(isUnknown ? Outcome.UNKNOWN : Outcome.NOT_STORED, 0);
      if (SqlStates.isDisconnection(failure) || !tryExecute("ROLLBACK")) {
        session.close();
        timeoutSetting = null;
      }
    }
    if (timeoutSetting != null && !isBlock && !tryExecute("RESET " + timeoutSetting)) {
      session.close();
    }
    database.log(transaction + " has ended");
    return transaction;
  }

  /** The replay must know the effect of a statement whose result a fault can withhold. */
  private boolean canAutocommit(Step step) {
    return !profile.hasFaults()
        || !(step.operation() instanceof Write write)
        || write.isPredictable();
  }

  private Step drawStep() {
    long tag = round.allocateTag();
    Operation operation =
        new OperationGenerator(random, profile, drawElement(random, round.getTables()), tag)
            .createOperation(profile.drawForm(random));
    return new Step(operation, new OperationRunner(operation, tag));
  }

  private void setTimeout(boolean isBlock) throws SQLException {
    if (drawBoolean(random, profile.timeoutShare())) {
      timeoutSetting = drawBoolean(random, 0.7) ? "statement_timeout" : "lock_timeout";
      expectedStates.addAll(SqlStates.TIMEOUTS);
      if (!isBlock) {
        session.execute(formatTimeout("SET"));
      }
    }
  }

  private String formatTimeout(String command) {
    return "%s %s = %d"
        .formatted(command, timeoutSetting, drawScale(random, 2, MAX_TIMEOUT_MILLIS));
  }

  private Transaction runAutocommit(Step step) throws SQLException {
    markCommitSent();
    try {
      runStep(step);
    } catch (SQLException failure) {
      if (effects.isEmpty() && canAutocommit(step)) {
        effects.addAll(step.runner().predictEffects());
      }
      throw failure;
    }
    return finishCommit(step.operation() instanceof Operation.Query);
  }

  private Transaction runBlock(Step first, int stepCount) throws SQLException {
    isRepeatableRead = drawBoolean(random, profile.repeatableReadShare());
    session.execute(isRepeatableRead ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
    // The snapshot may be taken by any statement from here on.
    long beginVersion = round.getLatestVersion();
    transactionWindow = isRepeatableRead ? new Window(beginVersion, Long.MAX_VALUE, 0) : null;
    int timeoutIndex = timeoutSetting == null ? -1 : random.nextInt(stepCount);
    for (int index = 0; index < stepCount; index++) {
      Step step = index == 0 ? first : drawStep();
      if (index == timeoutIndex) {
        session.execute(formatTimeout("SET LOCAL"));
      }
      if (drawBoolean(random, profile.savepointShare())) {
        runStepInSavepoint(step);
      } else {
        runStep(step);
      }
      if (drawBoolean(random, profile.idleShare())) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(drawScale(random, 10, MAX_IDLE_MILLIS)));
      }
    }
    if (drawBoolean(random, profile.rollbackShare())) {
      session.execute("ROLLBACK");
      return createTransaction(Outcome.NOT_STORED, 0);
    }
    markCommitSent();
    session.execute("COMMIT");
    return finishCommit(false);
  }

  private void runStepInSavepoint(Step step) throws SQLException {
    session.execute("SAVEPOINT s");
    int effectCount = effects.size();
    try {
      runStep(step);
      if (!drawBoolean(random, 0.2 + profile.rollbackShare())) {
        if (random.nextBoolean()) {
          session.execute("RELEASE s");
        }
        return;
      }
      if (step.operation() instanceof Write) {
        effects.subList(effectCount, effects.size()).clear();
      }
    } catch (SQLException failure) {
      if (SqlStates.isDisconnection(failure)) {
        throw failure;
      }
      checkFailure(failure);
      // A failure that ends the whole transaction is reported again by its later commands.
      if (!failure.equals(statementFailure)) {
        expectedStates.addAll(Set.of(failure.getSQLState(), "25P02"));
      }
    }
    session.execute("ROLLBACK TO s");
  }

  private void runStep(Step step) throws SQLException {

    database.log(step.runner().getDescription());
    long minVersion = round.getLatestVersion();
    try {
      effects.addAll(step.runner().run(session, () -> getWindow(minVersion)));
    } catch (SQLException failure) {
      if (step.operation() instanceof Write write
          && write.expectedStates().contains(String.valueOf(failure.getSQLState()))) {
        statementFailure = failure;
      }
      if (SqlStates.UNIQUE_VIOLATION.equals(failure.getSQLState())) {
        long oldestVersion = isRepeatableRead ? transactionWindow.minVersion() : minVersion;
        effects.addAll(
            step.runner()
                .describeDuplicate(new Window(oldestVersion, Long.MAX_VALUE, System.nanoTime())));
      }
      throw failure;
    }
  }

  private Window getWindow(long minVersion) {
    if (!isRepeatableRead) {
      return new Window(minVersion, Long.MAX_VALUE, System.nanoTime());
    } else if (transactionWindow.replyNanos() == 0) {
      transactionWindow =
          new Window(transactionWindow.minVersion(), Long.MAX_VALUE, System.nanoTime());
    }
    return transactionWindow;
  }

  private void markCommitSent() {
    isCommitSent = true;
    commitNanos = System.nanoTime();
    commitMinVersion = round.getLatestVersion();
  }

  private Transaction finishCommit(boolean isQuery) {
    boolean hasChanges = effects.stream().anyMatch(Effect.Change.class::isInstance);
    Session.Versions versions;
    try {
      versions = session.readVersions();
    } catch (SQLException failure) {
      checkFailure(failure);
      session.close();
      timeoutSetting = null;
      return createTransaction(
          hasChanges ? Outcome.COMMITTED_AT_UNKNOWN_VERSION : Outcome.NOT_STORED, 0);
    }
    if (isQuery) {
      narrowToSnapshot(versions.snapshotVersion());
    }
    if (versions.commitVersion() == 0 && hasChanges) {
      throw new AssertionError(name + " has changed rows, but its commit has no version");
    }
    return createTransaction(
        versions.commitVersion() == 0 ? Outcome.NOT_STORED : Outcome.COMMITTED,
        versions.commitVersion());
  }

  private void narrowToSnapshot(long version) {
    Effect.Read read = (Effect.Read) effects.removeLast();
    if (version < read.window().minVersion()) {
      throw new AssertionError(
          "%s has read version %d after version %d was known"
              .formatted(name, version, read.window().minVersion()));
    }
    round.recordVersion(version);
    Window window = new Window(version, version, read.window().replyNanos());
    effects.add(
        new Effect.Read(read.statement(), read.keys(), read.projection(), read.values(), window));
  }

  private Transaction createTransaction(Outcome outcome, long version) {
    return new Transaction(name, effects, outcome, version, commitMinVersion, commitNanos);
  }

  private boolean tryExecute(String sql) {
    try {
      session.execute(sql);
      return true;
    } catch (SQLException failure) {
      checkFailure(failure);
      return false;
    }
  }

  private void checkFailure(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    database.log(name + " got " + state + ": " + getServerMessage(failure));
    round.countError(state);
    boolean isExplained =
        expectedStates.contains(state)
            || failure.equals(statementFailure)
            || (SqlStates.isCausedByFault(failure)
                && database.wasFaultyWithin(
                    RECOVERY_TIME.plusNanos(System.nanoTime() - startNanos)))
            || (state.equals(SqlStates.SERIALIZATION_FAILURE) && isConflictAllowed(failure));
    if (!isExplained) {
      throw new AssertionError(
          "%s got %s without a cause: %s".formatted(name, state, getServerMessage(failure)));
    }
  }

  private boolean isConflictAllowed(SQLException failure) {
    return isRepeatableRead
        || profile.changesSchema()
        // A resharding can outlast its round.
        || getServerMessage(failure).contains("the shard map changed")
        || getServerMessage(failure).contains("deadlock");
  }

  /** The driver's message for a batch has the text of a statement. */
  private static String getServerMessage(SQLException failure) {
    return (failure.getNextException() == null ? failure : failure.getNextException()).getMessage();
  }
}
