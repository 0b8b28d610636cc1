package dev.convoy.testing;

import java.util.List;

/** The freight templates with fixed parameters. */
public final class FreightQueries {
  public static final List<String> TEMPLATES =
      List.of(
          "q01_above_route_average",
          "q02_above_trailing_average",
          "q03_carriers_never_late",
          "q04_uninvoiced_shipments",
          "q05_quiet_lanes",
          "q06_record_cost",
          "q07_new_carrier_on_lane",
          "q08_top_shipments_per_lane",
          "q09_customer_drill_down",
          "q10_at_risk_shipments",
          "q11_duplicate_tracking_codes",
          "q12_cost_rank_on_lane",
          "q13_cost_jump",
          "q14_six_levels");

  private FreightQueries() {}

  public static String readQuery(String name, String day) {
    return Resources.readText("/dev/convoy/bench/freight/queries/" + name + ".sql")
        .replace("{day}", day)
        .replace("{factor}", "1.12345")
        .replace("{country}", "DE")
        .replace("{region}", "north")
        .replace("{customer_id}", "3");
  }
}
