package dev.convoy.bench.freight;

import java.time.LocalDate;

/**
 * The size and seed of the base data. Days are epoch days, and shipment ids count from 1 in time
 * order.
 */
record DataSet(int dayCount, int shipmentsPerDay, long seed) {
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

  /** Returns the first shipment id of {@code day}, or of the first day if that is later. */
  long getFirstId(int day) {
    return (long) Math.max(0, day - getFirstDay()) * shipmentsPerDay + 1;
  }
}
