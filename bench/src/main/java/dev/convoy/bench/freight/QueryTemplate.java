package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the benchmark's queries.
 *
 * @param weight its share of the mix in percent
 * @param historyDayCount how many days of shipments before its day it reads, directly or through
 *     their invoices
 * @param referenceSql an equivalent that the reference evaluates in less than quadratic time
 */
record QueryTemplate(
    String name,
    QueryClass queryClass,
    double weight,
    int historyDayCount,
    String sql,
    String referenceSql) {
  enum QueryClass {
    DASHBOARD,
    ANALYST,
    PORTAL
  }

  private static final Pattern PLACEHOLDER = Pattern.compile("(?:DATE )?'?\\{(\\w+)}'?");
  private static final Pattern HEADER =
      Pattern.compile("-- class: (\\w+), weight: ([\\d.]+)\\. .*\\n");

  static final List<QueryTemplate> ALL =
      List.of(
          read("q01_above_route_average", 30),
          read("q02_above_trailing_average", 30),
          read("q03_carriers_never_late", 30),
          read("q04_uninvoiced_shipments", 0),
          read("q05_quiet_lanes", 6),
          read("q06_record_cost", 7),
          read("q07_new_carrier_on_lane", 7),
          read("q08_top_shipments_per_lane", 0),
          read("q09_customer_drill_down", 6),
          read("q10_at_risk_shipments", 10),
          read("q11_duplicate_tracking_codes", 10),
          read("q12_cost_rank_on_lane", 0),
          read("q13_cost_jump", 7),
          read("q14_six_levels", 3),
          read("p01_shipment_detail", 30),
          read("p02_above_lane_average", 30),
          read("p03_open_on_late_lanes", 14),
          read("p04_delivered_without_payment", 5),
          read("p05_lane_scorecard", 30));

  private static QueryTemplate read(String name, int historyDayCount) {
    String text =
        readResource((name.startsWith("p") ? "portal/" : "queries/") + name + ".sql").orElseThrow();
    Matcher header = HEADER.matcher(text);
    if (!header.lookingAt()) {
      throw new IllegalStateException(
          "template " + name + " does not start with its class and weight");
    }
    String sql = text.substring(header.end()).strip();
    return new QueryTemplate(
        name,
        QueryClass.valueOf(header.group(1).toUpperCase(Locale.ROOT)),
        Double.parseDouble(header.group(2)),
        historyDayCount,
        sql,
        readResource("reference/" + name + ".sql").orElse(sql));
  }

  boolean isDashboard() {
    return queryClass == QueryClass.DASHBOARD;
  }

  boolean isPortal() {
    return queryClass == QueryClass.PORTAL;
  }

  /** Returns the query with a JDBC parameter for each of {@link #listPlaceholders}. */
  String createPreparedSql() {
    return PLACEHOLDER.matcher(sql).replaceAll("?");
  }

  List<String> listPlaceholders() {
    return PLACEHOLDER.matcher(sql).results().map(match -> match.group(1)).toList();
  }

  boolean readsInvoices() {
    return sql.contains(FreightTable.INVOICES.getName());
  }

  static Optional<String> readResource(String path) {
    try (InputStream input = QueryTemplate.class.getResourceAsStream(path)) {
      return input == null
          ? Optional.empty()
          : Optional.of(new String(input.readAllBytes(), UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the template whose name starts with {@code prefix}, such as {@code q01}. */
  static QueryTemplate findByPrefix(String prefix) {
    return ALL.stream()
        .filter(template -> template.name.startsWith(prefix))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown template "
                        + prefix
                        + "; the templates are q01 to q14 and p01 to p05"));
  }

  /** Returns the templates that {@code prefixes} name, or all if there is none. */
  static List<QueryTemplate> selectByPrefixes(List<String> prefixes) {
    return prefixes.isEmpty() ? ALL : prefixes.stream().map(QueryTemplate::findByPrefix).toList();
  }
}
