package dev.convoy.bench.freight;

import java.util.List;

/** A table that the live load changes. */
enum FactTable {
  SHIPMENTS(FreightTable.SHIPMENTS, List.of("shipment_id")),
  INVOICES(FreightTable.INVOICES, List.of("shipment_id", "invoice_id"));

  @SuppressWarnings("ImmutableEnumChecker") // Unmodifiable.
  private final List<FactColumn> columns;

  @SuppressWarnings("ImmutableEnumChecker") // Unmodifiable.
  private final List<FactColumn> keyColumns;

  private final FreightTable table;

  FactTable(FreightTable table, List<String> keyNames) {
    this.table = table;
    columns = FactColumn.parseColumns(FreightTable.readSchema(false).get(table.ordinal()));
    keyColumns = keyNames.stream().map(this::getColumn).toList();
  }

  String getName() {
    return table.getName();
  }

  /** The first column identifies a row by itself. */
  List<FactColumn> getColumns() {
    return columns;
  }

  List<FactColumn> getKeyColumns() {
    return keyColumns;
  }

  List<FactColumn> listValueColumns() {
    return columns.stream().filter(column -> !keyColumns.contains(column)).toList();
  }

  FactColumn getColumn(String name) {
    return columns.stream().filter(column -> column.name().equals(name)).findFirst().orElseThrow();
  }
}
