package dev.convoy.bench.freight;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  private static List<Integer> listTriedRates(int firstRate, int capacity) {
    RateSearch search = new RateSearch();
    List<Integer> rates = new ArrayList<>();
    for (OptionalInt rate = OptionalInt.of(firstRate);
        rate.isPresent();
        rate = search.findNextRate()) {
      rates.add(rate.getAsInt());
      search.addResult(rate.getAsInt(), rate.getAsInt() <= capacity);
    }
    return rates;
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 9_999, 10_000, 37_000, 300_000})
  void endsWithinATenthOfTheCapacity(int capacity) {
    List<Integer> rates = listTriedRates(10_000, capacity);
    assertThat(rates).doesNotHaveDuplicates();
    assertThat(rates.stream().filter(rate -> rate <= capacity).reduce(0, Math::max))
        .isBetween(capacity * 10 / 11, capacity);
  }

  @Test
  void endsIfNoRateHolds() {
    assertThat(listTriedRates(4, 0)).containsExactly(4, 2, 1);
    assertThat(listTriedRates(100_000, 0)).hasSize(12);
  }
}
