package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.ByteString;
import dev.convoy.cluster.raft.RaftProtocol.Kind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's uncommitted entry exceeds the limit on entries in memory, and its leader dies. */
@Timeout(120)
final class LargeEntryTest {
  private static final int ENTRY_BYTES = 52 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheFirstEntryOfANewLeader(boolean isEntryKept, @TempDir Path directory)
      throws IOException {
    try (IsolatedFollower follower = new IsolatedFollower(directory)) {
      JRaftReplica<?> replica = follower.getRunning();
      AppendEntriesRequest.Builder large =
          FailedWriteTest.createAppend(replica.getNode(), LogPosition.START, 5).toBuilder();
      large.getEntriesBuilder(0).setType(EntryType.ENTRY_TYPE_DATA).setDataLen(ENTRY_BYTES);
      assertAccepted(replica, large.setData(ByteString.copyFrom(new byte[ENTRY_BYTES])).build());

      LogPosition previous = isEntryKept ? new LogPosition(5, 1) : LogPosition.START;
      assertThat(replica.getNode().hasLogCapacity()).as("the next append need not wait").isTrue();
      assertAccepted(replica, FailedWriteTest.createAppend(replica.getNode(), previous, 6));
      assertThat(replica.getLastPosition()).isEqualTo(new LogPosition(6, previous.index() + 1));
    }
  }

  private static void assertAccepted(JRaftReplica<?> replica, AppendEntriesRequest request) {
    var call =
        new RaftProtocol.Call(
            0, Kind.APPEND_ENTRIES, request.getTerm(), true, request.toByteArray());
    assertThat(replica.handleCall(call).join().parseResponse(call.kind()))
        .isInstanceOfSatisfying(
            AppendEntriesResponse.class, response -> assertThat(response.getSuccess()).isTrue());
  }
}
