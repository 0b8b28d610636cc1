package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;

/** The id of a log entry. Of two logs, the one whose last position is greater is more current. */
@Tag("LogPosition")
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The position before the first entry. */
  public static final LogPosition START = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public long getEra() {
    return Eras.getEra(term);
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }

  public LogPosition max(LogPosition other) {
    return isBefore(other) ? other : this;
  }
}
