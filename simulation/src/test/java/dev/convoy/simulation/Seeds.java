package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Runs seeds for the tests. */
final class Seeds {
  /** In so short a run, the optimizing compiler would double the CPU time. */
  static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  private Seeds() {}

  /** Runs {@code seeds} in one JVM, requires that all pass, and returns the result of each. */
  static List<String> runSeeds(LongStream seeds) throws IOException, InterruptedException {
    List<String> arguments = seeds.mapToObj(Long::toString).toList();
    List<String> lines = new ArrayList<>();
    int status = SimulationJvm.run(SeedRunner.class, JVM_OPTIONS, arguments, lines::add);
    List<String> results =
        lines.stream().filter(line -> line.matches("seed \\d+ passed:.*")).toList();
    assertThat(results).as("%s", String.join("\n", lines)).hasSameSizeAs(arguments);
    assertThat(status).isZero();
    return results;
  }
}
