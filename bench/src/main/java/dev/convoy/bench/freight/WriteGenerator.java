package dev.convoy.bench.freight;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates the write statements: 70% inserts, 25% updates and 5% deletes. A write is a function of
 * a seed and an id block, so a log needs only those.
 */
final class WriteGenerator {
  /** No write touches a shipment or invoice that is more days older than the last day. */
  static final int RECENT_DAY_COUNT = 7;

  private static final int MEAN_INSERT_ROW_COUNT = 20;

  /** An insert takes its shipment ids, or half its invoice ids, from one block of this size. */
  static final int ID_BLOCK_SIZE = 2 * MEAN_INSERT_ROW_COUNT;

  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

  private final DataSet data;
  private final RowGenerator rows;

  WriteGenerator(DataSet data) {
    this.data = data;
    rows = new RowGenerator(data);
  }

  /**
   * Returns the first block above {@code maxUsedId} of a driver. The blocks alternate between the
   * drivers.
   */
  static long getFirstBlock(DriverPart part, long maxUsedId) {
    return (maxUsedId / ID_BLOCK_SIZE / part.count() + 1) * part.count() + part.index();
  }

  Write createWrite(long seed, long idBlock) {
    RandomGenerator random = new SplittableRandom(seed);
    double choice = random.nextDouble();
    if (choice < 0.7) {
      return drawInsert(
          random,
          choice < 0.35 ? FreightTable.SHIPMENTS : FreightTable.INVOICES,
          idBlock * ID_BLOCK_SIZE);
    }
    return choice < 0.95 ? drawUpdate(random) : drawDelete(random);
  }

  private long drawShipmentId(RandomGenerator random, int dayCount) {
    return random.nextLong(
        data.getFirstId(DataSet.LAST_DAY - dayCount + 1), data.getShipmentCount() + 1);
  }

  private Write drawInsert(RandomGenerator random, FreightTable table, long firstId) {
    int rowCount = random.nextInt(MEAN_INSERT_ROW_COUNT / 2, MEAN_INSERT_ROW_COUNT * 3 / 2 + 1);
    CsvBuffer csv = new CsvBuffer();
    String lastKey = "";
    for (long id = firstId; id < firstId + rowCount; id++) {
      if (table == FreightTable.SHIPMENTS) {
        rows.writeRows(table, id, csv);
        lastKey = "shipment_id = " + id;
      } else {
        long shipmentId = drawShipmentId(random, 1);
        rows.writeNewInvoice(2 * id, shipmentId, csv);
        lastKey = "shipment_id = " + shipmentId + " AND invoice_id = " + 2 * id;
      }
    }
    return new Write.Insert(table, csv.toString(), lastKey);
  }

  private Write drawUpdate(RandomGenerator random) {
    return new Write.Update(
        drawShipmentId(random, 3),
        LocalDate.ofEpochDay(DataSet.LAST_DAY)
            .atStartOfDay()
            .plusNanos(1000 * random.nextLong(86_400_000_000L))
            .format(TIMESTAMP_FORMAT));
  }

  private Write drawDelete(RandomGenerator random) {
    CsvBuffer csv = new CsvBuffer();
    long shipmentId = 0;
    // A data set can be too small to have any invoice.
    for (int attempt = 0; attempt < 20 && csv.getByteCount() == 0; attempt++) {
      shipmentId = drawShipmentId(random, RECENT_DAY_COUNT);
      rows.writeRows(FreightTable.INVOICES, shipmentId, csv);
    }
    return new Write.Delete(
        shipmentId, csv.getByteCount() == 0 ? 0 : Long.parseLong(csv.toString().split(",", 2)[0]));
  }
}
