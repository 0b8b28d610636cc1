package dev.convoy.storage;

import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which inserts and deletes a scan sees.
 *
 * @param version the newest visible version of rows in merged segments
 */
record Visibility(
    long version, Predicate<WriteStamp> seesInsert, Predicate<WriteStamp> seesDelete) {
  /** Sees the rows that exist if every pending transaction commits. */
  static final Visibility PROBABLE_ROWS =
      new Visibility(WriteStamp.PENDING, stamp -> !stamp.isAborted(), stamp -> !stamp.isAborted());

  /**
   * {@code committed} holds the transactions in {@code snapshot} whose outcome the replica may
   * lack.
   */
  static Visibility forSnapshot(ReadSnapshot snapshot, Set<TransactionId> committed) {
    Predicate<WriteStamp> isVisible =
        stamp -> {
          if (!stamp.isPending()) {
            return stamp.isCommittedThrough(snapshot.version());
          }
          return stamp.getTransaction().equals(snapshot.transaction())
              ? stamp.getStatementNumber() < snapshot.statementNumber()
              : committed.contains(stamp.getTransaction());
        };
    return new Visibility(snapshot.version(), isVisible, isVisible);
  }

  /**
   * Sees the rows that exist for {@code transaction}, or that may exist once other transactions are
   * decided.
   */
  static Visibility forKeyCheck(TransactionId transaction) {
    return new Visibility(
        WriteStamp.PENDING,
        stamp -> !stamp.isAborted(),
        stamp ->
            stamp.isCommitted()
                || (stamp.isPending() && stamp.getTransaction().equals(transaction)));
  }

  boolean seesRow(WriteStamp insert, @Nullable WriteStamp delete) {
    return seesInsert.test(insert) && (delete == null || !seesDelete.test(delete));
  }
}
