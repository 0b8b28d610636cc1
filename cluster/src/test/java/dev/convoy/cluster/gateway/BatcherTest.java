package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatcherTest {
  @Test
  void sendsAnyNumberOfBatchesWhoseRepliesAreImmediate() {
    Batcher<Integer, Integer> batcher =
        new Batcher<>(CompletableFuture::completedFuture, _ -> 1, 1);
    List<CompletableFuture<Integer>> results =
        IntStream.range(0, 100_000).mapToObj(batcher::enqueue).toList();
    batcher.startSending();
    assertThat(results.getLast()).isCompletedWithValue(99_999);
    assertThat(batcher.submit(7)).isCompletedWithValue(7);
  }
}
