package dev.convoy.bench.freight;

import java.util.List;
import picocli.CommandLine.Option;

/** The options of the live load. */
final class LiveOptions {
  @Option(
      names = "--change-rate",
      split = ",",
      description =
          "Changed rows a second, over all drivers, in place of --write-rate. A list gives one run for each.")
  List<Integer> changeRates = List.of();

  @Option(names = "--change-form", description = "batch, values, merge or transactions.")
  ChangeForm form = ChangeForm.BATCH;

  @Option(
      names = "--change-connections",
      description = "Connections for --change-rate, over all drivers.")
  int changeConnectionCount = 64;

  @Option(names = "--portal-rate", description = "Portal queries a second, over all drivers.")
  double portalRate = 0;

  @Option(names = "--portal-connections", description = "Portal connections, over all drivers.")
  int portalConnectionCount = 400;

  @Option(
      names = "--limits",
      description = "The p99 limits of a sustained change rate: machine or cluster.")
  LiveLimits limits = LiveLimits.MACHINE;

  @Option(
      names = "--unchecked",
      description = "Leaves the check of answers and checksums to the command verify.")
  boolean isUnchecked;

  @Option(
      names = "--postgres",
      description = "Uses no setting or counter of Convoy, and so checks nothing.")
  boolean isPostgres;

  boolean hasChanges() {
    return !changeRates.isEmpty();
  }

  boolean isLive() {
    return hasChanges() || portalRate > 0;
  }

  void checkOptions() {
    if (changeConnectionCount < 1
        || portalConnectionCount < 1
        || !(portalRate >= 0)
        || changeRates.stream().anyMatch(rate -> rate < 0)) {
      throw new IllegalArgumentException(
          "--change-connections and --portal-connections must be positive, and --change-rate and --portal-rate not negative");
    }
  }
}
