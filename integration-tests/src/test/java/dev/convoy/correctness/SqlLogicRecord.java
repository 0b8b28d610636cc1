package dev.convoy.correctness;

import dev.convoy.testing.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One record of a sqllogictest file: {@code statement ok}, {@code statement error SQLSTATE}, {@code
 * query TYPES rowsort|nosort} or {@code query error SQLSTATE}.
 */
record SqlLogicRecord(int lineNumber, List<String> header, String sql, List<String> expectedRows) {
  static List<SqlLogicRecord> parseRecords(String text) {
    List<SqlLogicRecord> records = new ArrayList<>();
    List<String> lines = text.lines().toList();
    int start = 0;
    while (start < lines.size()) {
      if (lines.get(start).isEmpty() || lines.get(start).startsWith("#")) {
        start++;
        continue;
      }
      List<String> body =
          lines.subList(start + 1, lines.size()).stream()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      List<String> sql = body.stream().takeWhile(line -> !line.equals("----")).toList();
      records.add(
          new SqlLogicRecord(
              start + 1,
              List.of(lines.get(start).split(" ")),
              String.join("\n", sql),
              body.stream().skip(sql.size() + 1L).toList()));
      start += body.size() + 1;
    }
    return records;
  }

  /** Runs the record and describes its failure, if any. */
  Optional<String> findFailure(Connection connection) {
    QueryOutcome actual = QueryOutcome.execute(connection, sql);
    if (header.contains("rowsort")) {
      actual = actual.sortRows();
    }
    SQLException error = header.get(1).equals("error") ? new SQLException("", header.get(2)) : null;
    QueryOutcome expected =
        new QueryOutcome(
            actual.columnTypes(), header.contains("ok") ? actual.rows() : expectedRows, error);
    return actual.isEquivalent(expected)
        ? Optional.empty()
        : Optional.of("line " + lineNumber + ": " + actual.describeDifference(expected));
  }
}
