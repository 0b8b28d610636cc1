package dev.convoy.simulation.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.simulation.history.SerialReplay.Snapshot;
import dev.convoy.simulation.history.Transaction.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Each history starts at version 1, with one row whose amount is 1. */
class SerialReplayTest {
  private static final Key KEY = new Key("t", 1);

  @Test
  void replaysInTheOrderOfVersions() {
    Transaction addition = createCommitted(3, createChange(amount -> amount + 1));
    Transaction product = createCommitted(2, createChange(amount -> amount * 10));

    assertThatCode(checkHistory(3, 11, addition, product)).doesNotThrowAnyException();
    assertThatThrownBy(checkHistory(3, 20, addition, product)).hasMessageContaining("in the end");
  }

  @Test
  void findsLostUpdateInReturnedRow() {
    Effect returnsTwo =
        new Effect.Change(
            "", KEY, Objects::nonNull, old -> createRow(old.amount() + 1), createRow(2));

    assertThatThrownBy(
            checkHistory(3, 3, createCommitted(2, returnsTwo), createCommitted(3, returnsTwo)))
        .hasMessageContaining("returned");
  }

  @Test
  void placesUnknownOutcomesOnlyAtMissingVersions() {
    Transaction addition = createUnplaced(Outcome.UNKNOWN, amount -> amount + 1);
    Transaction product = createCommitted(3, createChange(amount -> amount * 10));

    assertThatCode(checkHistory(3, 20, addition, product)).doesNotThrowAnyException();
    assertThatCode(checkHistory(3, 10, addition, product)).doesNotThrowAnyException();
    assertThatCode(checkHistory(4, 11, addition, product)).doesNotThrowAnyException();
    assertThatThrownBy(checkHistory(3, 11, addition, product)).hasMessageContaining("no placement");
    assertThatThrownBy(checkHistory(4, 21, addition, product)).hasMessageContaining("no placement");
  }

  @Test
  void requiresEachAcknowledgedCommit() {
    Transaction addition =
        createUnplaced(Outcome.COMMITTED_AT_UNKNOWN_VERSION, amount -> amount + 1);

    assertThatCode(checkHistory(2, 2, addition)).doesNotThrowAnyException();
    assertThatThrownBy(checkHistory(2, 1, addition)).isInstanceOf(AssertionError.class);
  }

  @Test
  void acceptsReadsOnlyWithinTheirWindow() {
    Transaction addition = createCommitted(2, createChange(amount -> amount + 1));

    assertThatCode(checkHistory(2, 2, addition, createReader(1, 1, 1))).doesNotThrowAnyException();
    assertThatCode(checkHistory(2, 2, addition, createReader(2, 1, 1))).doesNotThrowAnyException();
    assertThatThrownBy(checkHistory(2, 2, addition, createReader(1, 2, 1)))
        .as("a stale read")
        .hasMessageContaining("no possible snapshot");
    assertThatThrownBy(checkHistory(2, 2, addition, createReader(2, 1, -1)))
        .as("a read of an uncommitted row")
        .hasMessageContaining("no possible snapshot");
  }

  @Test
  void findsTwoCommitsWithOneVersion() {
    Transaction addition = createCommitted(2, createChange(amount -> amount + 1));

    assertThatThrownBy(checkHistory(2, 3, addition, addition)).hasMessageContaining("shares");
  }

  private static ThrowingCallable checkHistory(
      long finalVersion, long finalAmount, Transaction... transactions) {
    return () ->
        SerialReplay.checkHistory(
            new Snapshot(1, Map.of(KEY, createRow(1))),
            List.of(transactions),
            new Snapshot(finalVersion, Map.of(KEY, createRow(finalAmount))));
  }

  private static Row createRow(long amount) {
    return new Row(0, amount, 0, null, 0);
  }

  private static Effect createChange(LongUnaryOperator update) {
    return new Effect.Change(
        "", KEY, Objects::nonNull, old -> createRow(update.applyAsLong(old.amount())), null);
  }

  private static Transaction createCommitted(long version, Effect effect) {
    return new Transaction("writer", List.of(effect), Outcome.COMMITTED, version, 1, 0);
  }

  private static Transaction createUnplaced(Outcome outcome, LongUnaryOperator update) {
    return new Transaction("writer", List.of(createChange(update)), outcome, 0, 1, 0);
  }

  private static Transaction createReader(long amount, long minVersion, long replyNanos) {
    Window window = new Window(minVersion, Long.MAX_VALUE, replyNanos);
    Effect read = new Effect.Read("", List.of(KEY), Row::amount, Map.of(KEY, amount), window);
    return new Transaction("reader", List.of(read), Outcome.NOT_STORED, 0, 1, 0);
  }
}
