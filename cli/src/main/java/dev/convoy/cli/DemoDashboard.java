package dev.convoy.cli;

import com.google.common.base.Stopwatch;
import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.transfer.client.Client;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Streams a new day of the demo's shipments into a cluster, and shows a query that follows it. */
final class DemoDashboard {
  private static final Duration TRANSACTION_INTERVAL = Duration.ofMillis(250);
  private static final int SHIPMENTS_PER_TRANSACTION = 250;
  private static final int TRANSACTIONS_UNTIL_DELIVERY = 4;
  private static final String LINE_FORMAT = "    %6s  %12s  %9s  %9s  %6s  %18s  %8s%n";

  private static final String QUERY =
      """
      SELECT count(*) AS shipments, count(delivered_at) AS delivered,
             count(*) FILTER (WHERE delivered_at > promised_at) AS late,
             count(*) FILTER (WHERE cost > (SELECT avg(p.cost) FROM shipments p
                                            WHERE p.lane_id = s.lane_id)) AS above_lane_average
      FROM shipments s
      WHERE ship_date = DATE '2027-01-01'\
      """;

  private final ConnectionOptions options;
  private final Duration duration;
  private final AtomicLong changedRowCount = new AtomicLong();

  DemoDashboard(ConnectionOptions options, Duration duration) {
    this.options = options;
    this.duration = duration;
  }

  /** Prints the query's result each second, and last after the stream has ended. */
  void followStream() throws SQLException, InterruptedException, ExecutionException {
    System.out.printf(
        "%nHow is today going? A dashboard, while a stream books and delivers shipments for %s"
            + " s:%n%n%s%n",
        duration.toSeconds(), QUERY.indent(4));
    System.out.printf(
        LINE_FORMAT,
        "second",
        "changed rows",
        "shipments",
        "delivered",
        "late",
        "above_lane_average",
        "query ms");
    try (Client client = Client.connect(options, 0)) {
      FutureTask<@Nullable Void> stream =
          new FutureTask<>(
              () -> {
                sendChanges();
                return null;
              });
      Thread.startVirtualThread(stream);
      Stopwatch runTime = Stopwatch.createStarted();
      for (boolean hasEnded = false; !hasEnded; ) {
        long second = runTime.elapsed().toSeconds() + 1;
        Thread.sleep(Duration.ofSeconds(second).minus(runTime.elapsed()));
        hasEnded = stream.isDone();
        printResult(client, second);
      }
      stream.get();
    }
  }

  private void printResult(Client client, long second) throws SQLException {
    long rowCount = changedRowCount.get();
    Stopwatch queryTime = Stopwatch.createStarted();
    List<String> row = client.queryRows(QUERY).getFirst();
    System.out.printf(
        LINE_FORMAT,
        second,
        rowCount,
        row.get(0),
        row.get(1),
        row.get(2),
        row.get(3),
        queryTime.elapsed().toMillis());
  }

  private void sendChanges() throws SQLException, InterruptedException {
    Stopwatch runTime = Stopwatch.createStarted();
    try (Client client = Client.connect(options, 0);
        Statement statement = client.connection().createStatement()) {
      long loadedCount =
          Long.parseLong(
              client.queryRows("SELECT max(shipment_id) FROM shipments").getFirst().getFirst());
      client.connection().setAutoCommit(false);
      for (long index = 0; index == 0 || runTime.elapsed().compareTo(duration) < 0; index++) {
        long bookedId = loadedCount + index * SHIPMENTS_PER_TRANSACTION;
        long deliveredId =
            bookedId - (long) TRANSACTIONS_UNTIL_DELIVERY * SHIPMENTS_PER_TRANSACTION;
        long rowCount =
            statement.executeLargeUpdate(formatBooking(bookedId, loadedCount))
                + statement.executeLargeUpdate(formatDelivery(deliveredId));
        client.connection().commit();
        changedRowCount.addAndGet(rowCount);
        Thread.sleep(TRANSACTION_INTERVAL.multipliedBy(index + 1).minus(runTime.elapsed()));
      }
    }
  }

  /** Derives the shipments after {@code previousId} from the first {@code loadedCount}. */
  private static String formatBooking(long previousId, long loadedCount) {
    return """
    INSERT INTO shipments
    SELECT id, lane_id, carrier_id, customer_id, DATE '2027-01-01', TIMESTAMP '2027-01-01 06:00',
           TIMESTAMP '2027-01-01 18:00', NULL, 'in_transit', service_level, weight_kg, cost, 'LIVE' || id
    FROM generate_series(%s + 1, %s) AS ids (id) JOIN shipments ON shipment_id = id %% %s + 1
    """
        .formatted(previousId, previousId + SHIPMENTS_PER_TRANSACTION, loadedCount);
  }

  /** Delivers the shipments of the new day after {@code previousId}. */
  private static String formatDelivery(long previousId) {
    return """
    UPDATE shipments
    SET status = 'delivered', delivered_at = promised_at + (lane_id %% 10 - 8) * INTERVAL '1 hour'
    WHERE ship_date = DATE '2027-01-01' AND shipment_id > %s AND shipment_id <= %s
    """
        .formatted(previousId, previousId + SHIPMENTS_PER_TRANSACTION);
  }
}
