package dev.convoy.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ThirdSeedsTest {
  @Test
  void findsNoViolation() throws Exception {
    var _ = Seeds.runSeeds(LongStream.rangeClosed(11, 15));
  }
}
