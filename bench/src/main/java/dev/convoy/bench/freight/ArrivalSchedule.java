package dev.convoy.bench.freight;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * The arrivals of a run: independent Poisson processes of dashboard bursts, analyst queries, portal
 * pages and writes.
 */
final class ArrivalSchedule {
  static final int BURST_SIZE = 4;

  /** The queries that arrive at one time; none stands for a write. */
  record Arrival(double seconds, List<QueryTemplate> templates) {
    boolean isPortalPage() {
      return !templates.isEmpty() && templates.getFirst().isPortal();
    }
  }

  record Rates(double queriesPerSecond, double portalQueriesPerSecond, double writesPerSecond) {}

  private ArrivalSchedule() {}

  /**
   * Returns the arrivals from {@code startSeconds}, which is not positive, to {@code endSeconds},
   * in time order.
   */
  static List<Arrival> drawArrivals(
      RandomGenerator random,
      List<QueryTemplate> templates,
      Rates rates,
      double startSeconds,
      double endSeconds) {
    List<Arrival> arrivals = new ArrayList<>();
    drawTimes(random, rates.writesPerSecond(), startSeconds, endSeconds)
        .forEach(seconds -> arrivals.add(new Arrival(seconds, List.of())));
    double mixWeight =
        sumWeights(templates.stream().filter(template -> !template.isPortal()).toList());
    templates.stream()
        .collect(
            Collectors.groupingBy(
                QueryTemplate::queryClass, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (queryClass, members) -> {
              int burstSize = queryClass == QueryTemplate.QueryClass.ANALYST ? 1 : BURST_SIZE;
              double queryRate =
                  queryClass == QueryTemplate.QueryClass.PORTAL
                      ? rates.portalQueriesPerSecond()
                      : rates.queriesPerSecond() * sumWeights(members) / mixWeight;
              drawTimes(random, queryRate / burstSize, startSeconds, endSeconds)
                  .forEach(
                      seconds ->
                          arrivals.add(
                              new Arrival(
                                  seconds,
                                  Stream.generate(() -> drawTemplate(random, members))
                                      .limit(burstSize)
                                      .toList())));
            });
    arrivals.sort(Comparator.comparingDouble(Arrival::seconds));
    return arrivals;
  }

  /** A Poisson process, given that it has the expected counts before and after the warm-up ends. */
  private static DoubleStream drawTimes(
      RandomGenerator random, double rate, double startSeconds, double endSeconds) {
    return DoubleStream.of(startSeconds, endSeconds)
        .flatMap(
            bound ->
                random.doubles(Math.round(rate * Math.abs(bound))).map(uniform -> uniform * bound));
  }

  private static double sumWeights(List<QueryTemplate> templates) {
    return templates.stream().mapToDouble(QueryTemplate::weight).sum();
  }

  static QueryTemplate drawTemplate(RandomGenerator random, List<QueryTemplate> templates) {
    double remainingWeight = random.nextDouble(sumWeights(templates));
    for (QueryTemplate template : templates) {
      remainingWeight -= template.weight();
      if (remainingWeight < 0) {
        return template;
      }
    }
    return templates.getLast();
  }
}
