package dev.convoy.server.activity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.cluster.Transaction;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class CancellerTest {
  @Test
  void failsEitherTheStatementOrNoneOfItsTransaction() {
    List<String> calls = new ArrayList<>();
    Transaction transaction =
        Reflection.newProxy(Transaction.class, (_, method, _) -> calls.add(method.getName()));
    SqlException timeout = new SqlException(SqlState.QUERY_CANCELED, "timeout");
    Canceller canceller = new Canceller();

    canceller.startCommand(0);
    canceller.watchWrites(transaction);
    canceller.finishWrites();
    canceller.cancel(timeout);
    assertThat(calls).isEmpty();
    canceller.finishCommand();

    canceller.startCommand(0);
    canceller.watchWrites(transaction);
    canceller.cancel(timeout);
    assertThat(calls).containsExactly("cancelWrites");
    assertThatThrownBy(canceller::finishWrites).isSameAs(timeout);
  }

  /** One thread fires all timeouts, in the order of their deadlines. */
  @Test
  @Timeout(30)
  void countsPreparationTowardsTheTimeout() throws InterruptedException {
    Canceller prepared = new Canceller();
    Canceller unprepared = new Canceller();
    var _ =
        prepared.callInCommand(
            0,
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
              return true;
            });
    prepared.startCommand(1000);
    unprepared.startCommand(100);
    while (unprepared.getReason() == null) {
      Thread.sleep(5);
    }
    assertThat(prepared.getReason()).hasMessageContaining("statement timeout");
  }
}
