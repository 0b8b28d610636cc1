package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;

/**
 * Lets a follower accept an append that starts before its log, as it does after the recovery gate
 * has copied a snapshot. JRaft would reject it. The leader would then step back one entry per round
 * trip, and stop replicating for good if it truncated its log meanwhile.
 */
final class AppendTrimmer {
  private AppendTrimmer() {}

  /**
   * Removes the entries through {@code appliedIndex}. They are committed, so a current leader has
   * the same.
   */
  static AppendEntriesRequest trimApplied(
      AppendEntriesRequest request, long firstIndex, long appliedIndex) {
    long previousIndex = request.getPrevLogIndex();
    if (previousIndex == 0 || previousIndex >= Math.min(firstIndex, appliedIndex)) {
      return request;
    }
    AppendEntriesRequest.Builder trimmed = request.toBuilder().clearEntries().clearData();
    if (previousIndex + request.getEntriesCount() <= appliedIndex) {
      // Position 0 matches every log, and commits nothing.
      return trimmed.setPrevLogIndex(0).setPrevLogTerm(0).build();
    }
    List<EntryMeta> removed =
        request.getEntriesList().subList(0, (int) (appliedIndex - previousIndex));
    return trimmed
        .setPrevLogIndex(appliedIndex)
        .setPrevLogTerm(removed.getLast().getTerm())
        .addAllEntries(request.getEntriesList().subList(removed.size(), request.getEntriesCount()))
        .setData(
            request
                .getData()
                .substring(
                    Math.toIntExact(removed.stream().mapToLong(EntryMeta::getDataLen).sum())))
        .build();
  }
}
