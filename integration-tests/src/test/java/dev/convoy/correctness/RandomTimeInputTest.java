package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the input of dates, timestamps and intervals with PostgreSQL. A usual spelling has the
 * same outcome. A mistyped one has the same value, or is refused.
 */
final class RandomTimeInputTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext("Europe/Berlin", 0, 0);
  private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}");
  private static final String YEAR = "{2026|1975|2011|2014|0987|2024}";
  private static final String MONTH = "{03|3|12|10|02}";
  private static final String NAME = "{Mar|march|DEC|Sept|feb}";
  private static final String DAY = "{04|4|29|31|13}";
  private static final String TIME =
      "{14|9|00|12|24}:{05|5|59|00}{||:30|:7|:60|:30.5|:00.1234565|.5}";
  private static final String TIMESTAMP =
      ("{Y-M-D|Y-M-D|Y-M-D|Y/M/D|Y.M.D|Y M D|M/D/Y|M-D-Y|M/D/26|M / D / Y|N D, Y|N D Y|D N Y|D-N-Y|D-N-99|Y-N-D|"
                  + "N-D-Y|Y D N|Y N D|Tue N D Y|Tuesday, N D, Y|20260304|260304|2026-063}")
              .replace("Y", YEAR)
              .replace("M", MONTH)
              .replace("D", DAY)
              .replace("N", NAME)
          + "{|{ | |T|, }{%s|%s|%s{ AM |pm }|1405|1405.5|140530|140530.25}"
              .formatted(TIME, TIME, TIME)
          + "{|||Z| UTC|+02|-3| +05:30|-0330|+5:3|+530|+16| -03:30:15| CET| MSK| SGT| Europe/Oslo| UTC+3| US/Eastern| GB| NZ-CHAT| W-SU| Etc/GMT+5| EST5EDT| America/Port-au-Prince}}"
          + "{|||| BC| AD}";
  private static final String COUNT = "{1|2|-3|+4|90|0.5|1.75|-2.25|7.5|0.0000005|.3}";
  private static final String CLOCK = "{|-|+}{1:30|04:05:06|100:00:00.5|2:03.25|0:60|1:2:60}";
  private static final String INTERVAL =
      ("{{||@ }{|# {year|yrs|decades|century} |{|-}{1-2|10-11|3-12} }{|# {mon|months} }{||# weeks }"
              + "{|#{ days|d| day,} }{|~|3 ~|{|# {hours|h} }{|#{ min|m} }{|# {seconds|s} }"
              + "{||# ms }{||# microseconds}|#}{||| ago}"
              + "|P{|#Y}{|#M}{|#W}{|#D}{|T{|#H}{|#M}{|#S}}|1y6mon3d|1h30m|P0002-10-15T10:30:20|P00021015T103020}")
          .replace("#", COUNT)
          .replace("~", CLOCK);
  private static final String MISTYPED_CHARACTERS = "0123456789  --::..+/,TtPamdZ";

  @ParameterizedTest
  @ValueSource(strings = {"date", "timestamp", "timestamptz", "interval"})
  void readsTheReferencesValue(String typeName) throws IOException, SQLException {
    List<String> failures = new ArrayList<>();
    try (SqlClient reference = new SqlClient(ReferenceServer.getShared().connect())) {
      reference.execute("SET TIME ZONE '" + CONTEXT.timeZone() + "'");
      int firstSeed = Integer.getInteger("random.firstSeed", 0);
      int endSeed = firstSeed + Integer.getInteger("random.queryCount", 20_000);
      for (int seed = firstSeed; seed < endSeed && failures.size() < 40; seed++) {
        SplittableRandom random = new SplittableRandom(seed);
        String text = expandChoices(typeName.equals("interval") ? INTERVAL : TIMESTAMP, random);
        int mistakeCount = random.nextInt(4);
        for (int count = 0; count < mistakeCount; count++) {
          text = mistypeText(text, random);
        }
        Optional<String> actual = readValue(typeName, text);
        if (actual.isPresent() || mistakeCount == 0) {
          Optional<String> expected = readReferenceValue(reference, typeName, text);
          if (!actual.equals(expected)) {
            failures.add("'%s': expected %s, got %s".formatted(text, expected, actual));
          }
        }
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
  }

  /** Replaces each list of alternatives in braces by one of them, from the inside out. */
  private static String expandChoices(String template, SplittableRandom random) {
    Matcher choice = CHOICE.matcher(template);
    return choice.find()
        ? expandChoices(
            choice.replaceAll(
                match -> {
                  String[] alternatives = match.group(1).split("\\|", -1);
                  return alternatives[random.nextInt(alternatives.length)];
                }),
            random)
        : template;
  }

  /** Inserts a character, or removes or replaces up to three. */
  private static String mistypeText(String text, SplittableRandom random) {
    int start = random.nextInt(text.length() + 1);
    int end = Math.min(text.length(), start + random.nextInt(4));
    int index = random.nextInt(MISTYPED_CHARACTERS.length());
    return text.substring(0, start)
        + (random.nextBoolean() ? MISTYPED_CHARACTERS.charAt(index) : "")
        + text.substring(end);
  }

  private static Optional<String> readValue(String typeName, String text) {
    SqlType type =
        switch (typeName) {
          case "date" -> SqlType.DATE;
          case "timestamp" -> SqlType.TIMESTAMP;
          case "timestamptz" -> SqlType.TIMESTAMPTZ;
          default -> SqlType.INTERVAL;
        };
    try {
      return Optional.of(TextFormat.format(type, TextFormat.parse(type, text, CONTEXT), CONTEXT));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> readReferenceValue(
      SqlClient reference, String typeName, String text) {
    try {
      return Optional.of(reference.queryValue("SELECT '" + text + "'::" + typeName + "::text"));
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).startsWith("22");
      return Optional.empty();
    }
  }
}
