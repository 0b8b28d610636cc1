package dev.convoy.cli.transfer.dump;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.ValueOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the values of a dump that a table would round or truncate. */
final class DumpValueChecker {
  private static final Pattern NAME = Pattern.compile(DumpSyntax.NAME);

  private static final Pattern COPY_ESCAPE = Pattern.compile("\\\\(.)");

  /** A literal or a keyword in the rows of an INSERT, or the end of a row. */
  private static final Pattern VALUE = Pattern.compile("\\w?((?:'[^']*+')++)|[^\\s,()]++|\\)");

  private final List<TableColumn> columns;
  private final List<UnaryOperator<String>> converters;

  /** {@code columnList} is the text between the table's name and its rows, which may name none. */
  DumpValueChecker(List<TableColumn> tableColumns, String columnList, ValueOptions options) {
    String names = columnList.substring(0, columnList.lastIndexOf(')') + 1);
    columns =
        names.isEmpty()
            ? tableColumns
            : TableColumn.resolveNames(
                tableColumns,
                NAME.matcher(names)
                    .results()
                    .map(name -> SqlText.unquoteName(name.group()))
                    .toList(),
                true);
    converters = columns.stream().map(options::createConverter).toList();
  }

  void checkCopyRows(InputStream input) throws IOException {
    BufferedReader lines = new BufferedReader(new InputStreamReader(input, UTF_8));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      String[] fields = line.split("\t", -1);
      for (int index = 0; index < fields.length; index++) {
        if (!fields[index].equals("\\N")) {
          // Only the length of an escaped character matters.
          checkValue(index, COPY_ESCAPE.matcher(fields[index]).replaceAll("$1"));
        }
      }
    }
  }

  void checkInsertRows(String rows) {
    int index = 0;
    for (Matcher value = VALUE.matcher(rows); value.find(); index++) {
      String literal = value.group(1);
      if (literal != null) {
        checkValue(index, literal.substring(1, literal.length() - 1).replace("''", "'"));
      } else if (value.group().equals(")")) {
        index = -1;
      } else if (!Character.isLetter(value.group().charAt(0))) {
        checkValue(index, value.group());
      }
    }
  }

  private void checkValue(int index, String value) {
    if (index >= columns.size()) {
      // The server refuses the row.
      return;
    }
    try {
      var _ = converters.get(index).apply(value);
    } catch (IllegalArgumentException failure) {
      throw new IllegalArgumentException(
          "column %s, value \"%s\": %s"
              .formatted(columns.get(index).name(), value, failure.getMessage()),
          failure);
    }
  }
}
