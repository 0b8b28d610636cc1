package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AppendTrimmerTest {
  /**
   * Returns an append with one entry per character of {@code data}, each in the term of its index.
   */
  private static AppendEntriesRequest createAppend(long previousIndex, String data) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("shard-0")
        .setServerId("node:1")
        .setPeerId("node:2")
        .setTerm(99)
        .setCommittedIndex(50)
        .setPrevLogIndex(previousIndex)
        .setPrevLogTerm(previousIndex)
        .addAllEntries(
            LongStream.rangeClosed(previousIndex + 1, previousIndex + data.length())
                .mapToObj(
                    index ->
                        EntryMeta.newBuilder()
                            .setTerm(index)
                            .setType(EntryType.ENTRY_TYPE_DATA)
                            .setDataLen(1)
                            .build())
                .toList())
        .setData(ByteString.copyFromUtf8(data))
        .build();
  }

  @Test
  void keepsTheEntriesAfterTheSnapshot() {
    assertThat(AppendTrimmer.trimApplied(createAppend(8, "abcde"), 11, 10))
        .isEqualTo(createAppend(10, "cde"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "ab"})
  void turnsAnAppendWithinTheSnapshotIntoAHeartbeat(String data) {
    assertThat(AppendTrimmer.trimApplied(createAppend(8, data), 11, 10))
        .isEqualTo(createAppend(0, "").toBuilder().clearData().build());
  }

  @ParameterizedTest
  @CsvSource({"10, 11, 10", "11, 11, 20", "0, 1, 20", "30, 11, 20"})
  void leavesAnAppendThatTheLogCanCheck(long previousIndex, long firstIndex, long appliedIndex) {
    AppendEntriesRequest request = createAppend(previousIndex, "abc");
    assertThat(AppendTrimmer.trimApplied(request, firstIndex, appliedIndex)).isSameAs(request);
  }
}
