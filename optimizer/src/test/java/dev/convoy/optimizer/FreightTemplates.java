package dev.convoy.optimizer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The queries of the freight benchmark, with fixed parameters. */
final class FreightTemplates {
  private static final Path DIRECTORY =
      Path.of("../bench/src/main/resources/dev/convoy/bench/freight/queries");

  private static final String ANALYZED_DAY = "2026-12-28";

  private FreightTemplates() {}

  /** Returns the queries by the prefix of their file names, such as {@code q01}. */
  static Map<String, String> readQueries() throws IOException {
    return readQueries(ANALYZED_DAY);
  }

  /** As {@link #readQueries()}, for {@code day}. */
  static Map<String, String> readQueries(String day) throws IOException {
    Map<String, String> queries = new TreeMap<>();
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      for (Path file : files.toList()) {
        queries.put(file.getFileName().toString().replaceFirst("_.*", ""), readQuery(file, day));
      }
    }
    return queries;
  }

  static String readQuery(Path file) throws IOException {
    return readQuery(file, ANALYZED_DAY);
  }

  private static String readQuery(Path file, String day) throws IOException {
    return Files.readString(file)
        .replace("{day}", day)
        .replace("{factor}", "1.2")
        .replace("{country}", "DE")
        .replace("{region}", "north")
        .replace("{customer_id}", "300");
  }
}
