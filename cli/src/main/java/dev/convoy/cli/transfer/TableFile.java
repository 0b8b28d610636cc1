package dev.convoy.cli.transfer;

import java.io.IOException;
import java.util.List;

/** A file that holds rows of one table. A problem in it raises IllegalArgumentException. */
interface TableFile {
  /** Returns the columns of a new table for this file. */
  List<TableColumn> inferColumns() throws IOException;

  /** Returns the table's column for each column of the file. Call it before {@link #writeRows}. */
  List<TableColumn> matchColumns(List<TableColumn> tableColumns, boolean ignoresExtraColumns)
      throws IOException;

  void writeRows(List<TableColumn> columns, CopyRowWriter writer, ProgressBar progress)
      throws IOException;
}
