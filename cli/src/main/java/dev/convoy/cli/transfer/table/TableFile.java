package dev.convoy.cli.transfer.table;

import dev.convoy.cli.transfer.client.ProgressBar;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;

/** A file that holds rows of one table. A problem in it raises IllegalArgumentException. */
public interface TableFile {
  Path path();

  /** Returns {@code failure} with a message that names the file. */
  default IOException createFailure(Exception failure) {
    return failure instanceof FileSystemException namedFailure
        ? namedFailure
        : new IOException(path() + ": " + failure.getMessage(), failure);
  }

  /** Returns the names for the columns of a new table. */
  List<String> readColumnNames() throws IOException;

  /** Returns the table's column for each column of the file. Call it before the methods below. */
  List<TableColumn> matchColumns(List<TableColumn> tableColumns, boolean ignoresExtraColumns)
      throws IOException;

  /** Returns what each of the file's {@code columns} requires of the type of a new column. */
  List<TypeInference> inferTypes(List<TableColumn> columns) throws IOException;

  /** Refuses, before a new table exists, what could have given its {@code columns} wrong types. */
  void checkInferredColumns(List<TableColumn> columns) throws IOException;

  void writeRows(List<TableColumn> columns, CopyRowWriter writer, ProgressBar progress)
      throws IOException;
}
