package dev.convoy.bench.freight;

import java.util.List;

/**
 * One changed row. Its effect does not depend on the row's earlier changes, so a repetition does no
 * harm.
 *
 * @param fields the row after an insert or update, and before a delete
 * @param updatedColumns the columns that an update assigns
 * @param loadedFields the row in the base data; empty if the live load inserted it
 */
record RowChange(
    Kind kind,
    FactTable table,
    List<String> fields,
    List<FactColumn> updatedColumns,
    List<String> loadedFields) {
  enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  boolean isDelete() {
    return kind == Kind.DELETE;
  }

  String getField(FactColumn column) {
    return fields.get(column.ordinal());
  }

  /** Returns the fields, and then whether the row is deleted. */
  String formatCsv() {
    return String.join(",", fields) + "," + isDelete();
  }
}
