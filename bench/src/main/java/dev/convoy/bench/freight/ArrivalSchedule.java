package dev.convoy.bench.freight;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The arrivals of a run: independent Poisson processes of dashboard bursts, analyst queries and
 * writes.
 */
final class ArrivalSchedule {
  static final int BURST_SIZE = 4;

  /** The queries that arrive at one time; none stands for a write. */
  record Arrival(double seconds, List<QueryTemplate> templates) {}

  private ArrivalSchedule() {}

  /** Returns the arrivals from {@code startSeconds} to {@code endSeconds}, in time order. */
  static List<Arrival> drawArrivals(
      RandomGenerator random,
      List<QueryTemplate> templates,
      double queriesPerSecond,
      double writesPerSecond,
      double startSeconds,
      double endSeconds) {
    List<QueryTemplate> dashboards = templates.stream().filter(QueryTemplate::isDashboard).toList();
    List<QueryTemplate> analyses =
        templates.stream().filter(template -> !template.isDashboard()).toList();
    double burstRate =
        queriesPerSecond * sumWeights(dashboards) / sumWeights(templates) / BURST_SIZE;
    double analysisRate = queriesPerSecond * sumWeights(analyses) / sumWeights(templates);
    double totalRate = burstRate + analysisRate + writesPerSecond;
    List<Arrival> arrivals = new ArrayList<>();
    for (double seconds = startSeconds + random.nextExponential() / totalRate;
        seconds < endSeconds;
        seconds += random.nextExponential() / totalRate) {
      double choice = random.nextDouble(totalRate);
      int queryCount = choice < burstRate ? BURST_SIZE : choice < burstRate + analysisRate ? 1 : 0;
      arrivals.add(
          new Arrival(
              seconds,
              Stream.generate(
                      () -> drawTemplate(random, choice < burstRate ? dashboards : analyses))
                  .limit(queryCount)
                  .toList()));
    }
    return arrivals;
  }

  private static double sumWeights(List<QueryTemplate> templates) {
    return templates.stream().mapToDouble(QueryTemplate::weight).sum();
  }

  private static QueryTemplate drawTemplate(RandomGenerator random, List<QueryTemplate> templates) {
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
