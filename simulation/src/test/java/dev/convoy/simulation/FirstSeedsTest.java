package dev.convoy.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FirstSeedsTest {
  @Test
  void findsNoViolation() throws Exception {
    var _ = Seeds.runSeeds(LongStream.rangeClosed(1, 5));
  }
}
