package dev.convoy.bench.freight;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that identify the data set and its logs. They must be the same for load, run and
 * verify.
 */
final class DataOptions {
  /** The named sizes. */
  enum Size {
    TINY(45, 2000),
    LOCAL(45, 1_000_000),
    WINDOW(45, 5_000_000),
    FULL(1900, 5_000_000);

    private final int dayCount;
    private final int shipmentsPerDay;

    Size(int dayCount, int shipmentsPerDay) {
      this.dayCount = dayCount;
      this.shipmentsPerDay = shipmentsPerDay;
    }
  }

  @Option(names = "--size", description = "tiny, local, window or full.")
  private Size size = Size.TINY;

  @Option(names = "--days", description = "Overrides the day count of --size.")
  private @Nullable Integer dayCount;

  @Option(names = "--shipments-per-day", description = "Overrides the daily volume of --size.")
  private @Nullable Integer shipmentsPerDay;

  @Option(names = "--seed", description = "The seed of the data.")
  private long seed = 1;

  @Option(
      names = "--one-in",
      paramLabel = "N",
      description = "Keeps one shipment in N: what one of N shards holds.")
  private int samplingInterval = 1;

  @Option(names = "--results", description = "The directory of the run logs.")
  private Path resultsDirectory = Path.of(RunLog.DEFAULT_DIRECTORY);

  DataSet getDataSet() {
    return new DataSet(
        Objects.requireNonNullElse(dayCount, size.dayCount),
        Objects.requireNonNullElse(shipmentsPerDay, size.shipmentsPerDay),
        seed,
        samplingInterval);
  }

  Path getResultsDirectory() {
    return resultsDirectory;
  }
}
