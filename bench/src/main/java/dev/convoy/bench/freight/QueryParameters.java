package dev.convoy.bench.freight;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * The values for a template's placeholders. {@code day} is an epoch day, and {@code shipmentId} is
 * of that day.
 */
record QueryParameters(
    int day, String factor, String country, String region, int customerId, long shipmentId) {
  private static final int MAX_RECENT_DAY_COUNT = 14;
  private static final double UNIFORM_CUSTOMER_FRACTION = 0.9;
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  /**
   * Prefers the days of the last shipments before {@code endId}, and low customer ids. A fraction
   * {@code coldFraction} takes its day from the whole history.
   */
  static QueryParameters draw(
      RandomGenerator random, DataSet data, long endId, double coldFraction) {
    int lastDay = data.getDay(endId - 1);
    int dayCount = lastDay - data.getFirstDay() + 1;
    int recentDayCount = Math.clamp(dayCount - 31, 1, MAX_RECENT_DAY_COUNT);
    int age =
        random.nextDouble() < coldFraction
            ? random.nextInt(dayCount)
            : new RowGenerator.Zipf(recentDayCount).getRank(random.nextDouble()) - 1;
    return new QueryParameters(
        lastDay - age,
        String.format(Locale.ROOT, "%.5f", random.nextDouble(1.0, 1.3)),
        RowGenerator.COUNTRIES.get(random.nextInt(RowGenerator.COUNTRIES.size())),
        RowGenerator.REGIONS.get(random.nextInt(RowGenerator.REGIONS.size())),
        new RowGenerator.Zipf(data.getCustomerCount()).getRank(random.nextDouble()),
        random.nextLong(
            data.getFirstId(lastDay - age), Math.min(endId, data.getFirstId(lastDay - age + 1))));
  }

  /** Returns the parameters that the queries of one portal page share. */
  static QueryParameters drawPage(RandomGenerator random, DataSet data, long endId) {
    QueryParameters drawn = draw(random, data, endId, 0);
    return random.nextDouble() < UNIFORM_CUSTOMER_FRACTION
        ? new QueryParameters(
            drawn.day,
            drawn.factor,
            drawn.country,
            drawn.region,
            1 + random.nextInt(data.getCustomerCount()),
            drawn.shipmentId)
        : drawn;
  }

  static QueryParameters parse(String text) {
    String[] fields = text.split(",", -1);
    return new QueryParameters(
        (int) LocalDate.parse(fields[0]).toEpochDay(),
        fields[1],
        fields[2],
        fields[3],
        Integer.parseInt(fields[4]),
        fields.length > 5 ? Long.parseLong(fields[5]) : 0);
  }

  Object getValue(String placeholder) {
    return switch (placeholder) {
      case "day" -> LocalDate.ofEpochDay(day);
      case "factor" -> new BigDecimal(factor);
      case "country" -> country;
      case "region" -> region;
      case "customer_id" -> customerId;
      case "shipment_id" -> shipmentId;
      default -> throw new IllegalArgumentException("unknown placeholder " + placeholder);
    };
  }

  String fillTemplate(String sql) {
    return PLACEHOLDER.matcher(sql).replaceAll(match -> getValue(match.group(1)).toString());
  }

  @Override
  public String toString() {
    return fillTemplate("{day},{factor},{country},{region},{customer_id},{shipment_id}");
  }
}
