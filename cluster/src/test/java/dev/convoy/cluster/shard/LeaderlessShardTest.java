package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The large entries for a shard without a leader take none of their node's sending window. */
final class LeaderlessShardTest {
  /** Half the time after which an entry without a leader fails. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Transport transport =
      Transport.start(
          new TransportConfiguration(
              1, "a", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  private final LeaderClient leaders = new LeaderClient(transport, _ -> List.of(1));
  private final ShardClient client = new ShardClient(leaders);
  private final Set<Integer> ledShardIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger createdChunkCount = new AtomicInteger();

  @BeforeEach
  void registerHandlers() {
    ledShardIds.add(1);
    transport.registerHandler(
        ShardProtocol.RESERVE,
        (_, request) ->
            ledShardIds.contains(request.groupId())
                ? CompletableFuture.completedFuture(new ShardProtocol.Reserved())
                : CompletableFuture.failedFuture(Futures.createUnavailable("no leader")));
    transport.registerHandler(
        ShardProtocol.BULK_APPEND,
        (_, _) ->
            CompletableFuture.completedFuture(
                new ShardReply.Applied(LogPosition.START, 0, List.of())));
  }

  @AfterEach
  void closeTransport() {
    leaders.close();
    transport.close();
  }

  private CompletableFuture<?> appendChunks(
      int shardId, int count, CompletableFuture<?> cancellation) {
    return Futures.collectAll(
        IntStream.range(0, count)
            .mapToObj(_ -> client.appendChunk(shardId, this::createChunk, cancellation))
            .toList());
  }

  private ShardCommand createChunk() {
    return new ShardCommand.PayloadChunk(
        new TransactionId(1, 1), 0, createdChunkCount.getAndIncrement(), new byte[1], 0);
  }

  @Test
  void blocksNoOtherShard() {
    CompletableFuture<?> waiting = appendChunks(0, 40, new CompletableFuture<>());
    assertThat(appendChunks(1, 40, new CompletableFuture<>())).succeedsWithin(TIMEOUT);
    assertThat(createdChunkCount).hasValue(40);

    ledShardIds.add(0);
    assertThat(waiting).succeedsWithin(TIMEOUT);
  }

  @Test
  void releasesTheWindowsOfCancelledEntries() {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<?> waiting = appendChunks(0, 5000, cancellation);
    cancellation.complete(null);
    assertThat(waiting.handle((_, failure) -> failure.getMessage()))
        .succeedsWithin(TIMEOUT)
        .asString()
        .contains("abandoned");

    ledShardIds.add(0);
    assertThat(appendChunks(0, 40, new CompletableFuture<>())).succeedsWithin(TIMEOUT);
    assertThat(createdChunkCount).hasValue(40);
  }
}
