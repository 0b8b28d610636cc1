package dev.convoy.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SecondSeedsTest {
  @Test
  void findsNoViolation() throws Exception {
    var _ = Seeds.runSeeds(LongStream.rangeClosed(6, 10));
  }
}
