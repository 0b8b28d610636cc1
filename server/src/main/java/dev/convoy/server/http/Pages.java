package dev.convoy.server.http;

import dev.convoy.server.activity.StatementRecord;
import dev.convoy.types.SqlState;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.stream.Stream;

/** The layout and the formats that the pages share. */
final class Pages {
  private static final String PAGE =
      """
      <!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">%s<title>%s</title>
      <style>
      :root { color-scheme: light dark; } body { font: 14px/1.5 system-ui, sans-serif; margin: 1.5rem 2rem; }
      h2 { font-size: 1.1rem; margin: 1.8rem 0 .4rem; } table { border-collapse: collapse; }
      th, td { border-bottom: 1px solid #8884; padding: .2rem 1.2rem .2rem 0; text-align: left; vertical-align: top; }
      pre { background: #8882; padding: .8rem; white-space: pre-wrap; } .up, .chosen { color: #1a8f3c; } .down { color: #d33; } .recovering { color: #c70; }
      ul { list-style: none; margin: 0; padding-left: 1.1rem; } li li { border-left: 1px solid #888; }
      li li::before { content: ""; display: inline-block; width: .7rem; margin: 0 .3rem .3em 0; border-top: 1px solid #888; }
      li li:last-child { border-image: linear-gradient(#888 .8em, transparent .8em) 1; }
      </style><h1>%s</h1>%s</html>""";

  private Pages() {}

  static Html renderPage(String title, Html head, Html... sections) {
    return Html.fill(PAGE, head, title, title, Html.join(Stream.of(sections)));
  }

  static String formatOutcome(StatementRecord statement) {
    return statement.state() == SqlState.SUCCESSFUL_COMPLETION
        ? "success"
        : "error " + statement.state().getCode();
  }

  static String formatStartTime(StatementRecord statement) {
    return Instant.EPOCH
        .plus(statement.startMicroseconds(), ChronoUnit.MICROS)
        .atOffset(ZoneOffset.UTC)
        .format(DateTimeFormatter.ofPattern("HH:mm:ss"));
  }

  static String formatDuration(long nanos) {
    return String.format(Locale.ROOT, "%.1f\u00A0ms", nanos / 1e6);
  }
}
