package dev.convoy.storage.table;

import dev.convoy.storage.Outcome;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.RowChanges;
import dev.convoy.storage.TransactionId;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which inserts and deletes a scan sees.
 *
 * @param version the newest visible version of rows in merged segments
 * @param selectsDeletedRows whether the scan returns the rows whose delete it sees, instead of the
 *     others
 */
public record Visibility(
    long version,
    Predicate<WriteStamp> seesInsert,
    DeleteFilter seesDelete,
    boolean selectsDeletedRows) {
  /** Sees the rows that exist if every pending transaction commits. */
  public static final Visibility PROBABLE_ROWS =
      new Visibility(WriteStamp.PENDING, stamp -> !stamp.isAborted(), DeleteFilter.NOT_ABORTED);

  Visibility(long version, Predicate<WriteStamp> seesInsert, DeleteFilter seesDelete) {
    this(version, seesInsert, seesDelete, false);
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
      case RowChanges.DeletesAfter(long baseVersion) -> {
        Set<TransactionId> baseCommits =
            snapshot.outcomes().stream()
                .filter(outcome -> outcome.version() <= baseVersion)
                .map(Outcome::transaction)
                .collect(Collectors.toSet());
        DeleteFilter isNew =
            new DeleteFilter(
                baseVersion,
                snapshot.version(),
                isVisible
                    .includesPending()
                    .and(stamp -> !baseCommits.contains(stamp.getTransaction())));
        yield new Visibility(snapshot.version(), isVisible, isNew, true);
      }
    };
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
