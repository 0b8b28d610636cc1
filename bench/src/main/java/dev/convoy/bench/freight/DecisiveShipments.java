package dev.convoy.bench.freight;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/**
 * Finds the few shipments of a long history that decide the questions about it, so that the
 * reference need not load the rest: one shipment of each customer, and one late shipment of each
 * carrier and lane that was served recently.
 */
final class DecisiveShipments {
  private final DataSet data;
  private final RowGenerator generator;
  // One bit for each key that still needs a shipment.
  private final AtomicLongArray pendingCustomers;
  private final AtomicLongArray pendingRoutes;

  private DecisiveShipments(DataSet data) {
    this.data = data;
    generator = new RowGenerator(data);
    pendingCustomers = new AtomicLongArray(data.getCustomerCount() / Long.SIZE + 1);
    pendingRoutes =
        new AtomicLongArray(
            Math.toIntExact((data.getLaneCount() + 1L) * DataSet.CARRIER_COUNT / Long.SIZE + 1));
  }

  /**
   * Returns the decisive ids before {@code firstDay} for the shipments from then through {@code
   * lastDay}.
   */
  static long[] findIds(DataSet data, int firstDay, int lastDay) {
    DecisiveShipments search = new DecisiveShipments(data);
    search.listIds(firstDay, lastDay + 1).forEach(search::markKeysPending);
    return search.listIds(data.getFirstDay(), firstDay).filter(search::claimPendingKeys).toArray();
  }

  private LongStream listIds(int firstDay, int endDay) {
    return LongStream.range(firstDay, endDay)
        .parallel()
        .flatMap(
            day -> data.listSampledIds(data.getFirstId((int) day), data.getFirstId((int) day + 1)));
  }

  private void markKeysPending(long id) {
    int laneId = generator.drawLane(id);
    changeBit(pendingCustomers, generator.drawCustomer(id), true);
    changeBit(pendingRoutes, getRoute(laneId, generator.drawContract(id, laneId)), true);
  }

  private boolean claimPendingKeys(long id) {
    int laneId = generator.drawLane(id);
    long contractId = generator.drawContract(id, laneId);
    boolean decidesRoute =
        generator.isLate(id, laneId, contractId)
            && !generator.isCancelled(id)
            && changeBit(pendingRoutes, getRoute(laneId, contractId), false);
    return changeBit(pendingCustomers, generator.drawCustomer(id), false) || decidesRoute;
  }

  private static long getRoute(int laneId, long contractId) {
    return (long) laneId * DataSet.CARRIER_COUNT + RowGenerator.getCarrier(contractId) - 1;
  }

  /** Returns whether this call changed the bit. */
  private static boolean changeBit(AtomicLongArray bits, long index, boolean value) {
    int wordIndex = (int) (index / Long.SIZE);
    long mask = 1L << index;
    for (long word = bits.get(wordIndex);
        ((word & mask) != 0) != value;
        word = bits.get(wordIndex)) {
      if (bits.compareAndSet(wordIndex, word, word ^ mask)) {
        return true;
      }
    }
    return false;
  }
}
