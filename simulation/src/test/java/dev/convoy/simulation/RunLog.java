package dev.convoy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.simulation.environment.Hooks;
import dev.convoy.simulation.environment.Scheduler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The lines of the clients and of the nodes' loggers, each with its virtual time and process. */
final class RunLog {
  private static final Pattern NODE_BUG =
      Pattern.compile(
          "^(Caused by: )?java\\.(lang\\.(NullPointer|ClassCast|\\w*IndexOutOfBounds)Exception"
              + "|lang\\.\\w+Error|util\\.(ConcurrentModification|NoSuchElement)Exception)");

  private final Scheduler scheduler;
  private final List<Line> lines = new ArrayList<>();
  private String firstBug;

  private record Line(long micros, String source, String text) {}

  RunLog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(String text) {
    String source = scheduler.getCurrentProcess() + " " + Thread.currentThread().getName();
    lines.add(new Line(scheduler.getElapsedTime().toNanos() / 1000, source, text));
  }

  /** Returns the first logged exception that only a bug can cause, or null. */
  String getFirstBug() {
    return firstBug;
  }

  /** Returns a stream for System.err. */
  PrintStream createStream() {
    return new PrintStream(
        new OutputStream() {
          private final ByteArrayOutputStream line = new ByteArrayOutputStream();

          @Override
          public void write(int value) {
            if (value != '\n') {
              line.write(value);
              return;
            }
            String text = line.toString(UTF_8);
            line.reset();
            if (firstBug == null && NODE_BUG.matcher(text).find()) {
              firstBug = scheduler.getCurrentProcess() + " logged " + text;
            }
            if (Hooks.isSimulated()) {
              add(text);
            }
          }
        },
        false,
        UTF_8);
  }

  void save(Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.write(
        file,
        lines.stream()
            .map(
                line -> "%11.6f [%s] %s".formatted(line.micros() / 1e6, line.source(), line.text()))
            .toList());
  }
}
