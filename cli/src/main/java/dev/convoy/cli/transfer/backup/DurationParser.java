package dev.convoy.cli.transfer.backup;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the values of --every and --keep. */
public final class DurationParser {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,8}) *(s|m|min|h|d|w)");

  private DurationParser() {}

  public static Duration parseDuration(String optionName, String text) {
    Matcher duration = SYNTAX.matcher(text.strip());
    if (!duration.matches()) {
      throw new IllegalArgumentException(
          "%s %s is not a whole number with the unit s, m, h, d or w, such as 5m"
              .formatted(optionName, text));
    }
    Duration unit =
        switch (duration.group(2)) {
          case "s" -> Duration.ofSeconds(1);
          case "h" -> Duration.ofHours(1);
          case "d" -> Duration.ofDays(1);
          case "w" -> Duration.ofDays(7);
          default -> Duration.ofMinutes(1);
        };
    return unit.multipliedBy(Long.parseLong(duration.group(1)));
  }
}
