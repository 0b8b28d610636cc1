package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.metadata.MetadataCommand.CommitBatch;
import dev.convoy.cluster.metadata.MetadataCommand.CommitGroup;
import dev.convoy.cluster.raft.Futures;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CommitPacerTest {
  private static final List<CommitBatch> BATCHES =
      LongStream.range(0, 3).mapToObj(epoch -> new CommitBatch(epoch, 1, List.of())).toList();
  private static final CommitGroup GROUP = new CommitGroup(BATCHES.subList(1, 3));

  private final Map<MetadataCommand, CompletableFuture<MetadataReply>> entries =
      new LinkedHashMap<>();
  private final Queue<CompletableFuture<Void>> timers = new ArrayDeque<>();
  private final CommitPacer pacer =
      new CommitPacer(
          command -> entries.computeIfAbsent(command, _ -> new CompletableFuture<>()),
          _ -> {
            CompletableFuture<Void> timer = new CompletableFuture<>();
            timers.add(timer);
            return timer;
          });

  @Test
  void logsTheFirstBatchAtOnceAndGroupsTheRestOfAnInterval() {
    List<CompletableFuture<MetadataReply>> replies = submitBatches(200);
    assertThat(entries.keySet()).containsExactly(BATCHES.getFirst());
    timers.remove().complete(null);
    assertThat(entries.keySet()).containsExactly(BATCHES.getFirst(), GROUP);

    List<MetadataReply> expected =
        List.of(new MetadataReply.Committed(7), new MetadataReply.EpochEnded());
    entries.get(GROUP).complete(new MetadataReply.BatchResults(expected));
    assertThat(replies.subList(1, 3)).map(CompletableFuture::resultNow).isEqualTo(expected);

    timers.remove().complete(null);
    assertThat(timers).isEmpty();
  }

  @Test
  void failsEveryBatchOfAFailedGroup() {
    List<CompletableFuture<MetadataReply>> replies = submitBatches(200);
    timers.remove().complete(null);
    entries.get(GROUP).completeExceptionally(Futures.createUnavailable("the leader stepped down"));
    assertThat(replies.subList(1, 3)).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void delaysNothingInASmallCluster() {
    var _ = submitBatches(5);
    assertThat(entries.keySet()).containsExactlyElementsOf(BATCHES);
  }

  private List<CompletableFuture<MetadataReply>> submitBatches(int nodeCount) {
    return BATCHES.stream().map(batch -> pacer.submit(batch, nodeCount)).toList();
  }
}
