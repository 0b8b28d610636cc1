package dev.convoy.bench.freight;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates the rows of a transaction of the live load from its {@link Event.ChangeIntent}.
 *
 * <p>Each driver numbers its inserts: four shipments, and then an invoice of the first of them.
 * Half of the shipments can be deleted, with their invoices, and the others updated, so an update
 * always finds its row. A row's key decides which columns its updates assign.
 */
final class ChangeGenerator {
  private static final double UPDATE_FRACTION = 0.75;
  private static final double INSERT_FRACTION = 0.20;
  private static final int FREQUENT_KEY_COUNT = 1000;

  /** Below 1, so that a transaction with more updates than frequent keys can draw others. */
  private static final double MAX_FREQUENT_KEY_SHARE = 0.99;

  private static final int SHIPMENTS_PER_INVOICE = 4;
  private static final int INSERT_CYCLE_LENGTH = SHIPMENTS_PER_INVOICE + 1;
  private static final long MIN_SHIPMENT_COUNT = 10_000;
  private static final long MAX_DEVIATION_MILLISECONDS = Duration.ofHours(20).toMillis();
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT);

  private record StoredRow(FactTable table, long shipmentId, List<String> fields) {}

  private final DataSet data;
  private final DriverPart part;
  private final RowGenerator rows;

  ChangeGenerator(DataSet data, DriverPart part) {
    if (data.samplingInterval() != 1 || data.getShipmentCount() < MIN_SHIPMENT_COUNT) {
      throw new IllegalArgumentException(
          "--change-rate needs at least "
              + MIN_SHIPMENT_COUNT
              + " shipments, and excludes --one-in");
    }
    this.data = data;
    this.part = part;
    rows = RowGenerator.createUnbounded(data);
  }

  /** Throws unless a transaction of {@code shape} easily finds distinct keys in {@code data}. */
  static void checkShape(DataSet data, ChangeShape shape) {
    if (shape.rowCount() < 1 || shape.rowCount() > data.getShipmentCount() / 10) {
      throw new IllegalArgumentException(
          "--change-rows %d: expected 1 to %d, a tenth of the shipments"
              .formatted(shape.rowCount(), data.getShipmentCount() / 10));
    }
    if (!(shape.frequentKeyShare() >= 0 && shape.frequentKeyShare() <= MAX_FREQUENT_KEY_SHARE)) {
      throw new IllegalArgumentException(
          "--frequent-key-share %s: expected 0 to %s"
              .formatted(shape.frequentKeyShare(), MAX_FREQUENT_KEY_SHARE));
    }
  }

  /** Returns the kind of each of the {@code rowCount} changes of the transaction {@code seed}. */
  static List<RowChange.Kind> drawKinds(long seed, int rowCount) {
    return new SplittableRandom(~seed)
        .doubles(rowCount)
        .mapToObj(
            uniform ->
                uniform < UPDATE_FRACTION
                    ? RowChange.Kind.UPDATE
                    : uniform < UPDATE_FRACTION + INSERT_FRACTION
                        ? RowChange.Kind.INSERT
                        : RowChange.Kind.DELETE)
        .toList();
  }

  /** No key occurs twice in the result. */
  List<RowChange> createChanges(Event.ChangeIntent intent) {
    SplittableRandom random = new SplittableRandom(intent.seed());
    CsvBuffer buffer = new CsvBuffer();
    List<RowChange> changes = new ArrayList<>();
    Set<Map.Entry<FactTable, Long>> changedKeys = new HashSet<>();
    long insertIndex = intent.firstInsertIndex();
    for (RowChange.Kind kind : drawKinds(intent.seed(), intent.shape().rowCount())) {
      if (kind == RowChange.Kind.INSERT) {
        changes.add(createInsert(insertIndex++, buffer));
        continue;
      }
      StoredRow row;
      do {
        row =
            kind == RowChange.Kind.UPDATE && random.nextDouble() < intent.shape().frequentKeyShare()
                ? drawRow(new SplittableRandom(random.nextInt(FREQUENT_KEY_COUNT)), kind, 0, buffer)
                : drawRow(random, kind, intent.committedInsertCount(), buffer);
      } while (!changedKeys.add(Map.entry(row.table(), row.shipmentId())));
      changes.add(
          kind == RowChange.Kind.UPDATE
              ? createUpdate(row, random)
              : new RowChange(kind, row.table(), row.fields(), List.of(), getLoadedFields(row)));
    }
    return changes;
  }

  /**
   * Returns the id after the newest shipment, once each driver has sent {@code insertCount}
   * inserts.
   */
  long getEndId(long insertCount) {
    return data.getShipmentCount()
        + 1
        + (insertCount - insertCount / INSERT_CYCLE_LENGTH) * part.count();
  }

  private long getNewShipmentId(long shipmentIndex) {
    return data.getShipmentCount() + 1 + shipmentIndex * part.count() + part.index();
  }

  private RowChange createInsert(long insertIndex, CsvBuffer buffer) {
    long offset = insertIndex % INSERT_CYCLE_LENGTH;
    FactTable table = offset < SHIPMENTS_PER_INVOICE ? FactTable.SHIPMENTS : FactTable.INVOICES;
    long shipmentId =
        getNewShipmentId(
            insertIndex / INSERT_CYCLE_LENGTH * SHIPMENTS_PER_INVOICE
                + offset % SHIPMENTS_PER_INVOICE);
    return new RowChange(
        RowChange.Kind.INSERT,
        table,
        generateFields(table, shipmentId, buffer),
        List.of(),
        List.of());
  }

  private StoredRow drawRow(
      RandomGenerator random, RowChange.Kind kind, long insertCount, CsvBuffer buffer) {
    FactTable table =
        random.nextInt(INSERT_CYCLE_LENGTH) == 0 ? FactTable.INVOICES : FactTable.SHIPMENTS;
    double recency = random.nextDouble();
    long firstId =
        recency < 0.9
            ? data.getFirstId(data.getDay(getEndId(insertCount) - 1) + 1 - (recency < 0.6 ? 7 : 30))
            : 1;
    // The invoice of a shipment is inserted at the end of its cycle.
    long endId = getEndId(insertCount - insertCount % INSERT_CYCLE_LENGTH);
    while (true) {
      long shipmentId = random.nextLong(firstId, endId);
      if (shipmentId > data.getShipmentCount()) {
        // Only this driver's inserts are known to have committed.
        long shipmentIndex = (shipmentId - data.getShipmentCount() - 1) / part.count();
        shipmentId =
            getNewShipmentId(
                table == FactTable.SHIPMENTS
                    ? shipmentIndex
                    : shipmentIndex - shipmentIndex % SHIPMENTS_PER_INVOICE);
      }
      if (rows.isDeletable(shipmentId) == (kind == RowChange.Kind.DELETE)) {
        List<String> fields = generateFields(table, shipmentId, buffer);
        if (!fields.isEmpty()) {
          return new StoredRow(table, shipmentId, fields);
        }
      }
    }
  }

  /**
   * Returns the shipment or its first invoice as it was inserted, or nothing if it has no invoice.
   */
  private List<String> generateFields(FactTable table, long shipmentId, CsvBuffer buffer) {
    buffer.clear();
    if (table == FactTable.SHIPMENTS) {
      rows.writeRows(FreightTable.SHIPMENTS, shipmentId, buffer);
    } else if (shipmentId <= data.getShipmentCount()) {
      rows.writeRows(FreightTable.INVOICES, shipmentId, buffer);
    } else {
      rows.writeNewInvoice(2 * shipmentId, shipmentId, buffer);
    }
    return buffer
        .toString()
        .lines()
        .findFirst()
        .map(line -> List.of(line.split(",", -1)))
        .orElse(List.of());
  }

  private List<String> getLoadedFields(StoredRow row) {
    return row.shipmentId() <= data.getShipmentCount() ? row.fields() : List.of();
  }

  private RowChange createUpdate(StoredRow row, RandomGenerator random) {
    Map<String, String> values =
        row.table() == FactTable.SHIPMENTS
            ? drawShipmentValues(row, random)
            : drawInvoiceValues(row, random);
    List<FactColumn> columns = values.keySet().stream().map(row.table()::getColumn).toList();
    List<String> fields = new ArrayList<>(row.fields());
    columns.forEach(column -> fields.set(column.ordinal(), values.get(column.name())));
    return new RowChange(RowChange.Kind.UPDATE, row.table(), fields, columns, getLoadedFields(row));
  }

  private Map<String, String> drawShipmentValues(StoredRow row, RandomGenerator random) {
    long id = row.shipmentId();
    int laneId = rows.drawLane(id);
    long deviation =
        random.nextLong(1, MAX_DEVIATION_MILLISECONDS)
            * (rows.isLate(random.nextLong(), laneId, rows.drawContract(id, laneId)) ? 1 : -1);
    Map<String, String> values = new LinkedHashMap<>();
    values.put("status", random.nextDouble() < 0.05 ? "returned" : "delivered");
    values.put(
        "delivered_at",
        TIMESTAMP_FORMAT.format(
            FactColumn.parseTimestamp(getField(row, "promised_at"))
                .plus(Duration.ofMillis(deviation))));
    if (rows.isRepriced(id)) {
      values.put("cost", drawPrice(getField(row, "cost"), random));
    }
    if (rows.isRerouted(id)) {
      values.put("lane_id", Integer.toString(rows.drawLane(random.nextLong())));
    }
    return values;
  }

  private Map<String, String> drawInvoiceValues(StoredRow row, RandomGenerator random) {
    Map<String, String> values = new LinkedHashMap<>();
    values.put("status", random.nextDouble() < 0.01 ? "disputed" : "paid");
    // Later than any loaded payment, and rarely the day of an earlier update.
    values.put(
        "paid_on",
        LocalDate.parse(getField(row, "issued_on")).plusDays(random.nextInt(40, 1040)).toString());
    if (rows.isRepriced(row.shipmentId())) {
      values.put("amount", drawPrice(getField(row, "amount"), random));
    }
    return values;
  }

  private static String drawPrice(String originalPrice, RandomGenerator random) {
    return BigDecimal.valueOf(random.nextInt(1, 5000), 2)
        .add(originalPrice.isEmpty() ? BigDecimal.ZERO : new BigDecimal(originalPrice))
        .toPlainString();
  }

  private static String getField(StoredRow row, String columnName) {
    return row.fields().get(row.table().getColumn(columnName).ordinal());
  }
}
