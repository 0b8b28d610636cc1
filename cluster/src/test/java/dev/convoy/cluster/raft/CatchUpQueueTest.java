package dev.convoy.cluster.raft;

import static dev.convoy.cluster.raft.CatchUpQueue.MAX_IN_FLIGHT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.raft.RaftProtocol.Fetch;
import dev.convoy.cluster.raft.RaftProtocol.FetchReply;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CatchUpQueueTest {
  private static final int SHARD_COUNT = 64;
  private static final FetchReply REPLY = new RaftProtocol.Mismatch(0);

  private final List<SentCall> calls = new ArrayList<>();
  private int probeCount;
  private long nowNanos;
  private final CatchUpQueue queue =
      new CatchUpQueue(createTransport(), 1, Runnable::run, () -> nowNanos);

  private record SentCall(int groupId, Duration timeout, CompletableFuture<FetchReply> reply) {}

  @Test
  void limitsRequestsInFlightAndKeepsTheirOrder() {
    var results = fetchAllShards();
    for (int index = 0; index < SHARD_COUNT; index++) {
      assertThat(calls).hasSize(Math.min(index + MAX_IN_FLIGHT_COUNT, SHARD_COUNT));
      assertThat(calls.get(index).groupId()).isEqualTo(index);
      calls.get(index).reply().complete(REPLY);
      assertThat(results.get(index)).isCompletedWithValue(REPLY);
    }
  }

  @Test
  void sendsMetadataRequestsWithoutWaiting() {
    var _ = fetchAllShards();
    var _ = fetchGroup(-1);
    assertThat(calls.getLast().groupId()).isEqualTo(-1);
    calls.getLast().reply().complete(REPLY);
    assertThat(calls).hasSize(MAX_IN_FLIGHT_COUNT + 1);
  }

  @Test
  void failsWaitingRequestsOnlyAfterAConnectionFailure() {
    var results = fetchAllShards();
    calls.getFirst().reply().completeExceptionally(Futures.createUnavailable("no open replica"));
    assertThat(results).filteredOn(CompletableFuture::isDone).hasSize(1);
    expireLastCall();
    assertThat(calls).hasSize(MAX_IN_FLIGHT_COUNT + 1);
    assertThat(results.subList(MAX_IN_FLIGHT_COUNT, SHARD_COUNT))
        .allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void doublesAnExceededTimeoutAndResetsItWhenIdle() {
    for (int expectedSeconds : new int[] {10, 20, 40, 80, 160, 320, 600, 600}) {
      var _ = fetchGroup(0);
      assertThat(calls.getLast().timeout()).hasSeconds(expectedSeconds);
      expireLastCall();
    }
    nowNanos += Duration.ofSeconds(11).toNanos();
    var _ = fetchGroup(0);
    assertThat(calls.getLast().timeout()).hasSeconds(10);
  }

  @Test
  void cancelsWaitingAndSentRequests() {
    var results = fetchAllShards();
    queue.cancelRequests(0);
    queue.cancelRequests(MAX_IN_FLIGHT_COUNT);
    assertThat(results)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isEqualTo(List.of(results.getFirst(), results.get(MAX_IN_FLIGHT_COUNT)));
    assertThat(calls).hasSize(MAX_IN_FLIGHT_COUNT);
    calls.getFirst().reply().complete(REPLY);
    assertThat(calls.getLast().groupId()).isEqualTo(MAX_IN_FLIGHT_COUNT + 1);
  }

  @Test
  void probesTheSourceOnlyDuringARequest() {
    var _ = fetchGroup(0);
    queue.probeSource();
    assertThat(probeCount).isOne();
    calls.getFirst().reply().complete(REPLY);
    queue.probeSource();
    assertThat(probeCount).isOne();
  }

  private void expireLastCall() {
    SentCall call = calls.getLast();
    nowNanos += call.timeout().toNanos();
    call.reply().completeExceptionally(new SqlException(SqlState.CONNECTION_FAILURE, "timeout"));
  }

  private List<CompletableFuture<FetchReply>> fetchAllShards() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(this::fetchGroup).toList();
  }

  private CompletableFuture<FetchReply> fetchGroup(int groupId) {
    return queue.submitRequest(groupId, RaftProtocol.FETCH, new Fetch(groupId, LogPosition.START));
  }

  private Transport createTransport() {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (method.getName().equals("probe")) {
            probeCount++;
            return null;
          }
          CompletableFuture<FetchReply> reply = new CompletableFuture<>();
          calls.add(new SentCall(((Fetch) arguments[2]).groupId(), (Duration) arguments[3], reply));
          return reply;
        });
  }
}
