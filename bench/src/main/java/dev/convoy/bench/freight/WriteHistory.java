package dev.convoy.bench.freight;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** The logged writes since the load, as a reference replays them. */
interface WriteHistory {
  /** The progress of one reference. */
  @FunctionalInterface
  interface Replay {
    /**
     * Applies the writes that {@code answer} must reflect. The snapshots of successive answers
     * ascend.
     */
    void advanceTo(Event.Answer answer) throws SQLException, IOException;
  }

  static WriteHistory create(DataSet data, List<Event> events) {
    ChangeLedger changes = new ChangeLedger(events);
    return changes.isEmpty()
        ? new StatementHistory(data, new WriteLedger(events))
        : new ChangeHistory(data, changes);
  }

  /**
   * Returns false if {@code answer} may or may not include a write whose exact version is unknown.
   */
  boolean canCheck(Event.Answer answer);

  Replay startReplay(Reference reference)
      throws SQLException, ExecutionException, InterruptedException;
}
