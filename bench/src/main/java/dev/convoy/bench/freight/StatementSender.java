package dev.convoy.bench.freight;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;

/** Sends the small autocommit statements of {@link WriteGenerator}. */
final class StatementSender implements WriteSender {
  private final ConnectionPool pool;
  private final long endId;
  private final WriteGenerator writes;
  private final OutcomeResolver resolver;
  private final PrimitiveIterator.OfLong idBlocks;

  /**
   * First logs the outcomes that {@code earlierEvents} lack, which bounds their versions below the
   * run's snapshots.
   */
  StatementSender(
      DataSet data, DriverPart part, ConnectionPool pool, List<Event> earlierEvents, RunLog log)
      throws SQLException, InterruptedException, ExecutionException {
    this.pool = pool;
    endId = data.getShipmentCount() + 1;
    writes = new WriteGenerator(data);
    resolver = new OutcomeResolver(data, pool);
    resolver
        .resolveAll(new WriteLedger(earlierEvents).getUnresolvedWrites())
        .forEach(log::appendEvent);
    long firstBlock =
        WriteGenerator.getFirstBlock(part, pool.runOperation(StatementSender::findMaxUsedId));
    idBlocks = LongStream.iterate(firstBlock, block -> block + part.count()).iterator();
  }

  @Override
  public Callable<Event.Timing> createTask(RunRecorder recorder, double arrivalSeconds, long seed) {
    long idBlock = idBlocks.nextLong();
    return () -> executeWrite(recorder, arrivalSeconds, seed, idBlock);
  }

  @Override
  public long getEndId() {
    return endId;
  }

  /** Logs the write before it is sent, and its outcome afterwards. */
  private Event.Timing executeWrite(
      RunRecorder recorder, double arrivalSeconds, long seed, long idBlock)
      throws InterruptedException {
    Event.Intent intent = new Event.Intent(seed, idBlock, recorder.getObservedVersion());
    String sql = writes.createWrite(seed, idBlock).getSql();
    AtomicBoolean isSent = new AtomicBoolean();
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    Event.Timing result =
        recorder.logTiming(
            Event.Timing.WRITE_KIND,
            arrivalSeconds,
            () ->
                pool.runOperation(
                    connection -> {
                      recorder.appendEvent(intent);
                      isSent.set(true);
                      long rowCount = Sql.executeStatement(connection, sql);
                      isAcknowledged.set(true);
                      Event.Timing timing =
                          recorder.createTiming(
                              Event.Timing.WRITE_KIND, arrivalSeconds, connection);
                      long version = timing.counters().commitVersion();
                      recorder.appendEvent(
                          rowCount > 0
                              ? new Event.Commit(seed, version, version)
                              : new Event.Abort(seed));
                      return timing;
                    }));
    if (isSent.get() && !result.error().isEmpty()) {
      if (isAcknowledged.get() || Sql.isOutcomeUnknown(result.error())) {
        resolver.resolveOutcome(intent).ifPresent(recorder::appendEvent);
      } else {
        recorder.appendEvent(new Event.Abort(seed));
      }
    }
    return result;
  }

  /** Returns the highest id that the base data or an earlier run has used. */
  private static long findMaxUsedId(Connection connection) throws SQLException {
    String onLastDay = " = DATE '" + LocalDate.ofEpochDay(DataSet.LAST_DAY) + "'";
    return Math.max(
        Sql.queryLong(
            connection, "SELECT max(shipment_id) FROM shipments WHERE ship_date" + onLastDay),
        Sql.queryLong(
                connection, "SELECT max(invoice_id) FROM invoices WHERE issued_on" + onLastDay)
            / 2);
  }
}
