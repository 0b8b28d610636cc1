package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.extractor.Extractors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StalledFollowerTest {
  @Test
  void refusesHeartbeatsUntilStalledWriteReturns(@TempDir Path directory) throws IOException {
    try (IsolatedFollower follower = new IsolatedFollower(directory, Duration.ofMillis(40))) {
      JRaftReplica<?> replica = follower.getRunning();
      RaftLog log = ((ReplicaDisk) replica.getNode().getOptions().getServiceFactory()).getLog();
      AppendEntriesRequest append =
          FailedWriteTest.createAppend(replica.getNode(), LogPosition.START, 1);
      AppendEntriesRequest heartbeat = append.toBuilder().clearEntries().build();
      CompletableFuture<RaftProtocol.Reply> reply;
      // A write needs the monitor of its file.
      Object file = ((Map<?, ?>) Extractors.byName("files").apply(log)).get(1L);
      synchronized (file) {
        reply = sendRequest(replica, append);
        Futures.pollWhile(
                () -> catchThrowable(sendRequest(replica, heartbeat)::join) == null,
                Duration.ofMillis(20),
                Duration.ofSeconds(20))
            .join();
        assertThat(catchThrowable(sendRequest(replica, heartbeat)::join))
            .hasMessageContaining("cannot write the log");
      }
      assertThat(reply.join().isError()).isFalse();
      assertThat(sendRequest(replica, heartbeat).join().isError()).isFalse();
    }
  }

  private static CompletableFuture<RaftProtocol.Reply> sendRequest(
      JRaftReplica<?> replica, AppendEntriesRequest request) {
    return replica.handleCall(
        new RaftProtocol.Call(
            0,
            RaftProtocol.Kind.APPEND_ENTRIES,
            request.getTerm(),
            request.getEntriesCount() > 0,
            request.toByteArray()));
  }
}
