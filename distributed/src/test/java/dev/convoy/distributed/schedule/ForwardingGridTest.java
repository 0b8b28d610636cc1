package dev.convoy.distributed.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForwardingGridTest {
  private static final int[] SIZES = {2, 3, 4, 5, 7, 10, 16, 17, 25, 63, 64, 65, 66, 1000};

  @Test
  void coversEachPairOnceWithinTheBound() {
    for (int senderCount : SIZES) {
      for (int receiverCount : SIZES) {
        checkCells(senderCount, receiverCount);
      }
    }
  }

  private static void checkCells(int senderCount, int receiverCount) {
    List<ForwardingGrid.Cell> cells =
        ForwardingGrid.createCells(
            IntStream.range(0, senderCount).toArray(),
            IntStream.range(0, receiverCount).toArray(),
            senderCount + 3,
            new ForwardingPolicy(2, 0));
    int[] cellCountsByPair = new int[senderCount * receiverCount];
    int messageCount = 0;
    for (ForwardingGrid.Cell cell : cells) {
      int forwarderId = cell.forwarderNodeId();
      assertThat(cell.hasSender(forwarderId) || cell.hasReceiver(forwarderId)).isTrue();
      messageCount += cell.senderNodeIds().length + cell.receiverNodeIds().length;
      for (int senderId : cell.senderNodeIds()) {
        for (int receiverId : cell.receiverNodeIds()) {
          cellCountsByPair[senderId * receiverCount + receiverId]++;
        }
      }
    }
    assertThat(IntStream.of(cellCountsByPair).filter(count -> count != 1).count()).isZero();
    assertThat(cells).map(ForwardingGrid.Cell::forwarderNodeId).doesNotHaveDuplicates();
    assertThat(messageCount)
        .isLessThanOrEqualTo(
            senderCount * ForwardingGrid.getMaxGroupCount(receiverCount)
                + receiverCount * ForwardingGrid.getMaxGroupCount(senderCount));
  }
}
