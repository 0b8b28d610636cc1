package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The sequential round trips and the messages of each form in {@link CostMeter}. */
class TransactionCostTest {
  private static final Pattern LINE =
      Pattern.compile("(.+): (\\d+) round trips, (\\d+) messages.*");

  /** They leave room for the phases of timers. Lower a bound when its form becomes cheaper. */
  private static final List<Bound> BOUNDS =
      List.of(
          new Bound("read by key", 2, 6),
          new Bound("insert without a key", 5, 16),
          new Bound("update by key", 6, 20),
          new Bound("five updates", 10, 50),
          new Bound("five updates in one snapshot", 23, 80),
          new Bound("upsert", 6, 40),
          new Bound("adding upsert", 6, 40),
          new Bound("upsert in a block", 6, 40),
          new Bound("upsert batch", 6, 40),
          new Bound("update batch", 6, 40),
          new Bound("merge", 6, 40),
          new Bound("update of a range", 10, 72),
          new Bound("mixed batch", 10, 70));

  private record Bound(String form, int roundTripCount, int messageCount) {}

  @Test
  void staysWithinTheBounds() throws Exception {
    List<String> lines = new ArrayList<>();
    int status = SimulationJvm.run(CostMeter.class, Seeds.JVM_OPTIONS, List.of(), lines::add);
    String report = String.join("\n", lines);
    System.out.println(report);

    assertThat(status).as("%s", report).isZero();
    assertThat(lines).hasSameSizeAs(BOUNDS);
    for (int index = 0; index < BOUNDS.size(); index++) {
      Bound bound = BOUNDS.get(index);
      Matcher line = LINE.matcher(lines.get(index));
      assertThat(line.matches() ? line.group(1) : report).isEqualTo(bound.form());
      assertThat(Integer.parseInt(line.group(2)))
          .as("%s", line.group())
          .isBetween(1, bound.roundTripCount());
      assertThat(Integer.parseInt(line.group(3)))
          .as("%s", line.group())
          .isBetween(1, bound.messageCount());
    }
  }
}
