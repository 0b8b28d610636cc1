package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeterminismTest {
  @Test
  void givesEqualTracesForEqualSeeds() throws Exception {
    List<String> traces = readTraces(101, 102, 101);

    assertThat(traces.get(2)).as("a repetition in one JVM").isEqualTo(traces.get(0));
    assertThat(traces.get(1)).isNotEqualTo(traces.get(0));
    assertThat(readTraces(102)).as("the first seed of another JVM").containsExactly(traces.get(1));
  }

  private static List<String> readTraces(long... seeds) throws Exception {
    return Seeds.runSeeds(LongStream.of(seeds)).stream()
        .map(result -> result.replaceFirst(".*(trace \\p{XDigit}+, \\d+ steps).*", "$1"))
        .toList();
  }
}
