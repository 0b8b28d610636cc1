package dev.convoy.server.statement;

import dev.convoy.optimizer.OptimizerSettings;

/**
 * Everything beside the bound plan and the indexes that decides the optimizer's choice.
 *
 * @param catalogVersion covers the definitions and the statistics
 * @param settings includes the shard count, which is all that a plan takes from the shard map
 * @param forcesParameters whether to hide every value that can be hidden, however slow the plan
 */
record PlanEnvironment(
    long catalogVersion,
    OptimizerSettings settings,
    int coreCount,
    long replanRowCount,
    FalseStatistics falseStatistics,
    String timeZone,
    boolean forcesParameters) {
  PlanEnvironment withCatalogVersion(long version) {
    return new PlanEnvironment(
        version, settings, coreCount, replanRowCount, falseStatistics, timeZone, forcesParameters);
  }
}
