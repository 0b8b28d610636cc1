package dev.convoy.cli;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats rows with aligned columns. */
final class TextTable {
  private TextTable() {}

  static String formatRows(List<String> header, List<List<String>> rows) {
    List<List<String>> lines = Stream.concat(Stream.of(header), rows.stream()).toList();
    String format =
        IntStream.range(0, header.size())
            .mapToObj(
                column ->
                    "%-"
                        + lines.stream()
                            .mapToInt(line -> line.get(column).length())
                            .max()
                            .orElseThrow()
                        + "s")
            .collect(Collectors.joining("  "));
    return lines.stream()
        .map(line -> format.formatted(line.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
