package dev.convoy.simulation.workload;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** What the clients know of the cluster and of its run. */
public interface Database {
  int getNodeCount();

  Connection connect(int nodeId) throws SQLException;

  /** Returns whether a fault lasts now. */
  boolean isFaulty();

  /** Returns whether a fault has lasted during the past {@code duration}. */
  boolean wasFaultyWithin(Duration duration);

  /** Adds {@code line} to the log of the run. */
  void log(String line);
}
