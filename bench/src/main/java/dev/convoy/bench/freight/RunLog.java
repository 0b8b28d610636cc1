package dev.convoy.bench.freight;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The file that one driver writes during one run, with one tab-separated {@link Event} a line. */
final class RunLog implements AutoCloseable {
  static final String DEFAULT_DIRECTORY = "freight-results";
  private static final String PREFIX = "freight-";
  private static final String SUFFIX = ".tsv";

  private final Path path;
  private final BufferedWriter writer;

  RunLog(Path directory, Event.Start start, DriverPart part) throws IOException {
    path =
        Files.createTempFile(
            Files.createDirectories(directory),
            PREFIX + start.name() + "-part" + (part.index() + 1) + "-",
            SUFFIX);
    writer = Files.newBufferedWriter(path);
    appendEvent(start);
  }

  Path getPath() {
    return path;
  }

  /** Flushes at once, so that the event survives a kill of the driver. */
  synchronized void appendEvent(Event event) {
    try {
      writer.write(
          event.getFields().stream()
              .map(Object::toString)
              .collect(Collectors.joining("\t", "", "\n")));
      writer.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }

  static List<Path> listLogs(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(
              path ->
                  path.getFileName().toString().startsWith(PREFIX)
                      && path.toString().endsWith(SUFFIX))
          .sorted()
          .toList();
    }
  }

  /** Ignores a last line without its terminator, which a killed driver can leave. */
  static List<Event> readEvents(Path log) throws IOException {
    String text = Files.readString(log);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(Event::parse).toList();
  }

  /** Returns the events of all logs in {@code directory}, which must be runs on {@code data}. */
  static List<Event> readAllEvents(Path directory, DataSet data) throws IOException {
    return readMatchingEvents(directory, data, _ -> true);
  }

  /** As {@link #readAllEvents}, without the timings and the answers. */
  static List<Event> readWriteEvents(Path directory, DataSet data) throws IOException {
    return readMatchingEvents(
        directory,
        data,
        event -> !(event instanceof Event.Timing || event instanceof Event.Answer));
  }

  private static List<Event> readMatchingEvents(
      Path directory, DataSet data, Predicate<Event> predicate) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path log : listLogs(directory)) {
      List<Event> logEvents = readEvents(log);
      for (Event.Start start : Event.selectKind(logEvents, Event.Start.class)) {
        if (!start.data().equals(data)) {
          throw new IllegalArgumentException(
              log + " is a run on " + start.data() + ", but the options say " + data);
        }
      }
      logEvents.stream().filter(predicate).forEach(events::add);
    }
    return events;
  }

  /**
   * Moves the logs into a new subdirectory, because their writes do not apply to newly loaded data.
   */
  static void archiveLogs(Path directory) throws IOException {
    List<Path> logs = listLogs(directory);
    if (!logs.isEmpty()) {
      Path archive = Files.createTempDirectory(directory, "earlier-load-");
      for (Path log : logs) {
        Files.move(log, archive.resolve(log.getFileName()));
      }
    }
  }
}
