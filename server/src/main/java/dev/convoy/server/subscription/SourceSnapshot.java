package dev.convoy.server.subscription;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A value of pg_snapshot, with the low 32 bits of each transaction id, as in the stream. */
record SourceSnapshot(int xmax, Set<Integer> runningIds) {
  /** {@code text} has the form xmin:xmax:id,id. */
  static SourceSnapshot parseText(String text) {
    List<Integer> ids =
        Splitter.onPattern("[:,]")
            .omitEmptyStrings()
            .splitToStream(text)
            .map(id -> (int) Long.parseLong(id))
            .toList();
    return new SourceSnapshot(ids.get(1), ids.stream().skip(2).collect(Collectors.toSet()));
  }

  boolean isVisible(long transactionId) {
    int id = (int) transactionId;
    return id - xmax < 0 && !runningIds.contains(id);
  }
}
