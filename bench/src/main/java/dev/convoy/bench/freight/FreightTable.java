package dev.convoy.bench.freight;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The tables of the schema. */
enum FreightTable {
  CARRIERS,
  LANES,
  CUSTOMERS,
  SHIPMENTS,
  INVOICES;

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the CREATE TABLE statements; without {@code withOptions}, in standard SQL. */
  static List<String> readSchema(boolean withOptions) {
    String schema = QueryTemplate.readResource("schema.sql").orElseThrow();
    return splitStatements(withOptions ? schema : schema.replaceAll("WITH \\(.*\\)", ""));
  }

  /** Returns the CREATE INDEX statements. */
  static List<String> readIndexes() {
    return splitStatements(QueryTemplate.readResource("indexes.sql").orElseThrow());
  }

  private static List<String> splitStatements(String script) {
    return Arrays.stream(script.split(";", -1)).filter(sql -> !sql.isBlank()).toList();
  }
}
