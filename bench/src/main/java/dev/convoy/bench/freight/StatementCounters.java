package dev.convoy.bench.freight;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** A row of {@code convoy.last_query}. A version that does not apply is 0. */
record StatementCounters(
    long snapshotVersion,
    long commitVersion,
    double cpuMilliseconds,
    long roundTripCount,
    boolean isWithinBound) {
  static final StatementCounters NONE = new StatementCounters(0, 0, 0, 0, true);

  static StatementCounters read(Connection connection) throws SQLException {
    try (PreparedStatement statement =
            connection.prepareStatement(
                "SELECT snapshot_version, commit_version, cpu_ms, round_trip_count, round_trip_bound, attempt_count FROM convoy.last_query");
        ResultSet row = statement.executeQuery()) {
      row.next();
      return new StatementCounters(
          row.getLong("snapshot_version"),
          row.getLong("commit_version"),
          row.getDouble("cpu_ms"),
          row.getLong("round_trip_count"),
          row.getLong("round_trip_count")
              <= row.getLong("round_trip_bound") * row.getLong("attempt_count"));
    }
  }
}
