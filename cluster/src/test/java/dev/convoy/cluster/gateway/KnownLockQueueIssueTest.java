package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.LockQueues;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.storage.TransactionId;
import dev.convoy.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;

/** stress-2. A node reads a whole queue after each change, so n arrivals cost n^2 / 2 requests. */
final class KnownLockQueueIssueTest {
  private static final int WAITER_COUNT = 1000;

  @Test
  void sendsEachRequestOfAGrowingQueueFewTimes() throws Exception {
    LockQueues queues = new LockQueues();
    long sentCount = 0;
    for (long index = 1; index <= WAITER_COUNT; index++) {
      LockRequest request =
          new LockRequest(
              new TransactionId(1, index),
              index,
              new RelationLock(1, LockMode.ACCESS_EXCLUSIVE),
              List.of());
      queues.applyBatch(1, index, List.of(request), List.of(), index);
      sentCount +=
          queues.createUpdate(index - 1).queues().values().stream().mapToInt(List::size).sum();
    }
    long totalCount = sentCount;
    KnownIssues.expectFailure(
        "stress-2", () -> assertThat(totalCount).isLessThan(10L * WAITER_COUNT));
  }
}
