package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;

/**
 * Generates the row of any id by itself, from a hash of the id, the seed and a salt per attribute.
 * It uses StrictMath, so that the loader and the reference agree on every machine.
 */
final class RowGenerator {
  static final List<String> COUNTRIES = List.of("DE", "NL", "PL", "FR", "SE", "DK", "IT", "ES");
  static final List<String> REGIONS =
      List.of("north", "south", "east", "west", "central", "nordic", "iberia", "alpine");

  private static final byte[][] COUNTRY_NAMES = encodeTexts(COUNTRIES.toArray(String[]::new));
  private static final byte[][] REGION_NAMES = encodeTexts(REGIONS.toArray(String[]::new));
  private static final byte[][] MODES = encodeTexts("road", "road", "road", "rail", "sea", "air");
  private static final byte[][] SEGMENTS =
      encodeTexts("retail", "automotive", "pharma", "food", "industrial");
  private static final byte[][] SERVICE_LEVELS =
      encodeTexts("standard", "standard", "standard", "economy", "express");
  private static final byte[][] CURRENCIES = encodeTexts("EUR", "EUR", "EUR", "SEK", "PLN");
  private static final byte[] CARRIER_PREFIX = "Carrier ".getBytes(UTF_8);
  private static final byte[] DEPOT_PREFIX = "Depot ".getBytes(UTF_8);
  private static final byte[] CUSTOMER_PREFIX = "Customer ".getBytes(UTF_8);
  private static final byte[] TRACKING_PREFIX = "VF".getBytes(UTF_8);
  private static final byte[] CANCELLED = "cancelled".getBytes(UTF_8);
  private static final byte[] DELIVERED = "delivered".getBytes(UTF_8);
  private static final byte[] IN_TRANSIT = "in_transit".getBytes(UTF_8);
  private static final byte[] PAID = "paid".getBytes(UTF_8);
  private static final byte[] DISPUTED = "disputed".getBytes(UTF_8);
  private static final byte[] OPEN = "open".getBytes(UTF_8);

  private static final long MILLISECONDS_PER_HOUR = 3_600_000;
  private static final long END_MILLISECONDS =
      (DataSet.LAST_DAY + 1) * CsvBuffer.MILLISECONDS_PER_DAY;
  private static final int CONTRACT_EPOCH_DAY = (int) LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long TRACKING_MULTIPLIER = 618_033_988_749L;
  private static final double LOG_MAX_WEIGHT = StrictMath.log(20_000);

  /** Ranks from 1 to {@code maximum}, where the frequency of rank k is proportional to 1/k. */
  record Zipf(int maximum, double logRange) {
    Zipf(int maximum) {
      this(maximum, StrictMath.log(maximum + 1.0));
    }

    int getRank(double uniform) {
      return Math.min((int) StrictMath.exp(logRange * uniform), maximum);
    }
  }

  private final DataSet data;
  private final int maxShipDay;
  private final long seedHash;
  private final Zipf depots = new Zipf(900);
  private final Zipf contracts = new Zipf(40);
  private final Zipf lanes;
  private final Zipf customers;

  /** An id past the base data is a new shipment on the last day. */
  RowGenerator(DataSet data) {
    this(data, DataSet.LAST_DAY);
  }

  private RowGenerator(DataSet data, int maxShipDay) {
    this.data = data;
    this.maxShipDay = maxShipDay;
    seedHash = mixBits(data.seed());
    // Lane 1 is drawn separately, and the last 5% of lane ids have no shipment.
    lanes = new Zipf(data.getLaneCount() * 95 / 100 - 1);
    customers = new Zipf(data.getCustomerCount());
  }

  /** Returns a generator whose ids past the base data continue on the following days. */
  static RowGenerator createUnbounded(DataSet data) {
    return new RowGenerator(data, Integer.MAX_VALUE);
  }

  private static byte[][] encodeTexts(String... texts) {
    return Arrays.stream(texts).map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }

  private double drawUniform(long id, int salt) {
    return (mixBits(mixBits(id) + salt * 0x9e3779b97f4a7c15L + seedHash) >>> 11) * 0x1p-53;
  }

  private int drawInteger(long id, int salt, int bound) {
    return (int) (drawUniform(id, salt) * bound);
  }

  private byte[] drawText(long id, int salt, byte[][] options) {
    return options[drawInteger(id, salt, options.length)];
  }

  /** Writes the row with {@code id}, or for INVOICES the zero to two invoices of that shipment. */
  void writeRows(FreightTable table, long id, CsvBuffer output) {
    switch (table) {
      case CARRIERS -> writeCarrier(id, output);
      case LANES -> writeLane(id, output);
      case CUSTOMERS -> writeCustomer(id, output);
      case SHIPMENTS -> writeShipment(id, output);
      case INVOICES -> writeInvoices(id, output);
    }
  }

  private void writeCarrier(long id, CsvBuffer output) {
    output.writeInteger(id);
    output.writeLabel(CARRIER_PREFIX, id, 1);
    output.writeText(drawText(id, 1, COUNTRY_NAMES));
    output.writeText(drawText(id, 2, MODES));
    output.endRow();
  }

  private void writeLane(long id, CsvBuffer output) {
    output.writeInteger(id);
    output.writeLabel(DEPOT_PREFIX, depots.getRank(drawUniform(id, 3)), 1);
    output.writeLabel(DEPOT_PREFIX, depots.getRank(drawUniform(id, 4)), 1);
    output.writeText(drawText(id, 5, REGION_NAMES));
    output.writeInteger(50 + drawInteger(id, 6, 2950));
    output.endRow();
  }

  private void writeCustomer(long id, CsvBuffer output) {
    output.writeInteger(id);
    output.writeLabel(CUSTOMER_PREFIX, id, 1);
    output.writeText(drawText(id, 7, SEGMENTS));
    output.writeDecimal(
        drawUniform(id, 8) < 0.05 ? CsvBuffer.NULL : 100_000L * (5 + drawInteger(id, 9, 95)), 2);
    output.endRow();
  }

  private int getShipDay(long id) {
    return Math.min(maxShipDay, data.getDay(id));
  }

  int drawLane(long id) {
    return drawUniform(id, 10) < 0.4 ? 1 : 1 + lanes.getRank(drawUniform(id, 11));
  }

  int drawCustomer(long id) {
    return customers.getRank(drawUniform(id, 16));
  }

  private long drawCostCents(long id, int laneId) {
    return drawUniform(id, 19) < 0.02
        ? CsvBuffer.NULL
        : Math.round(
            100
                * (80 + drawUniform(laneId, 6) * 900)
                * (0.5 + drawUniform(id, 18) * 0.6 + drawUniform(id, 20) * 0.4));
  }

  /** Each lane has 40 carriers; on every third lane they change every ten days. */
  long drawContract(long id, int laneId) {
    long period = laneId % 3 == 0 ? Math.floorDiv(getShipDay(id) - CONTRACT_EPOCH_DAY, 10) : 0;
    return (period * 1_000_000 + laneId) * 64 + contracts.getRank(drawUniform(id, 13));
  }

  static int getCarrier(long contractId) {
    return 1 + Math.floorMod(mixBits(contractId), DataSet.CARRIER_COUNT);
  }

  boolean isCancelled(long id) {
    return drawUniform(id, 12) < 0.01;
  }

  boolean isDeletable(long id) {
    return drawUniform(id, 32) < 0.5;
  }

  boolean isRepriced(long id) {
    return drawUniform(id, 33) < 0.1;
  }

  boolean isRerouted(long id) {
    return drawUniform(id, 34) < 0.01;
  }

  boolean isLate(long id, int laneId, long contractId) {
    return drawUniform(id, 14) < getLateFraction(getCarrier(contractId), laneId, contractId);
  }

  private void writeShipment(long id, CsvBuffer output) {
    int day = getShipDay(id);
    long shippedAt =
        day * CsvBuffer.MILLISECONDS_PER_DAY
            + (id - 1)
                % data.shipmentsPerDay()
                * CsvBuffer.MILLISECONDS_PER_DAY
                / data.shipmentsPerDay();
    int laneId = drawLane(id);
    long contractId = drawContract(id, laneId);
    boolean isCancelled = isCancelled(id);
    int carrierId = getCarrier(contractId);
    long promisedAt =
        (Math.floorDiv(shippedAt, MILLISECONDS_PER_HOUR) + 24 + drawInteger(laneId, 6, 96))
            * MILLISECONDS_PER_HOUR;
    boolean isLate = isLate(id, laneId, contractId);
    long arrivalAt = promisedAt + (isLate ? 60_000L : -60_000L) * (1 + drawInteger(id, 15, 1200));
    boolean isDelivered = !isCancelled && arrivalAt < END_MILLISECONDS;
    output.writeInteger(id);
    output.writeInteger(laneId);
    output.writeInteger(isCancelled ? CsvBuffer.NULL : carrierId);
    output.writeInteger(drawCustomer(id));
    output.writeDate(day);
    output.writeTimestamp(shippedAt);
    output.writeTimestamp(promisedAt);
    output.writeTimestamp(isDelivered ? arrivalAt : CsvBuffer.NULL);
    output.writeText(isCancelled ? CANCELLED : isDelivered ? DELIVERED : IN_TRANSIT);
    output.writeText(drawText(id, 17, SERVICE_LEVELS));
    output.writeDecimal(Math.round(10 * StrictMath.exp(LOG_MAX_WEIGHT * drawUniform(id, 18))), 1);
    output.writeDecimal(drawCostCents(id, laneId), 2);
    output.writeLabel(TRACKING_PREFIX, drawTrackingNumber(id), 12);
    output.endRow();
  }

  /**
   * Three carriers in five are late on 6% of shipments, and the others only on a few ten-day
   * contracts.
   */
  private double getLateFraction(int carrierId, int laneId, long contractId) {
    if (carrierId % 5 >= 2) {
      return 0.06;
    }
    return laneId % 3 == 0 && drawUniform(contractId, 31) < 100.0 / data.getLaneCount() ? 0.5 : 0;
  }

  /** One number in 10,000 repeats that of a shipment at most one day older. */
  private long drawTrackingNumber(long id) {
    long sourceId =
        drawUniform(id, 21) < 0.0001
            ? id - 1 - drawInteger(id, 22, (int) Math.min(id - 1, data.shipmentsPerDay()))
            : id;
    // sourceId * TRACKING_MULTIPLIER modulo 10^12, without overflow.
    return (sourceId % 1_000_000 * TRACKING_MULTIPLIER
            + sourceId / 1_000_000 * TRACKING_MULTIPLIER % 1_000_000 * 1_000_000)
        % 1_000_000_000_000L;
  }

  /** 97% of priced shipments are invoiced, 10% of those in two parts. */
  private void writeInvoices(long shipmentId, CsvBuffer output) {
    long costCents = drawCostCents(shipmentId, drawLane(shipmentId));
    if (costCents == CsvBuffer.NULL || drawUniform(shipmentId, 23) >= 0.97) {
      return;
    }
    int partCount = drawUniform(shipmentId, 24) < 0.1 ? 2 : 1;
    for (int part = 0; part < partCount; part++) {
      long invoiceId = 2 * shipmentId + part;
      int issueDay = getShipDay(shipmentId) + drawInteger(invoiceId, 25, 4);
      if (issueDay <= DataSet.LAST_DAY) {
        writeInvoice(
            invoiceId,
            shipmentId,
            issueDay,
            partCount == 1 ? costCents : part == 0 ? costCents - 2000 : 2000,
            output);
      }
    }
  }

  /**
   * Writes an invoice that is not in the base data, issued on the last day, or on its shipment's if
   * that is later.
   */
  void writeNewInvoice(long invoiceId, long shipmentId, CsvBuffer output) {
    writeInvoice(
        invoiceId,
        shipmentId,
        Math.max(DataSet.LAST_DAY, getShipDay(shipmentId)),
        Math.max(2000, drawCostCents(shipmentId, drawLane(shipmentId))),
        output);
  }

  private void writeInvoice(
      long invoiceId, long shipmentId, int issueDay, long amountCents, CsvBuffer output) {
    int customerId = drawCustomer(shipmentId);
    int paymentDay = issueDay + drawInteger(invoiceId, 27, 40);
    boolean isPaid = drawUniform(invoiceId, 26) < 0.96 && paymentDay <= DataSet.LAST_DAY;
    output.writeInteger(invoiceId);
    output.writeInteger(shipmentId);
    output.writeInteger(customerId);
    output.writeDate(issueDay);
    output.writeDate(issueDay + 30);
    output.writeDate(isPaid ? paymentDay : CsvBuffer.NULL);
    output.writeDecimal(amountCents + (drawUniform(invoiceId, 28) < 0.01 ? 1500 : 0), 2);
    output.writeText(drawText(customerId, 29, CURRENCIES));
    output.writeText(isPaid ? PAID : drawUniform(invoiceId, 30) < 0.01 ? DISPUTED : OPEN);
    output.endRow();
  }
}
