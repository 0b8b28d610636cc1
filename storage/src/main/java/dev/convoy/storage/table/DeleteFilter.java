package dev.convoy.storage.table;

import dev.convoy.storage.Outcome;
import java.util.function.Predicate;

/**
 * Selects the deletes that committed after {@code afterVersion} and through {@code throughVersion},
 * and the pending ones that pass {@code includesPending}.
 */
public record DeleteFilter(
    long afterVersion, long throughVersion, Predicate<WriteStamp> includesPending)
    implements Predicate<WriteStamp> {
  public static final DeleteFilter NOT_ABORTED = selectThrough(WriteStamp.PENDING, _ -> true);
  public static final DeleteFilter COMMITTED = selectThrough(WriteStamp.PENDING);

  public static DeleteFilter selectThrough(long version) {
    return selectThrough(version, _ -> false);
  }

  static DeleteFilter selectThrough(long version, Predicate<WriteStamp> includesPending) {
    return new DeleteFilter(Outcome.ABORTED, version, includesPending);
  }

  @Override
  public boolean test(WriteStamp stamp) {
    long version = stamp.getVersion();
    return version == WriteStamp.PENDING ? includesPending.test(stamp) : includesVersion(version);
  }

  boolean includesVersion(long version) {
    return version > afterVersion && version <= throughVersion;
  }
}
