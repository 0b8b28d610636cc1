package dev.convoy.server.local;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.BatchBuilder;

/** The {@link ResidentRows} of a session's open transaction. */
public interface ResidentTables {
  ResidentRows getResidentRows();

  /**
   * Returns false, and changes nothing, if {@code rows} are larger than the present ones and than
   * the session may hold.
   */
  boolean trySetResidentRows(ResidentRows rows);

  /** Makes {@code table} resident and empty, if there is room. It must be resident or new. */
  default void clearTable(TableDescriptor table) {
    var _ =
        trySetResidentRows(
            getResidentRows()
                .withRows(table.tableId(), new BatchBuilder(table.getColumnTypes()).toBatch()));
  }

  default void removeTable(TableDescriptor table) {
    var _ = trySetResidentRows(getResidentRows().withRows(table.tableId(), null));
  }
}
