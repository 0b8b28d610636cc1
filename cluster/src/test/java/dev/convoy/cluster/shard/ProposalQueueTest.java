package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
final class ProposalQueueTest {
  private record Proposal(byte[] command, CompletableFuture<Object> result) {}

  private final BlockingQueue<Proposal> proposals = new LinkedBlockingQueue<>();
  private final ProposalQueue queue =
      new ProposalQueue(
          command -> {
            Proposal proposal = new Proposal(command, new CompletableFuture<>());
            proposals.add(proposal);
            return proposal.result();
          });

  @Test
  void groupsTheEntriesThatArriveDuringAProposal() throws InterruptedException {
    CompletableFuture<ShardReply> first = queue.submit(new byte[1]);
    CompletableFuture<ShardReply> second = queue.submit(new byte[2]);
    CompletableFuture<ShardReply> third = queue.submit(new byte[3]);

    proposals.take().result().completeExceptionally(new IllegalStateException());
    Proposal group = proposals.take();
    List<ShardReply> replies =
        List.of(
            new ShardReply.Incomplete(), new ShardReply.Applied(LogPosition.START, 0, List.of()));
    group.result().complete(new EntryGroup.Replies(replies));

    assertThat(RecordCodec.decode(group.command(), EntryGroup.class).entries())
        .containsExactly(new byte[2], new byte[3]);
    assertThat(first).isCompletedExceptionally();
    assertThat(List.of(second.join(), third.join())).isEqualTo(replies);
  }

  @Test
  void proposesALargeEntryAtOnceAfterTheWaitingOnes() {
    for (int byteCount : new int[] {1, 2, 1 << 20}) {
      var _ = queue.submit(new byte[byteCount]);
    }

    assertThat(proposals).map(proposal -> proposal.command().length).containsExactly(1, 2, 1 << 20);
  }
}
