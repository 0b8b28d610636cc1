package dev.convoy.plan.node;

import dev.convoy.plan.expression.Constant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What some senders of an exchange have sent so far.
 *
 * @param hasUniqueKeys whether a partial aggregate before the exchange found nearly every key to be
 *     new
 */
public record ExchangeObservation(
    int exchangeId, long rowCount, boolean hasUniqueKeys, List<FrequentKey> frequentKeys) {
  /** One value of each hash key of the exchange, and the approximate number of its rows. */
  public record FrequentKey(List<Constant> values, long rowCount) {}

  /** Returns the sum of the observations of different senders. */
  public ExchangeObservation add(ExchangeObservation other) {
    Map<List<Constant>, Long> counts = new LinkedHashMap<>();
    Stream.concat(frequentKeys.stream(), other.frequentKeys.stream())
        .forEach(key -> counts.merge(key.values(), key.rowCount(), Long::sum));
    return new ExchangeObservation(
        exchangeId,
        rowCount + other.rowCount,
        hasUniqueKeys || other.hasUniqueKeys,
        counts.entrySet().stream()
            .map(entry -> new FrequentKey(entry.getKey(), entry.getValue()))
            .toList());
  }

  public boolean exceedsRowLimit(ExchangeLimit limit) {
    return rowCount >= limit.rowCount();
  }

  public boolean exceedsKeyLimit(ExchangeLimit limit) {
    return frequentKeys.stream().anyMatch(key -> key.rowCount() >= limit.keyRowCount());
  }
}
