package dev.convoy.bench.freight;

import java.time.LocalDate;
import java.util.Locale;

/** The values for a template's placeholders. {@code day} is an epoch day. */
record QueryParameters(int day, String factor, String country, String region, int customerId) {
  private static final int MAX_RECENT_DAY_COUNT = 14;

  /**
   * Prefers recent days and low customer ids. A fraction {@code coldFraction} takes its day from
   * the whole history.
   */
  static QueryParameters draw(
      java.util.random.RandomGenerator random, DataSet data, double coldFraction) {
    int recentDayCount = Math.clamp(data.dayCount() - 31, 1, MAX_RECENT_DAY_COUNT);
    int age =
        random.nextDouble() < coldFraction
            ? random.nextInt(data.dayCount())
            : new RowGenerator.Zipf(recentDayCount).getRank(random.nextDouble()) - 1;
    return new QueryParameters(
        DataSet.LAST_DAY - age,
        String.format(Locale.ROOT, "%.5f", random.nextDouble(1.0, 1.3)),
        RowGenerator.COUNTRIES.get(random.nextInt(RowGenerator.COUNTRIES.size())),
        RowGenerator.REGIONS.get(random.nextInt(RowGenerator.REGIONS.size())),
        new RowGenerator.Zipf(data.getCustomerCount()).getRank(random.nextDouble()));
  }

  static QueryParameters parse(String text) {
    String[] fields = text.split(",", -1);
    return new QueryParameters(
        (int) LocalDate.parse(fields[0]).toEpochDay(),
        fields[1],
        fields[2],
        fields[3],
        Integer.parseInt(fields[4]));
  }

  String fillTemplate(String sql) {
    return sql.replace("{day}", LocalDate.ofEpochDay(day).toString())
        .replace("{factor}", factor)
        .replace("{country}", country)
        .replace("{region}", region)
        .replace("{customer_id}", Integer.toString(customerId));
  }

  @Override
  public String toString() {
    return fillTemplate("{day},{factor},{country},{region},{customer_id}");
  }
}
