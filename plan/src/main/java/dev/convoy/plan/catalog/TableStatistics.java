package dev.convoy.plan.catalog;

import java.util.List;

/** Estimates for one table. {@code columns} is indexed by ordinal, or empty if nothing is known. */
public record TableStatistics(double rowCount, List<ColumnStatistics> columns) {
  public static final TableStatistics UNKNOWN = new TableStatistics(1000, List.of());
}
