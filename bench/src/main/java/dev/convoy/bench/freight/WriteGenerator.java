package dev.convoy.bench.freight;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Draws the write statements of one driver: 70% inserts, 25% updates and 5% deletes. */
final class WriteGenerator {
  /** No write touches a shipment or invoice that is more days older than the last day. */
  static final int RECENT_DAY_COUNT = 7;

  private static final int MEAN_INSERT_ROW_COUNT = 20;
  private static final int ID_BLOCK_SIZE = 2 * MEAN_INSERT_ROW_COUNT;

  /** A statement, and a query whose value is positive once the statement has taken effect. */
  record Write(String sql, String probeSql) {}

  private final DataSet data;
  private final RowGenerator rows;
  private final DriverPart part;

  /** Each insert takes its ids from one block; the blocks alternate between the drivers. */
  private long nextBlock;

  /** New shipments get ids above {@code maxUsedId}, and new invoices ids above twice that. */
  WriteGenerator(DataSet data, DriverPart part, long maxUsedId) {
    this.data = data;
    this.part = part;
    rows = new RowGenerator(data);
    nextBlock = (maxUsedId / ID_BLOCK_SIZE / part.count() + 1) * part.count() + part.index();
  }

  Write drawWrite(RandomGenerator random) {
    double choice = random.nextDouble();
    if (choice < 0.7) {
      return drawInsert(random, choice < 0.35 ? FreightTable.SHIPMENTS : FreightTable.INVOICES);
    }
    return choice < 0.95 ? drawUpdate(random) : drawDelete(random);
  }

  private long drawShipmentId(RandomGenerator random, int dayCount) {
    return random.nextLong(
        data.getFirstId(DataSet.LAST_DAY - dayCount + 1), data.getShipmentCount() + 1);
  }

  private Write drawInsert(RandomGenerator random, FreightTable table) {
    long firstId = nextBlock * ID_BLOCK_SIZE;
    nextBlock += part.count();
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
    return new Write(
        "INSERT INTO "
            + table.getName()
            + " VALUES "
            + csv.toString()
                .lines()
                .map(WriteGenerator::formatRow)
                .collect(Collectors.joining(", ")),
        "SELECT count(*) FROM " + table.getName() + " WHERE " + lastKey);
  }

  private static String formatRow(String csvLine) {
    return Arrays.stream(csvLine.split(",", -1))
        .map(
            field ->
                field.isEmpty()
                    ? "NULL"
                    : field
                            .chars()
                            .allMatch(character -> character == '.' || Character.isDigit(character))
                        ? field
                        : "'" + field + "'")
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private Write drawUpdate(RandomGenerator random) {
    String key = "shipment_id = " + drawShipmentId(random, 3);
    String delivery =
        "delivered_at = TIMESTAMP '"
            + LocalDate.ofEpochDay(DataSet.LAST_DAY)
                .atStartOfDay()
                .plusNanos(1000 * random.nextLong(86_400_000_000L))
                .format(
                    java.time.format.DateTimeFormatter.ofPattern(
                        "uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT))
            + "'";
    return new Write(
        "UPDATE shipments SET " + delivery + ", status = 'delivered' WHERE " + key,
        "SELECT count(*) FROM shipments WHERE " + key + " AND " + delivery);
  }

  private Write drawDelete(RandomGenerator random) {
    CsvBuffer csv = new CsvBuffer();
    long shipmentId = 0;
    // A data set can be too small to have any invoice.
    for (int attempt = 0; attempt < 20 && csv.getByteCount() == 0; attempt++) {
      shipmentId = drawShipmentId(random, RECENT_DAY_COUNT);
      rows.writeRows(FreightTable.INVOICES, shipmentId, csv);
    }
    String key =
        "shipment_id = "
            + shipmentId
            + " AND invoice_id = "
            + (csv.getByteCount() == 0 ? "0" : csv.toString().split(",", 2)[0]);
    return new Write(
        "DELETE FROM invoices WHERE " + key, "SELECT 1 - count(*) FROM invoices WHERE " + key);
  }
}
