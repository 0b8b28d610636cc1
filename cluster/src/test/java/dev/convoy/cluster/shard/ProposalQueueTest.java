package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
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
    ProposalQueue.Submission first = submit(1, 7);
    ProposalQueue.Submission second = submit(2, 7);
    ProposalQueue.Submission third = submit(3, 8);
    assertThat(List.of(first, second, third))
        .map(ProposalQueue.Submission::isIndependent)
        .containsExactly(true, false, true);

    proposals.take().result().completeExceptionally(new IllegalStateException());
    Proposal group = proposals.take();
    List<ShardReply> replies =
        List.of(
            new ShardReply.Incomplete(), new ShardReply.Applied(LogPosition.START, 0, List.of()));
    group.result().complete(new EntryGroup.Replies(replies));

    assertThat(RecordCodec.decode(group.command(), EntryGroup.class).entries())
        .containsExactly(new byte[2], new byte[3]);
    assertThat(first.reply()).isCompletedExceptionally();
    assertThat(List.of(second.reply().join(), third.reply().join())).isEqualTo(replies);
    assertThat(submit(1, 7).isIndependent()).isTrue();
  }

  @Test
  void proposesALazyEntryWithTheNextUrgentOneOrAfterADelay() throws InterruptedException {
    queue.submit(new byte[1], List.of(), true);
    submit(2, 7);
    Proposal group = proposals.take();
    assertThat(RecordCodec.decode(group.command(), EntryGroup.class).entries()).hasSize(2);
    group.result().completeExceptionally(new IllegalStateException());
    queue.submit(new byte[3], List.of(), true);
    assertThat(proposals.take().command()).hasSize(3);
  }

  @Test
  void proposesALargeEntryAtOnceAfterTheWaitingOnes() {
    IntStream.of(1, 2, 1 << 20).forEach(byteCount -> submit(byteCount, 7));

    assertThat(proposals).map(proposal -> proposal.command().length).containsExactly(1, 2, 1 << 20);
  }

  private ProposalQueue.Submission submit(int byteCount, long key) {
    return queue.submit(new byte[byteCount], List.of(new LockSet(1, new long[] {key})), false);
  }
}
