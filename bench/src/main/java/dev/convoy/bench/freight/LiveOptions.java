package dev.convoy.bench.freight;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the live load. */
final class LiveOptions {
  @Option(
      names = "--change-rate",
      split = ",",
      description =
          "Changed rows a second, over all drivers, in place of --write-rate. A list gives one run for each.")
  List<Integer> changeRates = List.of();

  @Option(
      names = "--search",
      description =
          "After the runs of --change-rate, doubles and bisects the rate until the highest that holds is known within 10%%.")
  boolean isSearch;

  @Option(
      names = "--saturate",
      description =
          "changes, portal or templates: each of their connections sends without a pause, in place of a rate.")
  @Nullable SaturatedLoad saturatedLoad;

  @Option(
      names = "--change-rows",
      description = "Rows a transaction. Default: 500, or 5 in the form transactions.")
  private @Nullable Integer rowsPerTransaction;

  @Option(
      names = "--frequent-key-share",
      description = "The share of the updates that go to 1,000 frequent keys.")
  private double frequentKeyShare = ChangeShape.DEFAULT_FREQUENT_KEY_SHARE;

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
      names = "--unchecked",
      description = "Leaves the check of answers and checksums to the command verify.")
  boolean isUnchecked;

  @Option(
      names = "--postgres",
      description = "Uses no setting or counter of Convoy, and so checks nothing.")
  boolean isPostgres;

  boolean hasChanges() {
    return !changeRates.isEmpty() || saturatedLoad == SaturatedLoad.CHANGES;
  }

  boolean hasPortalQueries() {
    return portalRate > 0 || saturatedLoad == SaturatedLoad.PORTAL;
  }

  ChangeShape getChangeShape() {
    return new ChangeShape(
        requireNonNullElse(rowsPerTransaction, form.getRowsPerTransaction()), frequentKeyShare);
  }

  boolean isLive() {
    return hasChanges() || hasPortalQueries();
  }

  void checkOptions() {
    if (changeConnectionCount < 1
        || portalConnectionCount < 1
        || !(portalRate >= 0)
        || changeRates.stream().anyMatch(rate -> rate < 0)) {
      throw new IllegalArgumentException(
          "--change-connections and --portal-connections must be positive, and --change-rate and --portal-rate not negative");
    }
    if (isSearch && (changeRates.isEmpty() || saturatedLoad != null)) {
      throw new IllegalArgumentException("--search needs --change-rate, and excludes --saturate");
    }
    if ((saturatedLoad == SaturatedLoad.CHANGES && !changeRates.isEmpty())
        || (saturatedLoad == SaturatedLoad.PORTAL && portalRate > 0)) {
      throw new IllegalArgumentException("--saturate excludes the rate of the same load");
    }
  }
}
