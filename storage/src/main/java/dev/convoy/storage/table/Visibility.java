package dev.convoy.storage.table;

import dev.convoy.storage.Outcome;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.RowChanges;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.segment.ValueSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which inserts and deletes a scan sees.
 *
 * @param minVersion the oldest visible version of rows in merged segments
 * @param version the newest visible version of rows in merged segments
 * @param selectsDeletedRows whether the scan returns the rows whose delete it sees, instead of the
 *     others
 */
public record Visibility(
    long minVersion,
    long version,
    Predicate<WriteStamp> seesInsert,
    DeleteFilter seesDelete,
    boolean selectsDeletedRows) {
  /** Sees the rows that exist if every pending transaction commits. */
  public static final Visibility PROBABLE_ROWS =
      new Visibility(WriteStamp.PENDING, stamp -> !stamp.isAborted(), DeleteFilter.NOT_ABORTED);

  Visibility(long version, Predicate<WriteStamp> seesInsert, DeleteFilter seesDelete) {
    this(0, version, seesInsert, seesDelete, false);
  }

  /**
   * {@code committed} holds the transactions in {@code snapshot} whose outcome the replica may
   * lack.
   */
  public static Visibility forSnapshot(ReadSnapshot snapshot, Set<TransactionId> committed) {
    DeleteFilter isVisible =
        DeleteFilter.selectThrough(
            snapshot.version(),
            stamp ->
                stamp.getTransaction().equals(snapshot.transaction())
                    ? stamp.getStatementNumber() < snapshot.statementNumber()
                    : committed.contains(stamp.getTransaction()));
    return switch (snapshot.changes()) {
      case null -> new Visibility(snapshot.version(), isVisible, isVisible);
      case RowChanges.OwnInserts _ ->
          new Visibility(
              snapshot.version(),
              isVisible.and(stamp -> stamp.getTransaction().equals(snapshot.transaction())),
              isVisible);
      case RowChanges.DeletesAfter(long baseVersion) ->
          new Visibility(
              0,
              snapshot.version(),
              isVisible,
              selectAfter(baseVersion, snapshot, isVisible),
              true);
      case RowChanges.AddedSince(long baseVersion) ->
          new Visibility(
              baseVersion + 1,
              snapshot.version(),
              selectAfter(baseVersion, snapshot, isVisible),
              isVisible,
              false);
      case RowChanges.RemovedSince(long baseVersion) -> {
        DeleteFilter isNew = selectAfter(baseVersion, snapshot, isVisible);
        yield new Visibility(0, baseVersion, isVisible.and(isNew.negate()), isNew, true);
      }
    };
  }

  /** Restricts {@code isVisible} to the writes that {@code baseVersion} does not see. */
  private static DeleteFilter selectAfter(
      long baseVersion, ReadSnapshot snapshot, DeleteFilter isVisible) {
    Set<TransactionId> baseCommits =
        snapshot.outcomes().stream()
            .filter(outcome -> outcome.version() <= baseVersion)
            .map(Outcome::transaction)
            .collect(Collectors.toSet());
    return new DeleteFilter(
        baseVersion,
        snapshot.version(),
        isVisible.includesPending().and(stamp -> !baseCommits.contains(stamp.getTransaction())));
  }

  /** Returns the values that the version column of a visible row of {@code stored} may have. */
  public ValueSet getRowVersions(StoredSegment stored) {
    return ValueSet.ofRange(stored.isCompactionOutput() ? minVersion : 0, version);
  }

  /** Returns false only if the scan returns no row of {@code stored}. */
  public boolean maySeeRows(StoredSegment stored) {
    if (minVersion > 0 && stored.isCompactionOutput()) {
      return stored.segment().getColumn(Segment.VERSION_ORDINAL).maximum() >= minVersion;
    }
    return seesInsert.test(stored.stamp())
        && (!selectsDeletedRows || stored.marks().countMarks(seesDelete) > 0);
  }

  /**
   * Sees the rows that exist for {@code transaction}, or that may exist once other transactions are
   * decided.
   */
  public static Visibility forKeyCheck(TransactionId transaction) {
    return new Visibility(
        WriteStamp.PENDING,
        stamp -> !stamp.isAborted(),
        DeleteFilter.selectThrough(
            WriteStamp.PENDING, stamp -> stamp.getTransaction().equals(transaction)));
  }

  /** Returns this visibility without the pending inserts of {@code transaction}. */
  public Visibility excludeInserts(TransactionId transaction) {
    return new Visibility(
        minVersion,
        version,
        seesInsert.and(stamp -> !stamp.isPending() || stamp.isPendingElsewhere(transaction)),
        seesDelete,
        selectsDeletedRows);
  }

  boolean seesRow(WriteStamp insert, @Nullable WriteStamp delete) {
    return seesInsert.test(insert)
        && (delete != null && seesDelete.test(delete)) == selectsDeletedRows;
  }
}
