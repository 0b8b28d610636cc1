package dev.convoy.bench.freight;

import java.util.Arrays;
import java.util.stream.Collectors;

/** One write statement of the benchmark. Updates and deletes touch only rows of the base data. */
sealed interface Write {
  String getSql();

  /** Returns a query whose value is positive once the statement has taken effect. */
  String getProbeSql();

  /** Inserts the lines of {@code csv}; {@code lastKey} is a predicate that selects the last one. */
  record Insert(FreightTable table, String csv, String lastKey) implements Write {
    @Override
    public String getSql() {
      return "INSERT INTO "
          + table.getName()
          + " VALUES "
          + csv.lines().map(Insert::formatRow).collect(Collectors.joining(", "));
    }

    @Override
    public String getProbeSql() {
      return "SELECT count(*) FROM " + table.getName() + " WHERE " + lastKey;
    }

    private static String formatRow(String csvLine) {
      return Arrays.stream(csvLine.split(",", -1))
          .map(Insert::formatLiteral)
          .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String formatLiteral(String field) {
      if (field.isEmpty()) {
        return "NULL";
      }
      return field.chars().allMatch(character -> character == '.' || Character.isDigit(character))
          ? field
          : "'" + field + "'";
    }
  }

  /** Marks a shipment as delivered. */
  record Update(long shipmentId, String deliveredAt) implements Write {
    @Override
    public String getSql() {
      return "UPDATE shipments SET delivered_at = TIMESTAMP '"
          + deliveredAt
          + "', status = 'delivered' WHERE shipment_id = "
          + shipmentId;
    }

    @Override
    public String getProbeSql() {
      return "SELECT count(*) FROM shipments WHERE shipment_id = "
          + shipmentId
          + " AND delivered_at = TIMESTAMP '"
          + deliveredAt
          + "'";
    }
  }

  /** Deletes an invoice. */
  record Delete(long shipmentId, long invoiceId) implements Write {
    @Override
    public String getSql() {
      return "DELETE " + formatSource();
    }

    @Override
    public String getProbeSql() {
      return "SELECT 1 - count(*) " + formatSource();
    }

    private String formatSource() {
      return "FROM invoices WHERE shipment_id = " + shipmentId + " AND invoice_id = " + invoiceId;
    }
  }
}
