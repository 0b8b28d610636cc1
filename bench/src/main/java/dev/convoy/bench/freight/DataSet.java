package dev.convoy.bench.freight;

import java.time.LocalDate;
import java.util.stream.LongStream;

/**
 * The size and seed of the base data. Days are epoch days, and shipment ids count from 1 in time
 * order.
 *
 * @param samplingInterval only one of this many consecutive shipments exists, with its invoices
 */
record DataSet(int dayCount, int shipmentsPerDay, long seed, int samplingInterval) {
  static final int LAST_DAY = (int) LocalDate.of(2026, 12, 31).toEpochDay();
  static final int CARRIER_COUNT = 2000;

  DataSet {
    if (dayCount < 1 || dayCount > 100_000 || shipmentsPerDay < 1) {
      throw new IllegalArgumentException(
          "--days "
              + dayCount
              + " must be 1 to 100000, and --shipments-per-day "
              + shipmentsPerDay
              + " positive");
    }
    if (samplingInterval < 1) {
      throw new IllegalArgumentException("--one-in " + samplingInterval + " must be positive");
    }
  }

  DataSet(int dayCount, int shipmentsPerDay, long seed) {
    this(dayCount, shipmentsPerDay, seed, 1);
  }

  /** Returns the ids of the shipments that exist from {@code firstId} to before {@code endId}. */
  LongStream listSampledIds(long firstId, long endId) {
    return samplingInterval == 1
        ? LongStream.range(firstId, endId)
        : LongStream.iterate(findSampledId(firstId), id -> id < endId, id -> findSampledId(id + 1));
  }

  private long findSampledId(long id) {
    for (long group = id / samplingInterval; ; group++) {
      long sampledId =
          group * samplingInterval + ((group * 0x9e3779b97f4a7c15L) >>> 33) % samplingInterval;
      if (sampledId >= id) {
        return sampledId;
      }
    }
  }

  int getFirstDay() {
    return LAST_DAY - dayCount + 1;
  }

  int getLaneCount() {
    return Math.max(200, shipmentsPerDay / 100);
  }

  int getCustomerCount() {
    return Math.max(500, shipmentsPerDay / 5);
  }

  long getShipmentCount() {
    return (long) dayCount * shipmentsPerDay;
  }

  int getDay(long shipmentId) {
    return Math.clamp(
        getFirstDay() + (shipmentId - 1) / shipmentsPerDay, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** Returns the first shipment id of {@code day}, or of the first day if that is later. */
  long getFirstId(int day) {
    return (long) Math.max(0, day - getFirstDay()) * shipmentsPerDay + 1;
  }
}
