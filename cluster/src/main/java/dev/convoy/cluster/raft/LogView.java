package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import org.jspecify.annotations.Nullable;

/** Read access to a replica's log, before or after JRaft has started. */
interface LogView {
  /** Returns the position of the last entry, or of the snapshot if no entry follows it. */
  LogPosition getLastPosition();

  long getFirstIndex();

  /** Returns the term of the entry or snapshot at {@code index}, or 0 if there is none. */
  long getTerm(long index);

  @Nullable LogEntry findEntry(long index);

  /** Returns the last configuration, committed or not; an empty one for an empty log. */
  ConfigurationEntry getLastConfiguration();
}
