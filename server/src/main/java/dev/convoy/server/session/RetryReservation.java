package dev.convoy.server.session;

import dev.convoy.cluster.RowReservation;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.statement.RowWriter;
import dev.convoy.server.statement.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the rows of a slow write after its first conflict, so that its next attempt succeeds.
 */
final class RetryReservation implements AutoCloseable {
  /** A statement with fewer rows rarely meets a conflict twice. */
  private static final int MIN_ROW_COUNT = 1000;

  private @Nullable RowReservation reservation;

  /**
   * Returns whether the attempt after one that failed at {@code rowCount} rows must reserve its
   * rows. Once one has, a later one that did not would wait for that reservation.
   */
  boolean isNeeded(long rowCount) {
    return reservation != null || rowCount >= MIN_ROW_COUNT;
  }

  /** The next attempt must use the transaction of {@code context}, and a later snapshot. */
  void reserveRows(
      Statement.Bindable statement, List<Constant> parameters, StatementContext context) {
    if (context.bindStatement(statement, parameters) instanceof BoundStatement.Write write
        && write.deletesRows()) {
      if (reservation == null) {
        reservation = context.node().cluster().reserveRows(write.table());
      }
      new RowWriter(context).reserveRows(write, reservation);
      reservation.publish(context.transaction());
    }
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
    }
  }
}
