package dev.convoy.simulation.workload;

import java.sql.SQLException;
import java.util.Set;

/** The errors that docs/guarantees.md allows, by their cause. */
final class SqlStates {
  static final String DIVISION_BY_ZERO = "22012";
  static final String CHECK_VIOLATION = "23514";
  static final String UNIQUE_VIOLATION = "23505";
  static final String SERIALIZATION_FAILURE = "40001";
  static final String CANNOT_CONNECT_NOW = "57P03";
  static final String UNKNOWN_OUTCOME = "08007";
  static final Set<String> TIMEOUTS = Set.of("57014", "55P03");

  /** Those of the driver, and the server's last message at a shutdown. */
  private static final Set<String> DISCONNECTIONS = Set.of("08001", "08003", "08006", "57P01");

  private static final Set<String> OTHER_FAULTS =
      Set.of(SERIALIZATION_FAILURE, CANNOT_CONNECT_NOW, UNKNOWN_OUTCOME, "72000");

  private SqlStates() {}

  static boolean isDisconnection(SQLException failure) {
    return DISCONNECTIONS.contains(String.valueOf(failure.getSQLState()));
  }

  static boolean isCausedByFault(SQLException failure) {
    return isDisconnection(failure) || OTHER_FAULTS.contains(String.valueOf(failure.getSQLState()));
  }
}
